// Tests of web/diff.js, for `node --test`.

import assert from "node:assert/strict";
import test from "node:test";
import { computeHunks, mergeDescriptions, mergeText, splitWords } from "./web/diff.js";

test("changes of different words both survive", () => {
  assert.equal(mergeText("a red boat sails", "a blue boat sails", "a red boat sails home"), "a blue boat sails home");
  assert.equal(
    mergeText("今日は東京へ行きます", "明日は東京へ行きます", "今日は京都へ行きます"),
    "明日は京都へ行きます",
  );
});

test("changes of the same words conflict unless they are equal", () => {
  assert.equal(mergeText("a red boat", "a blue boat", "a green boat"), null);
  assert.equal(mergeText("a boat", "a boat sails", "a boat sinks"), null);
  assert.equal(mergeText("a red boat", "a blue boat", "a blue boat"), "a blue boat");
});

test("tags merge as sets, and a conflicting field keeps the own text", () => {
  const base = {
    title: "a",
    synopsis: "s",
    tags: ["kept", "removed by own", "removed by other"],
  };
  const own = {
    title: "b",
    synopsis: "s",
    tags: ["kept", "removed by other", "own"],
  };
  const other = {
    title: "c",
    synopsis: "t",
    tags: ["kept", "removed by own", "other"],
  };
  assert.deepEqual(mergeDescriptions(base, own, other), {
    merged: { title: "b", synopsis: "t", tags: ["kept", "other", "own"] },
    conflictingFields: ["title"],
  });
});

test("a one-sided merge gives the changed text, for all short texts", () => {
  let texts = [""];
  for (let length = 0; length < 4; length++) {
    texts = ["", ...texts.flatMap((text) => ["a", "b", " ", "."].map((character) => text + character))];
  }
  for (const base of texts) {
    for (const changed of texts) assert.equal(mergeText(base, changed, base), changed);
  }
});

test("texts beyond the distance limit give one replacement", () => {
  const base = splitWords("a ".repeat(4000));
  assert.deepEqual(computeHunks(base, "b,".repeat(4000)), [{ start: 0, end: base.length, text: "b,".repeat(4000) }]);
});
