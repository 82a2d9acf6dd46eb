//! The text that resolves a conflict, given the other own edits that lost with it.

use std::collections::BTreeSet;

use bifrost_record::{Body, EditId, Merge, VerifiedEdit, is_change_included, merge_bodies};

use super::OutcomeReader;
use super::own_edit::OwnEdit;
use super::table::{Entry, State};
use crate::store::StoreError;

/// The result of [`OutcomeReader::compute_resolution`].
#[derive(Clone, Debug)]
pub struct Resolution {
    pub merge: Merge,
    /// The earlier conflicts whose changes `merge` also has.
    pub ancestor_ids: Vec<EditId>,
}

impl Resolution {
    fn apply_change(&mut self, base: &Body, own: &Body) {
        let Merge {
            body,
            mut conflicts,
        } = merge_bodies(base, own, &self.merge.body);
        conflicts.retain(|field| !self.merge.conflicts.contains(field));
        self.merge.conflicts.extend(conflicts);
        self.merge.body = body;
    }
}

impl OutcomeReader {
    /// Applies the change from `base` to the own `edit` on top of `current`, with the author's words
    /// wherever they overlap. The earlier conflicts whose words `edit` changed are applied first, and
    /// later own corrections of these changes keep their effect.
    pub fn compute_resolution(
        &self,
        edit: &VerifiedEdit,
        base: &Body,
        current: &Body,
    ) -> Result<Resolution, StoreError> {
        let entries = Entry::list_all(&*self.reader, edit.key())?;
        let mut resolution = Resolution {
            merge: Merge {
                body: current.clone(),
                conflicts: Vec::new(),
            },
            ancestor_ids: Vec::new(),
        };
        let mut related_ids = self.list_lineage(edit, &entries);
        let mut has_applied_change = false;
        for entry in entries {
            if entry.rank.id == edit.id() {
                resolution.apply_change(base, &edit.body);
                has_applied_change = true;
                continue;
            }
            let is_ancestor = related_ids.contains(&entry.rank.id);
            if !is_ancestor && entry.rank < *edit.rank() {
                continue;
            }
            let Some(own) = OwnEdit::load_entry(&*self.reader, &self.roles, entry)? else {
                continue;
            };
            let is_descendant = own
                .edit
                .parent()
                .is_some_and(|id| related_ids.contains(&id))
                && own
                    .parent
                    .as_ref()
                    .is_some_and(|parent| parent.rank() >= edit.rank());
            let Some(own_base) = own.get_base().filter(|_| is_ancestor || is_descendant) else {
                continue;
            };
            related_ids.insert(own.edit.id());
            let is_included = |body| is_change_included(&own_base, &own.edit.body, body);
            let is_needed = match own.get_state(&self.roles) {
                State::Conflict(_) if is_ancestor => {
                    let is_needed = !merge_bodies(&own.edit.body, &own_base, &edit.body)
                        .conflicts
                        .is_empty()
                        || !is_included(&edit.body);
                    resolution
                        .ancestor_ids
                        .extend(is_needed.then(|| own.edit.id()));
                    is_needed
                }
                State::Revoked | State::Rejected => false,
                _ => {
                    has_applied_change
                        && is_included(current)
                        && !is_included(&resolution.merge.body)
                }
            };
            if is_needed {
                resolution.apply_change(&own_base, &own.edit.body);
                has_applied_change = true;
            }
        }
        if !has_applied_change {
            resolution.apply_change(base, &edit.body);
        }
        resolution.merge.body.summary.clone_from(&edit.body.summary);
        Ok(resolution)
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
