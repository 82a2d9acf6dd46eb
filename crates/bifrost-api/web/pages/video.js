// A video's description and its history.

import { fetchJson, fetchOptional, fetchWinner, isModerator, sendJson, session, submitEdit } from "../api.js";
import { openReasonDialog, renderButton } from "../components/controls.js";
import { formatTitle, renderByline, renderDiff, renderTags } from "../components/description.js";
import {
  renderActions,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderHeading,
  renderLinkButton,
  renderNotice,
  renderPeer,
  renderProperties,
  renderTime,
} from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";

const DEFAULT_VERSION_COUNT = 10;
const MAX_VERSION_COUNT = 999;

/** @param {Version} version @param {Version} winner */
function openRestoreDialog(version, winner) {
  openReasonDialog("Restore", renderDiff(winner, version), async (reason) => {
    const body = {
      edit_id: version.edit_id,
      parent: winner.edit_id,
      summary: reason || "Restore an earlier version",
    };
    location.hash = `#/edits/${(await submitEdit("POST", `/v1/videos/${version.video_id}/revert`, body)).edit_id}`;
  });
}

/** @param {Version} winner */
function renderDeleteButton(winner) {
  const effect =
    winner.protected && !isModerator()
      ? "The description is protected, so a moderator reviews the deletion first."
      : "Every peer stops showing the description. It can be restored from the history.";
  const submit = async (/** @type {string} */ summary) => {
    const status = await submitEdit("DELETE", `/v1/videos/${winner.video_id}`, { parent: winner.edit_id, summary });
    location.hash = `#/edits/${status.edit_id}`;
  };
  return renderButton("Delete", () => openReasonDialog("Delete", h("p", {}, effect), submit));
}

/** @param {Version} winner */
function renderProtectButton(winner) {
  const [verb, effect] = winner.protected
    ? ["Unprotect", "Everyone can edit the description again."]
    : ["Protect", "Only moderators can change the description. Other edits become proposals."];
  const submit = (/** @type {string} */ summary) =>
    submitEdit("PATCH", `/v1/videos/${winner.video_id}`, {
      protect: !winner.protected,
      parent: winner.edit_id,
      summary,
    });
  return renderButton(verb, () => openReasonDialog(verb, h("p", {}, effect), submit));
}

/** @param {Version} version @param {Version[]} versions Highest first. */
function renderHistoryEntry(version, versions) {
  const parent = versions.find((candidate) => candidate.edit_id === version.parent);
  const isWinner = version === versions[0];
  const extras = [
    isWinner && renderBadge("current", "success"),
    version.parent !== null && !parent && renderBadge("previous version not stored here"),
    h("a", { href: `#/edits/${version.edit_id}` }, "details"),
  ];
  const canRestore = !isWinner && session.status.role !== "blocked";
  const restoreButton = canRestore && renderButton("Restore", () => openRestoreDialog(version, versions[0]), "small");
  const header = h("div", { class: "row" }, renderByline(version, extras), restoreButton);
  return h("li", { "data-key": version.edit_id }, header, renderDiff(parent, version));
}

/** @param {Version} winner */
function renderWinner(winner) {
  const synopsis = h(
    "p",
    { class: "text synopsis", dir: "auto" },
    winner.synopsis || h("i", { class: "muted" }, "No synopsis."),
  );
  const topic = winner.video_id.length === 40 ? `btih:${winner.video_id}` : `btmh:1220${winner.video_id}`;
  const properties = renderProperties([
    ["Last edit", [renderPeer(winner.author), " ", renderTime(winner.timestamp_ms)]],
    ["Endorser", winner.endorser && renderPeer(winner.endorser)],
    ["Infohash", h("code", {}, winner.video_id)],
    ["Download", h("a", { href: `magnet:?xt=urn:${topic}` }, "Magnet link")],
  ]);
  return [
    winner.protected &&
      renderNotice("warning", "A moderator protected this description. Other edits become proposals."),
    h(
      "div",
      { class: "columns wide-first" },
      renderCard(null, synopsis, renderTags(winner.tags)),
      renderCard(null, properties),
    ),
  ];
}

/** @param {Page} page */
export function renderVideoPage(page) {
  const versionCount = page.query.has("all") ? MAX_VERSION_COUNT : DEFAULT_VERSION_COUNT;
  const watchPath = `/v1/watchlist/${page.id}`;
  // The route may have another spelling of the id than the events.
  let videoId = "";

  const load = async () => {
    const [winner, watch] = await Promise.all([fetchWinner(page.id), fetchJson(watchPath)]);
    // A syncing peer can show the winner, but only its local part of the history.
    const history = await fetchOptional(`/v1/videos/${page.id}/history`, {
      limit: versionCount + 1,
      local: "true",
    });
    /** @type {Version[]} */
    const versions = history?.versions ?? [];
    const current = winner ?? versions[0];
    videoId = current?.video_id ?? "";
    if (watch.watched && current && watch.seen_edit_id !== current.edit_id) {
      // On failure, the video stays marked as changed.
      sendJson("PUT", watchPath, { seen_edit_id: current.edit_id }).catch(() => {});
    }
    const toggleWatch = () => sendJson(watch.watched ? "DELETE" : "PUT", watchPath).then(requestResync);
    const editVerb = !winner ? "Describe" : isModerator() ? "Fix" : winner.protected ? "Propose a change" : "Edit";
    const actions = [
      renderButton(watch.watched ? "Unwatch" : "Watch", toggleWatch),
      winner && session.status.role !== "blocked" && renderDeleteButton(winner),
      winner && isModerator() && renderProtectButton(winner),
      session.status.role !== "blocked" && renderLinkButton(editVerb, `#/videos/${page.id}/edit`, "primary"),
    ];
    const entries = versions.slice(0, versionCount).map((version) => renderHistoryEntry(version, versions));
    return [
      renderHeading(current ? formatTitle(current) : "Unknown video", null, actions),
      winner
        ? renderWinner(winner)
        : renderEmptyState("This video has no description", "Anyone in the community can write one."),
      entries.length > 0 && [h("h2", {}, "History"), h("ol", { class: "card list" }, entries)],
      renderActions(versions.length > versionCount && renderLinkButton("All versions", `#/videos/${page.id}?all`)),
    ];
  };
  return createLiveRegion(page, load, {
    isRelevant: (event) => event.name === "shown" && (!videoId || event.data.video_id === videoId),
  });
}
