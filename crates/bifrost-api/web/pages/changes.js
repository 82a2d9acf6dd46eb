// Recent changes, updated live.

import { fetchJson, session } from "../api.js";
import { renderButton, renderField, renderFilters, renderIdInput, renderSelect } from "../components/controls.js";
import { renderByline, renderDiff, renderTitleLink } from "../components/description.js";
import {
  PAGE_LENGTH,
  formatRoute,
  renderActions,
  renderBadge,
  renderEmptyState,
  renderHeading,
  renderLinkButton,
} from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";

const VIEWS = { current: "Current versions", all: "All edits", diffs: "All, with diffs" };

/** The start page omits superseded edits, so that reverted spam disappears from it. @param {Page} page */
function getView({ query }) {
  return query.get("view") ?? "current";
}

/** @param {Change} change */
function renderChangeDiff(change) {
  if (change.parent_version === undefined) return null;
  if (change.parent && !change.parent_version)
    return h("p", { class: "muted" }, "Your peer lacks the previous version.");
  return renderDiff(change.parent_version, change);
}

/** @param {Change} change */
export function renderChange(change) {
  const diffLink = h("a", { href: `#/edits/${change.edit_id}` }, change.parent ? "diff" : "new");
  const byline = renderByline(change, change.superseded && renderBadge("superseded"), diffLink);
  return h(
    "li",
    { "data-key": change.edit_id },
    h("div", { class: "row" }, renderTitleLink(change), byline),
    renderChangeDiff(change),
  );
}

/** @param {Page} page */
function renderChangeFilters(page) {
  const renderTimeInput = (/** @type {string} */ name) =>
    h("input", { name, type: "datetime-local", value: page.query.get(name) });
  return renderFilters(
    page,
    renderField(
      "Author",
      renderIdInput("author", ["key"], { value: page.query.get("author"), placeholder: "Peer id" }),
    ),
    renderField("From", renderTimeInput("since")),
    renderField("Until", renderTimeInput("until")),
    renderField("Show", renderSelect("view", VIEWS, getView(page))),
  );
}

/** @param {string | null} text A local date and time. */
function parseTime(text) {
  return text ? Math.max(0, new Date(text).getTime()) : null;
}

/** @param {Page} page */
export async function renderChangesPage(page) {
  const { query } = page;
  const before = query.get("before");
  let isLive = !before;
  const load = async () => {
    /** @type {{changes: Change[], next_before: number | null}} */
    const { changes, next_before } = await fetchJson("/v1/changes", {
      limit: PAGE_LENGTH,
      before,
      authors: query.get("author")?.replaceAll(" ", ",") ?? null,
      since_ms: parseTime(query.get("since")),
      until_ms: parseTime(query.get("until")),
      include_superseded: String(getView(page) !== "current"),
      include_parents: String(getView(page) === "diffs"),
    });
    if (!changes.length && next_before === null) {
      return renderEmptyState(
        "No changes",
        query.size
          ? "No edit matches the filters."
          : "To describe a video, paste its magnet link into the search box, or choose its torrent file.",
      );
    }
    return [
      h("ol", { class: "card list" }, changes.map(renderChange)),
      renderActions(next_before !== null && renderLinkButton("Older", formatRoute(page, { before: next_before }))),
    ];
  };
  const pauseButton = renderButton("Pause", () => {
    isLive = !isLive;
    pauseButton.textContent = isLive ? "Pause" : "Resume";
    if (isLive) requestResync();
  });
  return [
    renderHeading(
      "Recent changes",
      ["Edits appear here as they arrive from ", h("bdi", {}, session.status.community_name), "."],
      before ? renderLinkButton("Newest", formatRoute(page, { before: null })) : pauseButton,
    ),
    renderChangeFilters(page),
    await createLiveRegion(page, load, { isRelevant: (event) => isLive && event.name === "shown" }),
  ];
}
