// The moderation log.

import { fetchJson } from "../api.js";
import {
  PAGE_LENGTH,
  getOffset,
  renderEmptyState,
  renderHeading,
  renderPager,
  renderPeer,
  renderTable,
  renderTarget,
  renderTime,
} from "../components/elements.js";
import { createLiveRegion, isRoleChange } from "../components/live.js";
import { h } from "../dom.js";

/** @type {Record<string, string>} */
const ACTION_TEXTS = {
  roster: "Set the policy and the moderators",
  grant: "Granted membership to",
  revoke: "Revoked the membership of",
  block: "Blocked",
  unblock: "Unblocked",
  rollback: "Rolled back",
  accept: "Accepted",
  reject: "Rejected",
};

/** @param {LogEntry} entry */
function renderEntryRow(entry) {
  const targets = entry.targets ?? entry.moderators ?? (entry.target ? [entry.target] : []);
  const subject = entry.author
    ? [" ", h("a", { href: `#/edits/${entry.target}` }, "an edit"), " by ", renderPeer(entry.author)]
    : targets.map((target) => [" ", renderTarget(target)]);
  const action = [ACTION_TEXTS[entry.action] ?? entry.action, subject];
  return [
    renderTime(entry.timestamp_ms),
    renderPeer(entry.moderator),
    action,
    entry.reason ? h("bdi", {}, entry.reason) : null,
  ];
}

/** @param {Page} page */
export async function renderLogPage(page) {
  const load = async () => {
    /** @type {{entries: LogEntry[]}} */
    const { entries } = await fetchJson("/v1/moderation-log", {
      offset: getOffset(page),
      limit: PAGE_LENGTH + 1,
    });
    return [
      entries.length
        ? renderTable(["When", "Moderator", "Action", "Reason"], entries.slice(0, PAGE_LENGTH).map(renderEntryRow))
        : renderEmptyState("No entries", "No moderator has acted yet."),
      renderPager(page, entries.length > PAGE_LENGTH),
    ];
  };
  return [
    renderHeading(
      "Moderation log",
      "The community's role changes, and the reviews and rollbacks that this peer knows.",
    ),
    await createLiveRegion(page, load, { isRelevant: isRoleChange }),
  ];
}
