// The review queue. It changes only on request, so that no item moves under the pointer.

import { fetchEdit, fetchJson, sendJson } from "../api.js";
import {
  openReasonDialog,
  renderButton,
  renderField,
  renderFilters,
  renderSelect,
  showToast,
} from "../components/controls.js";
import { renderByline, renderDiff, renderTitleLink } from "../components/description.js";
import {
  PAGE_LENGTH,
  formatRoute,
  getOffset,
  renderActions,
  renderBadge,
  renderEmptyState,
  renderHeading,
  renderNotice,
  renderPager,
} from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { renderTorrentPicker } from "../components/torrent-picker.js";
import { h } from "../dom.js";
import { requestResync } from "../events.js";
import { formatBytes, formatCount } from "../format.js";

const KINDS = {
  "": "All",
  pending: "Pending guest edits",
  proposal: "Proposals",
};
const AUTHOR_CLASSES = {
  "": "All",
  member: "Members",
  credited_guest: "Guests with credit",
  guest: "Other guests",
};

/** @param {ReviewItem} item */
async function renderItem({ kind, edit, winner, outdated, author_class, credit_bytes, received_at_ms }) {
  const path = `/v1/review/${edit.edit_id}`;
  const accept = async () => {
    await sendJson("POST", `${path}/accept`);
    showToast(renderNotice("success", "Accepted."));
    requestResync();
  };
  const reject = () =>
    openReasonDialog("Reject", h("p", {}, "The author sees the decision and its reason."), (reason) =>
      sendJson("POST", `${path}/reject`, { reason }),
    );
  // Accepting a proposal takes only the fields that it changed.
  const parent = kind === "proposal" && outdated ? await fetchEdit(edit.parent) : null;
  const changedFields = Object.entries(edit).filter(
    ([name, value]) => !parent || JSON.stringify(value) !== JSON.stringify(parent[/** @type {keyof Version} */ (name)]),
  );
  const result = /** @type {Version} */ ({
    ...winner,
    ...Object.fromEntries(changedFields),
  });
  const badges = [
    renderBadge(kind, "warning"),
    renderBadge(author_class.replace("_", " ")),
    credit_bytes > 0 && renderBadge(`${formatBytes(credit_bytes)} credit`, "success"),
    outdated && renderBadge("based on an older version", "danger"),
  ];
  const actions = renderActions(
    renderButton("Accept", accept, "small primary"),
    renderButton("Reject", reject, "small"),
  );
  return h(
    "li",
    { "data-key": edit.edit_id },
    h("div", { class: "row" }, renderTitleLink(winner ?? edit), actions),
    renderByline({ ...edit, protected: false, stored_at_ms: received_at_ms }, badges),
    renderDiff(winner, result),
  );
}

/** @param {Page} page */
export async function renderReviewPage(page) {
  const load = async () => {
    /** @type {{total_count: number, items: ReviewItem[]}} */
    const { total_count, items } = await fetchJson("/v1/review", {
      ...Object.fromEntries(page.query),
      limit: PAGE_LENGTH,
    });
    return [
      items.length
        ? [
            h("h2", {}, formatCount(total_count, "edit")),
            h("ol", { class: "card list" }, await Promise.all(items.map(renderItem))),
          ]
        : renderEmptyState("Nothing to review", "No waiting edit matches the filters."),
      renderPager(page, getOffset(page) + items.length < total_count),
    ];
  };
  return [
    renderHeading(
      "Review queue",
      "Guests' edits without an endorsement, and proposals for protected descriptions.",
      renderButton("Refresh", requestResync),
    ),
    renderFilters(
      page,
      renderField("Kind", renderSelect("kind", KINDS, page.query.get("kind"))),
      renderField("Author class", renderSelect("author_class", AUTHOR_CLASSES, page.query.get("author_class"))),
      renderField(
        "Author",
        h("input", {
          name: "author",
          value: page.query.get("author"),
          placeholder: "Peer id",
        }),
      ),
      renderField(
        "Video",
        h("input", {
          name: "video",
          value: page.query.get("video"),
          placeholder: "Magnet link",
        }),
      ),
      renderTorrentPicker("video_torrent", (video) => (location.hash = formatRoute(page, { video, offset: null }))),
    ),
    await createLiveRegion(page, load),
  ];
}
