// Tests of web/diff.js, for `node --test`.

import assert from "node:assert/strict";
import test from "node:test";
import { computeHunks, splitWords } from "./web/diff.js";

test("the hunks give the changed text, for all short texts", () => {
  let texts = [""];
  for (let length = 0; length < 4; length++) {
    texts = ["", ...texts.flatMap((text) => ["a", "b", " ", "."].map((character) => text + character))];
  }
  for (const base of texts) {
    for (const changed of texts) {
      const tokens = splitWords(base);
      for (const { start, end, text } of computeHunks(tokens, changed).reverse())
        tokens.splice(start, end - start, text);
      assert.equal(tokens.join(""), changed);
    }
  }
});

test("texts beyond the distance limit give one replacement", () => {
  const base = splitWords("a ".repeat(4000));
  assert.deepEqual(computeHunks(base, "b,".repeat(4000)), [{ start: 0, end: base.length, text: "b,".repeat(4000) }]);
});
