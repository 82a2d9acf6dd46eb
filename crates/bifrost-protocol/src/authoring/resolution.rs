//! The text that resolves a conflict, given the other own edits that lost with it.

use std::collections::{BTreeMap, BTreeSet};

use bifrost_record::{
    Body, EditId, Merge, VerifiedEdit, is_change_included, merge_bodies, remove_undone_changes,
};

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
        let mut corrected_bodies =
            self.list_corrected_conflicts(edit, base, &entries, &related_ids)?;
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
            let needed_body = match own.get_state(&self.roles) {
                State::Conflict(_) if is_ancestor => (corrected_bodies.remove(&own.edit.id()))
                    .inspect(|_| resolution.ancestor_ids.push(own.edit.id())),
                State::Revoked | State::Rejected => None,
                _ => (has_applied_change
                    && is_included(current)
                    && !is_included(&resolution.merge.body))
                .then(|| own.edit.body.clone()),
            };
            if let Some(body) = needed_body {
                resolution.apply_change(&own_base, &body);
                has_applied_change = true;
            }
        }
        if !has_applied_change {
            resolution.apply_change(base, &edit.body);
        }
        resolution.merge.body.summary.clone_from(&edit.body.summary);
        Ok(resolution)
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
