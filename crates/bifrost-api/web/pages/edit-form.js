// The edit form, and the handling of conflicts.

import { fetchDeletion, fetchEdit, fetchWinner, hasStatus, isModerator, sendJson, submitEdit } from "../api.js";
import { renderCheckbox, renderField, renderForm, renderSubmitButton } from "../components/controls.js";
import { EMPTY_DESCRIPTION, renderByline, renderDiff, renderTitleLink } from "../components/description.js";
import { renderActions, renderCard, renderHeading, renderLinkButton, renderNotice } from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { h, setChildren } from "../dom.js";

/** @typedef {{base: Version | null, description: Description, summary: string, isProtected: boolean}} Draft */

// Drafts survive a reload and a visit to another page, but not the tab.
addEventListener("beforeunload", (event) => {
  if (Object.keys(sessionStorage).some((key) => key.startsWith("draft/"))) event.preventDefault();
});

/** Returns the text of `version` as a merge takes it. @param {(Description & {deleted?: boolean}) | null} version */
function selectText(version) {
  return version && !version.deleted ? { title: version.title, tags: version.tags, synopsis: version.synopsis } : null;
}

/** Splits at commas, except inside one of `knownTags`. @param {string} text @param {string[]} knownTags */
function parseTags(text, knownTags) {
  const intactTags = knownTags.filter((tag) => tag.includes(",") && text.includes(tag));
  const otherTags = intactTags.reduce((remainder, tag) => remainder.replace(tag, ""), text).split(",");
  return [...new Set([...intactTags, ...otherTags.map((tag) => tag.trim()).filter(Boolean)])];
}

/** Controls normalize line breaks, so an untouched field reads back as the value that was written. */
class DescriptionFields {
  title = h("input", {
    name: "title",
    required: true,
    dir: "auto",
    autocomplete: "off",
    autofocus: true,
  });
  tags = h("input", { name: "tags", dir: "auto", autocomplete: "off" });
  synopsis = h("textarea", { name: "synopsis", rows: 6, dir: "auto" });
  #description = EMPTY_DESCRIPTION;
  #writtenValues = ["", "", ""];

  /** @param {Description} description */
  setDescription(description) {
    this.title.value = description.title;
    this.tags.value = description.tags.join(", ");
    this.synopsis.value = description.synopsis;
    this.#description = description;
    this.#writtenValues = [this.title.value, this.tags.value, this.synopsis.value];
  }

  /** @returns {Description} */
  getDescription() {
    const [title, tags, synopsis] = this.#writtenValues;
    return {
      title: this.title.value === title ? this.#description.title : this.title.value,
      tags: this.tags.value === tags ? this.#description.tags : parseTags(this.tags.value, this.#description.tags),
      synopsis: this.synopsis.value === synopsis ? this.#description.synopsis : this.synopsis.value,
    };
  }
}

/** @param {Description | null} base @param {Version | null} winner @param {string[]} conflictingFields */
function renderConflict(base, winner, conflictingFields) {
  const outcome = conflictingFields.length
    ? `Both of you changed the same words of the ${conflictingFields.join(" and the ")}. The form has your text there: add what you want to keep of theirs.`
    : "The form now has both changes. Check it, then reapply.";
  return renderNotice(
    "warning",
    h("h2", {}, "Someone else changed this description"),
    winner
      ? [h("p", {}, outcome), renderByline(winner), renderDiff(base, winner)]
      : h("p", {}, "It was deleted. Reapplying creates it again."),
  );
}

/**
 * Returns the unsaved form under `draftKey`, or else the change of the edit `editId`.
 * @param {string} draftKey @param {string | null} editId @param {Version | null} winner @returns {Promise<Draft | null>}
 */
async function loadDraft(draftKey, editId, winner) {
  const storedDraft = sessionStorage.getItem(draftKey);
  if (storedDraft) return JSON.parse(storedDraft);
  const edit = await fetchEdit(editId);
  if (!edit) return null;
  const isProtected = edit.fix ? edit.protected : winner?.protected === true;
  return { base: await fetchEdit(edit.parent), description: edit, summary: edit.summary, isProtected };
}

/** @param {Page} page */
async function loadForm(page) {
  // The form can start from an own edit in conflict, or from one that a moderator accepts.
  const [resolvedId, acceptedId] = [page.query.get("resolve"), page.query.get("accept")];
  const draftKey = `draft/${page.id}/${resolvedId ?? acceptedId ?? ""}`;
  const winner = await fetchWinner(page.id);
  /** The version that the form's text builds on. */
  let base = winner;
  const fields = new DescriptionFields();
  const summary = h("input", {
    name: "summary",
    dir: "auto",
    autocomplete: "off",
  });
  const protect = h("input", {
    name: "protect",
    type: "checkbox",
    checked: base !== null,
  });
  let isProtectChosen = false;
  protect.addEventListener("change", () => (isProtectChosen = true));
  const isProposal = !isModerator() && (winner ?? (await fetchDeletion(page.id)))?.protected === true;
  const submitButton = renderSubmitButton(isProposal ? "Send proposal" : "Publish");
  const [conflict, preview] = [h("div", { tabindex: -1 }), h("div")];

  const updatePreview = () => setChildren(preview, renderDiff(base, fields.getDescription()));
  const saveDraft = () => {
    const draft = { base, description: fields.getDescription(), summary: summary.value, isProtected: protect.checked };
    sessionStorage.setItem(draftKey, JSON.stringify(draft));
  };

  /** Moves the form's change on top of `winner`. @param {Version | null} winner */
  async function rebaseForm(winner) {
    const own = fields.getDescription();
    /** @type {Merge} */
    const merged = await sendJson("POST", "/v1/merge", { base: selectText(base), own, other: selectText(winner) });
    // The reply must not replace what the user typed meanwhile.
    if (JSON.stringify(own) !== JSON.stringify(fields.getDescription())) return rebaseForm(winner);
    setChildren(conflict, renderConflict(base, winner, merged.conflicts));
    base = winner;
    fields.setDescription(merged);
    submitButton.textContent = "Reapply";
    updatePreview();
    conflict.focus();
  }

  /** Returns the id of the new edit. @param {Description & {summary: string, parent?: string}} body @returns {Promise<string>} */
  async function publish(body) {
    if (acceptedId) {
      const decision = { reason: body.summary, parent: body.parent, resolution: selectText(body) };
      return (await sendJson("POST", `/v1/review/${encodeURIComponent(acceptedId)}/accept`, decision)).accepted_as;
    }
    const path = resolvedId ? `/v1/edits/${encodeURIComponent(resolvedId)}/resolve` : `/v1/videos/${page.id}`;
    return (await submitEdit(resolvedId ? "POST" : "PUT", path, body)).edit_id;
  }

  async function submit() {
    // A first version has no parent for the peer to check.
    const firstVersion = base ? null : await fetchWinner(page.id);
    if (firstVersion) return rebaseForm(firstVersion);
    const { title, tags, synopsis } = fields.getDescription();
    const isFix = isModerator() && (protect.checked || base !== null);
    const isUnchanged = JSON.stringify(selectText(base)) === JSON.stringify(selectText({ title, tags, synopsis }));
    // The default of the checkbox alone is no change.
    if (base && isUnchanged && !isProtectChosen && !resolvedId) protect.checked &&= base.protected;
    const body = {
      title,
      tags,
      synopsis,
      summary: summary.value,
      parent: base?.edit_id,
      protect: isFix ? protect.checked : undefined,
    };
    try {
      location.hash = `#/edits/${await publish(body)}`;
      sessionStorage.removeItem(draftKey);
    } catch (error) {
      if (!hasStatus(error, 409)) throw error;
      const newWinner = await fetchWinner(page.id);
      if (newWinner?.edit_id === base?.edit_id) throw error;
      await rebaseForm(newWinner);
    }
  }

  const draft = await loadDraft(draftKey, resolvedId ?? acceptedId, winner);
  if (draft) [base, summary.value, protect.checked] = [draft.base, draft.summary, draft.isProtected];
  fields.setDescription(draft?.description ?? winner ?? EMPTY_DESCRIPTION);
  if (base?.edit_id !== winner?.edit_id) await rebaseForm(winner);
  updatePreview();

  const cancelLink = renderLinkButton("Cancel", `#/videos/${page.id}`);
  cancelLink.addEventListener("click", () => sessionStorage.removeItem(draftKey));
  const form = renderForm(
    submit,
    renderField("Title", fields.title),
    renderField("Tags", fields.tags, "Separated by commas."),
    renderField("Synopsis", fields.synopsis),
    renderField("Reason for the edit", summary, "Optional. It appears in the history."),
    isModerator() && renderCheckbox(protect, "Protect: only moderators can change it afterwards"),
    renderActions(submitButton, cancelLink),
  );
  form.addEventListener("input", saveDraft);
  form.addEventListener("input", updatePreview);
  const title = !winner ? "Describe a video" : isModerator() ? "Fix a description" : "Edit a description";
  return [
    renderHeading(title, winner ? renderTitleLink(winner) : h("code", {}, decodeURIComponent(page.id))),
    isProposal &&
      renderNotice("warning", "This description is protected. Your edit is a proposal, which a moderator reviews."),
    conflict,
    h("div", { class: "columns wide-first" }, renderCard(null, form), renderCard("Your change", preview)),
  ];
}

/** @param {Page} page */
export function renderEditFormPage(page) {
  return createLiveRegion(page, () => loadForm(page), { isStatic: true });
}
