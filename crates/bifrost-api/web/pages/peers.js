// The transfer partners, and the verdict on one peer.

import { fetchJson, fetchWatchedAuthors, isModerator, sendJson, session } from "../api.js";
import { renderButton, renderField, renderForm, renderSubmitButton } from "../components/controls.js";
import {
  formatPeer,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderHeading,
  renderLinkButton,
  renderNotice,
  renderPeer,
  renderRole,
  renderStatistics,
  renderTable,
} from "../components/elements.js";
import { MAX_DRAWN_PATH_COUNT, renderFlowDiagram } from "../components/flow-diagram.js";
import { createLiveRegion, isRoleChange } from "../components/live.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";
import { formatBytes, formatCount } from "../format.js";
import { renderRoleButton } from "./roles.js";

/** Transfers have no event. */
const POLL_INTERVAL_MS = 5000;
/** Each verdict takes a request. */
const PARTNER_COUNT = 30;
/** @type {Record<Reputation["verdict"], [Tone, string]>} */
const VERDICTS = {
  fair: ["success", "It uploads about as much as it downloads, or more."],
  unfair: ["danger", "It downloads far more than it uploads, even without the largest single accusation."],
  unknown: ["neutral", "Your peer has too little evidence, or the evidence is inconclusive."],
};

/** @param {string} peerId @param {Reputation} reputation @param {"credit" | "debit"} kind */
function renderFlows(peerId, reputation, kind) {
  const [paths, pathCount] = [reputation[`${kind}_paths`], reputation[`${kind}_path_count`]];
  const [title, report] =
    kind === "credit" ? ["Credit: its uploads", "received from"] : ["Debit: its downloads", "sent to"];
  if (!paths.length) return renderCard(title, h("p", { class: "muted" }, "No evidence."));
  const legend = `Left: what each partner says it ${report} the peer. Right: what that partner uploaded to you. A path counts at most half of that.`;
  const omission = pathCount > MAX_DRAWN_PATH_COUNT && ` The largest ${MAX_DRAWN_PATH_COUNT} of ${pathCount} paths.`;
  return renderCard(title, renderFlowDiagram(peerId, paths, kind), h("small", {}, legend, omission));
}

/** @param {Page} page */
export function renderPeerPage(page) {
  const load = async () => {
    /** @type {[Reputation, KeyRole, WatchedAuthor[]]} */
    const [reputation, keyRole, watchedAuthors] = await Promise.all([
      fetchJson(`/v1/reputation/${page.id}`, { ask_neighbors: "true" }),
      fetchJson(`/v1/roles/${page.id}`),
      fetchWatchedAuthors(),
    ]);
    const peerId = keyRole.peer_id;
    const subtitle = [renderRole(keyRole.role), " ", h("code", {}, peerId)];
    if (peerId === session.status.peer_id) {
      return [
        renderHeading("Your peer", subtitle),
        renderEmptyState("No verdict", "Each peer judges only the others, from its own transfers."),
      ];
    }
    const [tone, explanation] = VERDICTS[reputation.verdict];
    const poll = reputation.neighbor_poll;
    const isWatched = watchedAuthors.some((author) => author.peer_id === peerId);
    const toggleWatch = () =>
      sendJson(isWatched ? "DELETE" : "PUT", `/v1/watched-authors/${peerId}`).then(requestResync);
    const actions = [
      renderButton(isWatched ? "Unwatch" : "Watch", toggleWatch),
      isModerator() && [renderRoleButton(keyRole, ""), renderLinkButton("Roll back", `#/rollback?targets=${peerId}`)],
    ];
    return [
      renderHeading(`Peer ${formatPeer(peerId)}`, subtitle, actions),
      renderNotice(tone, h("h2", {}, `Verdict: ${reputation.verdict}`), explanation),
      renderStatistics([
        ["Credit", formatBytes(reputation.credit_bytes)],
        ["Debit", formatBytes(reputation.debit_bytes)],
        ["Score, from −1 to 1", reputation.score.toFixed(2)],
        ["Neighbors that credit it", `${poll?.witness_count ?? 0} of ${poll?.answer_count ?? 0}`],
        ["Two-hop maxflow", formatBytes(reputation.maxflow_bytes)],
      ]),
      h(
        "div",
        { class: "columns" },
        renderFlows(peerId, reputation, "credit"),
        renderFlows(peerId, reputation, "debit"),
      ),
    ];
  };
  return createLiveRegion(page, load, {
    isRelevant: isRoleChange,
    intervalMs: POLL_INTERVAL_MS,
  });
}

/** @param {{partner: string, uploaded_bytes: number, downloaded_bytes: number}} pair */
async function loadPartnerRow({ partner, uploaded_bytes, downloaded_bytes }) {
  /** @type {Reputation} */
  const { verdict } = await fetchJson(`/v1/reputation/${partner}`);
  return [
    renderPeer(partner),
    renderBadge(verdict, VERDICTS[verdict][0]),
    formatBytes(downloaded_bytes),
    formatBytes(uploaded_bytes),
  ];
}

/** @param {Page} page */
export async function renderUploadersPage(page) {
  const load = async () => {
    const { totals, partner_count, partners } = await fetchJson("/v1/transfers", { limit: PARTNER_COUNT });
    if (!partner_count)
      return renderEmptyState("No transfers yet", "Connect a torrent client, and its transfers appear here.");
    return [
      renderStatistics([
        ["You downloaded", formatBytes(totals.downloaded_bytes)],
        ["You uploaded", formatBytes(totals.uploaded_bytes)],
        ["With", formatCount(partner_count, "partner")],
      ]),
      h("h2", {}, "Largest partners"),
      renderTable(
        ["Partner", "Verdict", "You downloaded", "You uploaded"],
        await Promise.all(partners.map(loadPartnerRow)),
      ),
    ];
  };
  const peerId = h("input", {
    name: "peer",
    required: true,
    placeholder: "64 hex digits",
    autocomplete: "off",
  });
  const openPeer = () => (location.hash = `#/peers/${encodeURIComponent(peerId.value.trim())}`);
  return [
    renderHeading("Uploaders", "Your peer's own opinion, from its transfers and its partners' reports."),
    renderForm(
      openPeer,
      h("div", { class: "fields" }, renderField("Peer id", peerId), renderSubmitButton("Look up", "")),
    ),
    await createLiveRegion(page, load, { intervalMs: POLL_INTERVAL_MS }),
  ];
}
