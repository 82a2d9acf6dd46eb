// The edit form, and the handling of conflicts.

import { fetchEdit, fetchWinner, hasStatus, isModerator, submitEdit } from "../api.js";
import { renderCheckbox, renderField, renderForm, renderSubmitButton } from "../components/controls.js";
import { EMPTY_DESCRIPTION, renderByline, renderDiff, renderTitleLink } from "../components/description.js";
import { renderActions, renderCard, renderHeading, renderLinkButton, renderNotice } from "../components/elements.js";
import { createLiveRegion } from "../components/live.js";
import { mergeDescriptions } from "../diff.js";
import { h, setChildren } from "../dom.js";

/** Unsaved forms by video id, so that leaving the page loses no text. @type {Map<string, {base: Version | null, description: Description}>} */
const drafts = new Map();
addEventListener("beforeunload", (event) => drafts.size > 0 && event.preventDefault());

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

/** @param {Page} page */
async function loadForm(page) {
  /** The version that the form's text builds on. */
  let base = await fetchWinner(page.id);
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
  const isProposal = !isModerator() && base?.protected === true;
  const submitButton = renderSubmitButton(isProposal ? "Send proposal" : "Publish");
  const [conflict, preview] = [h("div", { tabindex: -1 }), h("div")];

  const updatePreview = () => setChildren(preview, renderDiff(base, fields.getDescription()));
  const saveDraft = () => drafts.set(page.id, { base, description: fields.getDescription() });

  /** Moves the form's change on top of `winner`. @param {Version | null} winner */
  function rebaseForm(winner) {
    const description = fields.getDescription();
    const { merged, conflictingFields } = mergeDescriptions(
      base ?? EMPTY_DESCRIPTION,
      description,
      winner ?? base ?? EMPTY_DESCRIPTION,
    );
    setChildren(conflict, renderConflict(base, winner, conflictingFields));
    base = winner;
    fields.setDescription(merged);
    submitButton.textContent = "Reapply";
    updatePreview();
    conflict.focus();
  }

  async function submit() {
    // A first version has no parent for the peer to check.
    const firstVersion = base ? null : await fetchWinner(page.id);
    if (firstVersion) return rebaseForm(firstVersion);
    const { title, tags, synopsis } = fields.getDescription();
    const isFix = isModerator() && (protect.checked || base !== null);
    const body = {
      title,
      tags,
      synopsis,
      summary: summary.value,
      parent: base?.edit_id,
      protect: isFix ? protect.checked : undefined,
    };
    try {
      const status = await submitEdit("PUT", `/v1/videos/${page.id}`, body);
      drafts.delete(page.id);
      location.hash = `#/edits/${status.edit_id}`;
    } catch (error) {
      if (!hasStatus(error, 409)) throw error;
      rebaseForm(await fetchWinner(page.id));
    }
  }

  const winner = base;
  const supersededEdit = await fetchEdit(page.query.get("reapply"));
  const draft = supersededEdit
    ? {
        base: await fetchEdit(supersededEdit.parent),
        description: supersededEdit,
      }
    : drafts.get(page.id);
  base = draft ? draft.base : winner;
  fields.setDescription(draft?.description ?? winner ?? EMPTY_DESCRIPTION);
  if (base?.edit_id !== winner?.edit_id) rebaseForm(winner);
  updatePreview();

  const cancelLink = renderLinkButton("Cancel", `#/videos/${page.id}`);
  cancelLink.addEventListener("click", () => drafts.delete(page.id));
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
