// Finds the edit of a request whose reply was lost.

import { fetchJson } from "./api.js";

/** Only the newest edits can be from an open form. */
const OWN_EDIT_COUNT = 100;

/** Returns a string that the peer's normalization of `text` does not change. @param {Description} text */
export function formatComparable({ title, tags, synopsis }) {
  const foldedTags = new Set(tags.map((tag) => tag.trim().toLowerCase().normalize()));
  return JSON.stringify([title.normalize(), [...foldedTags], synopsis.normalize()]);
}

/**
 * Returns the user's newest edit of `base` that has one of `sentTexts`, and that text.
 * @param {string} videoId @param {Version | null} base @param {Description[]} sentTexts
 */
export async function findSubmittedEdit(videoId, base, sentTexts) {
  if (!sentTexts.length) return null;
  /** @type {{edits: EditStatus[]}} */
  const { edits } = await fetchJson("/v1/edits", { limit: OWN_EDIT_COUNT, video: videoId });
  for (const edit of edits) {
    const text = sentTexts.findLast((text) => formatComparable(text) === formatComparable(edit));
    if (text && (!base || edit.parent === (base.restored_edit_id ?? base.edit_id))) return { edit, text };
  }
  return null;
}
