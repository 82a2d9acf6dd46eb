// The part of the watchlist with the authors, and their edits since the last visit.

import { fetchJson, fetchWatchedAuthors, sendJson } from "../api.js";
import { renderButton } from "../components/controls.js";
import { renderActions, renderBadge, renderEmptyState, renderLinkButton, renderPeer } from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";
import { formatCount } from "../format.js";
import { renderChange } from "./changes.js";

/** The newest edits that are listed for each author. */
const MAX_EDIT_COUNT = 20;

/** @param {WatchedAuthor} author */
async function loadAuthor({ peer_id, seen_position }) {
  const path = `/v1/watched-authors/${peer_id}`;
  /** @type {{changes: Change[]}} */
  const { changes } = await fetchJson("/v1/changes", {
    authors: peer_id,
    after: seen_position,
    include_superseded: "true",
    limit: MAX_EDIT_COUNT + 1,
  });
  const markAsSeen = () => sendJson("PUT", path, { seen_position: changes[0].position }).then(requestResync);
  const countText =
    changes.length > MAX_EDIT_COUNT ? `over ${MAX_EDIT_COUNT} edits` : formatCount(changes.length, "edit");
  const state = changes.length ? renderBadge(`${countText} since your visit`, "accent") : h("span", {}, "No new edits");
  const actions = renderActions(
    changes.length > 0 && renderButton("Mark as seen", markAsSeen, "small"),
    renderLinkButton("All edits", `#/?author=${peer_id}&view=diffs`, "small"),
    renderButton("Unwatch", () => sendJson("DELETE", path).then(requestResync), "small"),
  );
  const header = h(
    "li",
    { class: "row", "data-key": peer_id },
    h("div", { class: "byline" }, renderPeer(peer_id), state),
    actions,
  );
  return h("ol", { class: "card list" }, header, changes.slice(0, MAX_EDIT_COUNT).map(renderChange));
}

/** @param {Page} page */
export function createAuthorRegion(page) {
  /** @type {WatchedAuthor[]} */
  let authors = [];
  const load = async () => {
    authors = await fetchWatchedAuthors();
    if (!authors.length) return renderEmptyState("No watched authors", "Choose Watch on a peer's page.");
    return Promise.all(authors.map(loadAuthor));
  };
  return createLiveRegion(page, load, {
    isRelevant: ({ data }) => authors.some((author) => author.peer_id === data.author),
  });
}
