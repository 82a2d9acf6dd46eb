// The part of the watchlist with the authors, and their edits since the last visit.

import { fetchJson, fetchWatchedAuthors, sendJson } from "../api.js";
import { renderButton } from "../components/controls.js";
import { renderActions, renderBadge, renderEmptyState, renderPeer } from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";
import { formatCount } from "../format.js";
import { renderChange } from "./changes.js";

/** The newest edits that are listed for each author. */
const MAX_EDIT_COUNT = 20;
/** How long one load reads older changes before it shows what it has found. */
const SCAN_DURATION_MS = 100;

/** Finds the winners of some authors. The peer reads a limited number of changes per call. */
class ChangeScan {
  /** By video id. @type {Map<string, StoredVersion>} */
  winners = new Map();
  /** Where the current pass continues, or null between passes. @type {number | null} */
  before = null;
  #passPosition = 0;

  /** @param {WatchedAuthor[]} authors */
  constructor(authors) {
    this.authorIds = authors.map((author) => author.peer_id).join();
    /** All changes up to this position are seen or found. */
    this.after = Math.min(...authors.map((author) => author.seen_position));
  }

  async readChanges() {
    const deadline = performance.now() + SCAN_DURATION_MS;
    if (this.before === null) {
      this.#passPosition = (await fetchJson("/v1/changes", { limit: 1 })).changes[0]?.position ?? 0;
    }
    do {
      const parameters = { authors: this.authorIds, after: this.after, before: this.before, limit: 1000 };
      const reply = await fetchJson("/v1/changes", parameters);
      for (const winner of reply.changes) this.winners.set(winner.video_id, winner);
      this.before = reply.next_before;
    } while (this.before !== null && performance.now() < deadline);
    if (this.before === null) this.after = this.#passPosition;
  }
}

/** @param {WatchedAuthor} author @param {ChangeScan} scan */
function renderAuthor({ peer_id, seen_position }, scan) {
  const path = `/v1/watched-authors/${peer_id}`;
  const edits = [...scan.winners.values()]
    .filter((winner) => winner.author === peer_id && winner.position > seen_position)
    .sort((left, right) => right.position - left.position);
  const isScanning = scan.before !== null && scan.before > seen_position;
  const markAsSeen = () => {
    const position = Math.max(seen_position, scan.after, edits[0]?.position ?? 0);
    return sendJson("PUT", path, { seen_position: position }).then(requestResync);
  };
  const state = [
    edits.length > 0 && renderBadge(`${formatCount(edits.length, "edit")} since your visit`, "accent"),
    isScanning ? h("span", {}, "Reading older changes…") : !edits.length && h("span", {}, "No new edits"),
  ];
  const actions = renderActions(
    edits.length > 0 && renderButton("Mark as seen", markAsSeen, "small"),
    renderButton("Unwatch", () => sendJson("DELETE", path).then(requestResync), "small"),
  );
  const header = h(
    "li",
    { class: "row", "data-key": peer_id },
    h("div", { class: "byline" }, renderPeer(peer_id), state),
    actions,
  );
  return h("ol", { class: "card list" }, header, edits.slice(0, MAX_EDIT_COUNT).map(renderChange));
}

/** @param {Page} page */
export function createAuthorRegion(page) {
  let scan = new ChangeScan([]);
  const load = async (/** @type {() => void} */ requestReload) => {
    const authors = await fetchWatchedAuthors();
    const newScan = new ChangeScan(authors);
    if (newScan.authorIds !== scan.authorIds) scan = newScan;
    if (!authors.length) return renderEmptyState("No watched authors", "Choose Watch on a peer's page.");
    const isContinued = scan.before !== null;
    await scan.readChanges();
    // A pass that took several loads is followed by one for the edits that arrived meanwhile.
    if (isContinued || scan.before !== null) requestReload();
    return authors.map((author) => renderAuthor(author, scan));
  };
  return createLiveRegion(page, load, {
    isRelevant: ({ data }) => data.author !== undefined && scan.authorIds.includes(data.author),
  });
}
