//! The text that resolves a conflict, given the other own edits that lost with it.

use std::collections::{BTreeMap, BTreeSet};

use bifrost_record::{
    Body, EditId, Field, Merge, VerifiedEdit, is_change_included, is_change_redundant,
    merge_bodies, remove_undone_changes,
};

use super::own_edit::OwnEdit;
use super::reverts::{TEXT_FIELDS, extract_field};
use super::table::{Entry, State, SuccessorList};
use super::{OutcomeReader, ResolvedConflict};
use crate::store::StoreError;

/// A merge that repeats this many consecutive words may have duplicated a sentence.
const DUPLICATE_WORD_COUNT: usize = 4;

/// The result of [`OutcomeReader::compute_resolution`].
#[derive(Clone, Debug)]
pub struct Resolution {
    pub merge: Merge,
    /// The earlier conflicts whose changes `merge` also has.
    pub ancestor_ids: Vec<EditId>,
    /// The fields in which `merge` may remove or restore text beyond the conflict. Only the user can
    /// decide their value.
    pub ambiguous_fields: Vec<Field>,
    /// For each applied edit, the successors of other authors for which `merge` leaves out a part.
    pub(super) undoing_successors: BTreeMap<EditId, Vec<VerifiedEdit>>,
    /// The text that the resolved edit changed.
    base: Body,
}

impl Resolution {
    /// Returns the successors of other authors for which `merge` leaves out a part of the edit `id`.
    pub fn get_undoing_successors(&self, id: &EditId) -> &[VerifiedEdit] {
        self.undoing_successors.get(id).map_or(&[], Vec::as_slice)
    }

    pub(super) fn apply_change(&mut self, base: &Body, own: &Body) {
        let merge = merge_bodies(base, own, &self.merge.body);
        self.merge.body = merge.body;
        for field in merge.conflicts {
            self.add_conflict(field);
        }
        for field in merge.invalid_fields {
            self.add_ambiguous_field(field);
        }
    }

    pub(super) fn add_ambiguous_field(&mut self, field: Field) {
        self.add_conflict(field);
        if !self.ambiguous_fields.contains(&field) {
            self.ambiguous_fields.push(field);
        }
    }

    fn add_conflict(&mut self, field: Field) {
        if !self.merge.conflicts.contains(&field) {
            self.merge.conflicts.push(field);
        }
    }
}

/// Returns whether `body` has all that `successor` removed of the change from `base` to `own`.
fn has_removed_parts([base, own, successor, body]: [&Body; 4]) -> bool {
    let has_field_parts = |field| {
        let [base, own, successor, body] =
            [base, own, successor, body].map(|body| extract_field(body, field));
        let remainder = remove_undone_changes(&base, &own, &successor);
        is_change_redundant(&base, &own, &body)
            || is_change_included(&base, &remainder, &successor)
                && is_change_redundant(&remainder, &own, &body)
    };
    body.deleted == own.deleted
        && [Field::Title, Field::Tags, Field::Synopsis]
            .into_iter()
            .all(has_field_parts)
}

impl OutcomeReader {
    /// Lists the conflicts that publishing `body` for the own conflict `edit` ends. `resolution` is
    /// `None` if it cannot be computed.
    pub fn list_resolved_conflicts(
        &self,
        edit: &VerifiedEdit,
        resolution: Option<&Resolution>,
        body: &Body,
    ) -> Vec<ResolvedConflict> {
        let id = edit.id();
        if let Some(resolution) = resolution
            && resolution.merge.body.has_equal_text(body)
        {
            return (resolution.ancestor_ids.iter().copied().chain([id]))
                .map(|id| ResolvedConflict {
                    id,
                    successors: resolution.get_undoing_successors(&id).to_vec(),
                })
                .collect();
        }
        // The user's own text is not known to end earlier conflicts, and can be based on a preview.
        let mut successors = SuccessorList::Preview.read(&*self.reader, edit);
        if let Some(resolution) = resolution {
            for successor in resolution.get_undoing_successors(&id) {
                if !successors.contains(successor) {
                    successors.push(successor.clone());
                }
            }
            successors.retain(|successor| {
                !has_removed_parts([&resolution.base, &edit.body, &successor.body, body])
            });
        }
        vec![ResolvedConflict { id, successors }]
    }

    /// Applies the change from `base` to the own `edit` on top of `current`, with the author's words
    /// wherever they overlap. The earlier conflicts whose words `edit` changed are applied first, and
    /// later corrections of these changes keep their effect. `versions` add to the stored history.
    pub fn compute_resolution(
        &self,
        edit: &VerifiedEdit,
        base: &Body,
        current: &Body,
        versions: &[VerifiedEdit],
    ) -> Result<Resolution, StoreError> {
        let (reader, roles) = (&*self.reader, &*self.roles);
        let entries = Entry::list_all(reader, edit.key())?;
        let mut resolution = Resolution {
            merge: Merge {
                body: current.clone(),
                conflicts: Vec::new(),
                invalid_fields: Vec::new(),
            },
            ancestor_ids: Vec::new(),
            ambiguous_fields: Vec::new(),
            undoing_successors: BTreeMap::new(),
            base: base.clone(),
        };
        let lineage_ids = self.list_lineage(edit, &entries);
        let corrected_bodies = self.list_corrected_conflicts(edit, base, &entries, &lineage_ids)?;
        let entry = entries.iter().find(|entry| entry.rank.id == edit.id());
        let resolved = OwnEdit::load(reader, roles, edit.clone(), entry.cloned())?;
        let mut own_edits = Vec::new();
        for entry in entries {
            if entry.rank > *edit.rank() || lineage_ids.contains(&entry.rank.id) {
                own_edits.extend(OwnEdit::load_entry(reader, roles, entry)?);
            }
        }
        let read_branch =
            |own: &OwnEdit, base: &Body| self.read_losing_branch(own, base, &own_edits, versions);
        let mut branches = Vec::new();
        for own in own_edits.iter().filter(|own| own.edit.rank() < edit.rank()) {
            if let Some((body, own_base)) = corrected_bodies.get(&own.edit.id()).zip(own.get_base())
            {
                let branch = read_branch(own, &own_base)?;
                branch.apply_change(Some(body), &mut resolution);
                resolution.ancestor_ids.push(own.edit.id());
                branches.push(branch);
            } else if !branches.is_empty() && !matches!(own.get_state(roles), State::Conflict(_)) {
                self.keep_own_correction(own, current, &mut resolution);
            }
        }
        let branch = read_branch(&resolved, base)?;
        branch.apply_change(None, &mut resolution);
        branches.push(branch);
        let mut descendant_ids = BTreeSet::from([edit.id()]);
        for own in &own_edits {
            if (own.edit.parent()).is_some_and(|id| descendant_ids.contains(&id)) {
                descendant_ids.insert(own.edit.id());
                self.keep_own_correction(own, current, &mut resolution);
            }
        }
        for branch in branches {
            branch.keep_successors(current, &mut resolution);
        }
        for field in TEXT_FIELDS {
            let merged = extract_field(&resolution.merge.body, field);
            if merged.has_repeated_words([&edit.body, current], DUPLICATE_WORD_COUNT) {
                resolution.add_ambiguous_field(field);
            }
        }
        resolution.merge.body.summary.clone_from(&edit.body.summary);
        Ok(resolution)
    }

    /// Repeats the change of `own` if `current` has it, and `resolution` lacks it.
    fn keep_own_correction(&self, own: &OwnEdit, current: &Body, resolution: &mut Resolution) {
        if !matches!(own.get_state(&self.roles), State::Revoked | State::Rejected)
            && let Some(base) = own.get_base()
            && is_change_included(&base, &own.edit.body, current)
            && !is_change_included(&base, &own.edit.body, &resolution.merge.body)
        {
            resolution.apply_change(&base, &own.edit.body);
        }
    }

    /// Lists the conflicts among `ancestor_ids` whose words `edit` or another listed one changed,
    /// each with its text without the parts that were undone before.
    fn list_corrected_conflicts(
        &self,
        edit: &VerifiedEdit,
        base: &Body,
        entries: &[Entry],
        ancestor_ids: &BTreeSet<EditId>,
    ) -> Result<BTreeMap<EditId, Body>, StoreError> {
        let (mut bodies, mut changes) = (BTreeMap::new(), vec![[base.clone(), edit.body.clone()]]);
        for entry in entries.iter().rev() {
            if entry.rank < *edit.rank()
                && ancestor_ids.contains(&entry.rank.id)
                && let Some(own) = OwnEdit::load_entry(&*self.reader, &self.roles, entry.clone())?
                && matches!(own.get_state(&self.roles), State::Conflict(_))
                && let Some(own_base) = own.get_base()
            {
                let correction = changes.iter().rev().find(|[before, after]| {
                    let without_own = merge_bodies(&own.edit.body, &own_base, before).body;
                    !merge_bodies(before, after, &without_own)
                        .conflicts
                        .is_empty()
                        || !is_change_included(&without_own, before, after)
                });
                if let Some([before, _]) = correction {
                    let body = remove_undone_changes(&own_base, &own.edit.body, before);
                    bodies.insert(own.edit.id(), body.clone());
                    changes.push([own_base.into_owned(), body]);
                }
            }
        }
        Ok(bodies)
    }

    /// Lists `edit` and its stored ancestors, down to the lowest conflict of the ascending `entries`.
    fn list_lineage(&self, edit: &VerifiedEdit, entries: &[Entry]) -> BTreeSet<EditId> {
        let conflict = entries
            .iter()
            .find(|entry| matches!(entry.state, State::Conflict(_)));
        let read_parent = |child: &VerifiedEdit| {
            let parent = self.reader.get_edit(&child.parent()?).ok()??;
            (conflict?.rank..*child.rank())
                .contains(parent.rank())
                .then_some(parent)
        };
        std::iter::successors(Some(edit.clone()), read_parent)
            .map(|edit| edit.id())
            .collect()
    }
}
