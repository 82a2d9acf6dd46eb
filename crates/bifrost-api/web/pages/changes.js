// Recent changes, updated live.

import { fetchJson, session } from "../api.js";
import { renderButton } from "../components/controls.js";
import { renderByline, renderTitleLink } from "../components/description.js";
import {
  PAGE_LENGTH,
  renderActions,
  renderEmptyState,
  renderHeading,
  renderLinkButton,
} from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";

/** @param {Version} version */
export function renderChange(version) {
  const diffLink = h("a", { href: `#/edits/${version.edit_id}` }, version.parent ? "diff" : "new");
  return h(
    "li",
    { class: "row", "data-key": version.video_id },
    renderTitleLink(version),
    renderByline(version, diffLink),
  );
}

/** @param {Page} page */
export async function renderChangesPage(page) {
  const before = page.query.get("before");
  let isLive = !before;
  const load = async () => {
    /** @type {{changes: Version[], next_before: number | null}} */
    const { changes, next_before } = await fetchJson("/v1/changes", {
      limit: PAGE_LENGTH,
      before,
    });
    if (!changes.length) {
      return renderEmptyState(
        "No changes",
        "To describe a video, paste its magnet link into the search box, or choose its torrent file.",
      );
    }
    return [
      h("ol", { class: "card list" }, changes.map(renderChange)),
      renderActions(next_before !== null && renderLinkButton("Older", `#/?before=${next_before}`)),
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
      before ? renderLinkButton("Newest", "#/") : pauseButton,
    ),
    await createLiveRegion(page, load, {
      isRelevant: (event) => isLive && event.name === "shown",
    }),
  ];
}
