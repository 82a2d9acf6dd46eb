// Word diffs, for display. This module does not use the DOM.

/** Beyond this many inserted and deleted tokens, the text counts as replaced. Bounds the time. */
const MAX_EDIT_DISTANCE = 600;
const segmenter = new Intl.Segmenter(undefined, { granularity: "word" });

/** Splits into words, spaces and punctuation, also in scripts without spaces. @param {string} text */
export function splitWords(text) {
  return Array.from(segmenter.segment(text), ({ segment }) => segment);
}

/**
 * Returns the index pairs of a longest common subsequence, by Myers's algorithm.
 * @param {string[]} base @param {string[]} changed @returns {[number, number][]}
 */
function findMatches(base, changed) {
  /** @typedef {{start: number, end: number, diagonal: number, previous?: Run}} Run */
  /** @type {Map<number, Run>} The furthest run of equal tokens on each diagonal. */
  const runs = new Map();
  for (let distance = 0; distance <= MAX_EDIT_DISTANCE; distance++) {
    for (let diagonal = -distance; diagonal <= distance; diagonal += 2) {
      const [deletion, insertion] = [runs.get(diagonal - 1), runs.get(diagonal + 1)];
      const isDeletion = deletion && (!insertion || deletion.end >= insertion.end);
      const start = isDeletion ? deletion.end + 1 : (insertion?.end ?? 0);
      let end = start;
      while (end < base.length && base[end] === changed[end - diagonal]) end++;
      runs.set(diagonal, {
        start,
        end,
        diagonal,
        previous: isDeletion ? deletion : insertion,
      });
      if (end < base.length || end - diagonal < changed.length) continue;
      /** @type {[number, number][]} */
      const matches = [];
      for (let run = runs.get(diagonal); run; run = run.previous) {
        for (let index = run.end - 1; index >= run.start; index--) matches.push([index, index - run.diagonal]);
      }
      return matches.reverse();
    }
  }
  return [];
}

/** Returns the replacements that turn `base` into `changedText`, in order. @param {string[]} base @param {string} changedText */
export function computeHunks(base, changedText) {
  const changed = splitWords(changedText);
  /** @type {Hunk[]} */
  const hunks = [];
  let [start, changedStart] = [0, 0];
  for (const [end, changedEnd] of [...findMatches(base, changed), [base.length, changed.length]]) {
    if (end > start || changedEnd > changedStart) {
      const text = changed.slice(changedStart, changedEnd).join("");
      const previous = hunks.at(-1);
      // A single matching space or punctuation mark would split one replaced phrase into many hunks.
      if (previous?.end === start - 1 && /^[\s\p{P}]$/u.test(base[start - 1])) {
        Object.assign(previous, { end, text: previous.text + base[start - 1] + text });
      } else hunks.push({ start, end, text });
    }
    [start, changedStart] = [end + 1, changedEnd + 1];
  }
  return hunks;
}
