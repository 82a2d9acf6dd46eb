// The labels and nicknames of keys and invites. Elements get their names as soon as those are loaded.

import { fetchJson, session } from "./api.js";
import { h, updateChildren } from "./dom.js";
import { requestResync } from "./events.js";
import { shortenId } from "./format.js";

/** The limit of `GET /v1/names`. */
const MAX_LOOKUP_COUNT = 100;
const REFRESH_INTERVAL_MS = 3000;

/** @type {Map<string, Names>} */
const namesById = new Map();
/** The ids that the current page shows as plain text, which only a reload can update. @type {Set<string>} */
const textIds = new Set();
/** @type {Set<string>} */
const requestedIds = new Set();

/** Returns the name to show, and the short id that follows it. @param {string} id */
function getNameParts(id) {
  const names = namesById.get(id);
  const name = names?.label ?? (names?.nickname ? `~${names.nickname}` : null);
  return { name, shortId: id === session.status.peer_id ? "you" : shortenId(id) };
}

/** Shortens or omits the name to fit `maxLength` characters, but never the id. @param {string} id @param {number} maxLength */
export function formatName(id, maxLength) {
  textIds.add(id);
  const { name, shortId } = getNameParts(id);
  const [characters, maxNameLength] = [[...(name ?? "")], maxLength - shortId.length - 1];
  if (!name || maxNameLength < 3) return shortId;
  return `${characters.length > maxNameLength ? `${characters.slice(0, maxNameLength - 1).join("")}…` : name} ${shortId}`;
}

/** The badge follows from the signed roles, and no text can produce it. @param {string} id */
function renderNameContent(id) {
  const { name, shortId } = getNameParts(id);
  const names = namesById.get(id);
  return [
    name !== null && [h("bdi", { class: names?.label ? "label" : "nickname" }, name), " "],
    h("span", { class: "short-id" }, shortId),
    names?.is_moderator === true && [" ", h("span", { class: "badge accent" }, "moderator")],
    names?.is_nickname_withheld === true && [" ", h("span", { class: "badge danger" }, "misleading nickname")],
  ];
}

/** @param {string} id A key or an invite id. */
export function renderName(id) {
  return h("span", { class: "name", "data-named-id": id, title: id }, renderNameContent(id));
}

/** Shows the cached names, and fetches those that were not requested yet. */
async function updateNames() {
  const elements = /** @type {HTMLElement[]} */ ([...document.querySelectorAll("[data-named-id]")]);
  const elementIds = elements.map((element) => element.dataset.namedId ?? "");
  elements.forEach((element, index) => updateChildren(element, renderNameContent(elementIds[index])));
  const ids = [...new Set([...elementIds, ...textIds])]
    .filter((id) => !requestedIds.has(id))
    .slice(0, MAX_LOOKUP_COUNT);
  if (!ids.length) return;
  for (const id of ids) requestedIds.add(id);
  // The status poll reports a failure, and the next refresh retries.
  /** @type {{names: Names[]}} */
  const { names } = await fetchJson("/v1/names", { ids: ids.join() }).catch(() => ({ names: [] }));
  const formatTexts = () => [...textIds].map(formatName).join();
  const previousTexts = formatTexts();
  for (const entry of names) namesById.set(entry.id, entry);
  if (formatTexts() !== previousTexts) requestResync();
  await updateNames();
}

/** Fetches the names of all shown ids again. */
export function refreshNames() {
  requestedIds.clear();
  return updateNames();
}

new MutationObserver(updateNames).observe(document.body, { childList: true, subtree: true });
setInterval(() => document.hidden || refreshNames(), REFRESH_INTERVAL_MS);
addEventListener("hashchange", () => textIds.clear());
