// Tags in one line of text.

/** @param {string[]} tags */
export function formatTags(tags) {
  return tags.map((tag) => (/,|^\s*"/.test(tag) ? `"${tag.replaceAll('"', '""')}"` : tag)).join(", ");
}

/** Splits at the commas outside of quotation marks. @param {string} text */
export function parseTags(text) {
  const matches = [...text.matchAll(/\s*"((?:[^"]|"")*)"\s*(?=,|$)|[^,]+/g)];
  const tags = matches.map(([tag, quotedTag]) => quotedTag?.replaceAll('""', '"') ?? tag.trim());
  return [...new Set(tags.filter(Boolean))];
}
