// Tickets for newcomers, and their uses.

import { fetchJson, sendJson } from "../api.js";
import {
  renderButton,
  renderField,
  renderForm,
  renderSelect,
  renderSubmitButton,
  showToast,
} from "../components/controls.js";
import {
  PAGE_LENGTH,
  getOffset,
  renderActions,
  renderBadge,
  renderCard,
  renderHeading,
  renderLinkButton,
  renderNotice,
  renderPager,
  renderPeer,
  renderTable,
  renderTime,
} from "../components/elements.js";
import { createLiveRegion, isRoleChange } from "../components/live.js";
import { h, setChildren } from "../dom.js";
import { requestResync } from "../events.js";
import { shortenId } from "../format.js";
import { renderBlockButton } from "./roles.js";

/** @param {string} ticket */
function renderTicket(ticket) {
  const command = `bifrost join ${ticket}`;
  const copyCommand = async () => {
    await navigator.clipboard.writeText(command);
    showToast(renderNotice("success", "Copied."));
  };
  return renderCard(
    "Send this command to the newcomer",
    h("code", { class: "ticket" }, command),
    renderActions(
      renderButton("Copy", copyCommand),
      h("small", {}, "It is shown only once. Anyone who has it can use it."),
    ),
  );
}

/** @param {Invite} invite */
function renderInviteRow({ invite_id, issuer, timestamp_ms, use_count, max_uses, blocked }) {
  const actions = renderActions(
    renderBlockButton(invite_id, blocked),
    renderLinkButton("Roll back", `#/rollback?targets=${invite_id}`, "small"),
  );
  actions.dataset.key = invite_id;
  return [
    [h("code", { title: invite_id }, shortenId(invite_id)), " ", blocked && renderBadge("blocked", "danger")],
    renderPeer(issuer),
    renderTime(timestamp_ms),
    max_uses === null ? use_count : `${use_count} of ${max_uses}`,
    actions,
  ];
}

/** @param {Page} page */
export async function renderInvitesPage(page) {
  const role = renderSelect("role", {
    member: "Member",
    guest: "Guest (a public ticket without a limit)",
  });
  const uses = h("input", {
    name: "uses",
    type: "number",
    min: 1,
    value: 1,
    required: true,
  });
  role.addEventListener("change", () => (uses.disabled = role.value === "guest"));
  const ticketElement = h("div", { role: "status" });
  const createInvite = async () => {
    const body = {
      role: role.value,
      uses: uses.disabled ? undefined : uses.valueAsNumber,
    };
    setChildren(ticketElement, renderTicket((await sendJson("POST", "/v1/invites", body)).ticket));
    requestResync();
  };
  const load = async () => {
    const { total_count, invites } = await fetchJson("/v1/invites", {
      offset: getOffset(page),
      limit: PAGE_LENGTH,
    });
    return [
      invites.length > 0 && renderTable(["Invite", "Issuer", "Since", "Uses", "Actions"], invites.map(renderInviteRow)),
      renderPager(page, getOffset(page) + invites.length < total_count),
    ];
  };
  return [
    renderHeading(
      "Invites",
      "A newcomer with a member ticket is a guest until its peer and yours are online at the same time.",
    ),
    renderForm(
      createInvite,
      h(
        "div",
        { class: "fields" },
        renderField("Role", role),
        renderField("Uses", uses),
        renderSubmitButton("Create ticket"),
      ),
    ),
    ticketElement,
    await createLiveRegion(page, load, { isRelevant: isRoleChange }),
  ];
}
