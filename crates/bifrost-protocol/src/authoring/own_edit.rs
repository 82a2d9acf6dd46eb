//! One own edit, with the stored records that its outcome depends on.

use std::borrow::Cow;

use bifrost_record::{
    Body, EditHeaders, EditId, Rank, RoleTable, Validity, VerifiedEdit, is_addition_removed,
    is_change_included, is_change_redundant, is_protection_missing, merge_bodies,
};

use super::ancestry::{Ancestry, Descent, FetchedHistory};
use super::table::{Entry, MergeRecord, State, read_parent};
use crate::decisions::read_review_decision;
use crate::message::moderation::ReviewDecision;
use crate::store::{StoreError, StoreReader, Write};

pub(super) struct OwnEdit {
    pub edit: VerifiedEdit,
    /// `None` if the edit has no parent, or if this peer lacks it.
    pub parent: Option<VerifiedEdit>,
    pub last_reapplication: Option<VerifiedEdit>,
    pub decision: Option<ReviewDecision>,
    pub entry: Entry,
    /// `None` for an imported edit that has never lost.
    pub stored_entry: Option<Entry>,
    pub merge_record: MergeRecord,
    /// Whether the last merge left out a part for a successor that has since been revoked.
    pub is_merge_outdated: bool,
}

/// Returns the validity of `edit` without the headers that it carries.
pub fn check_own_headers(roles: &RoleTable, edit: &VerifiedEdit) -> Validity {
    roles.check_headers(EditHeaders {
        carried: &[],
        ..edit.get_headers()
    })
}

impl MergeRecord {
    pub fn has_revoked_successor(&self, reader: &dyn StoreReader, roles: &RoleTable) -> bool {
        (self
            .undoing_ids
            .iter()
            .filter_map(|id| reader.get_edit(id).ok()?))
        .any(|edit| check_own_headers(roles, &edit) == Validity::Revoked)
    }
}

impl OwnEdit {
    /// Returns `None` if the edit of `entry` cannot be read.
    pub fn load_entry(
        reader: &dyn StoreReader,
        roles: &RoleTable,
        entry: Entry,
    ) -> Result<Option<Self>, StoreError> {
        let edit = reader.get_edit(&entry.rank.id).ok().flatten();
        edit.map(|edit| Self::load(reader, roles, edit, Some(entry)))
            .transpose()
    }

    pub fn load(
        reader: &dyn StoreReader,
        roles: &RoleTable,
        edit: VerifiedEdit,
        stored_entry: Option<Entry>,
    ) -> Result<Self, StoreError> {
        let entry = (stored_entry.clone()).unwrap_or_else(|| Entry::new(edit.key(), *edit.rank()));
        let read_edit = |id| reader.get_edit(&id).ok()?;
        let last_reapplication = entry.reapplications.last().copied().and_then(read_edit);
        let mut decision = read_review_decision(reader, roles, &edit.get_change_id())?;
        if let (None, Some(attempt)) = (&decision, &last_reapplication) {
            // The original of a shared reapplication may since have been reapplied without this edit.
            let original_id = attempt.get_change_id();
            let original_entry = Entry::read(reader, edit.key(), &original_id)?;
            if original_entry.is_none_or(|other| other.reapplications.last() == Some(&attempt.id()))
            {
                decision = read_review_decision(reader, roles, &original_id)?;
            }
        }
        let merge_record = MergeRecord::read(reader, edit.key(), &edit.id())?;
        Ok(Self {
            is_merge_outdated: entry.state != State::Closed
                && merge_record.has_revoked_successor(reader, roles),
            merge_record,
            parent: read_parent(reader, &edit),
            edit,
            last_reapplication,
            decision,
            entry,
            stored_entry,
        })
    }

    pub fn get_last_attempt(&self) -> &VerifiedEdit {
        self.last_reapplication.as_ref().unwrap_or(&self.edit)
    }

    /// Returns the reapplications that have all of the change that no valid successor undid.
    pub fn get_complete_reapplications(&self) -> &[EditId] {
        (self
            .entry
            .reapplications
            .get(self.merge_record.incomplete_count..))
        .filter(|_| !self.is_merge_outdated)
        .unwrap_or_default()
    }

    /// Lists the ranks of the valid edits that have the whole change. No rejection takes one back.
    /// One on which the last attempt builds is left out, because a late merge has undone it. So is
    /// a reapplication on which an undecided proposal may build, across versions that are not stored.
    pub fn list_valid_attempts(&self, reader: &dyn StoreReader, roles: &RoleTable) -> Vec<Rank> {
        let (last_attempt, fetched) = (self.get_last_attempt(), FetchedHistory::default());
        let mut ancestry = Ancestry::new(reader, &fetched, last_attempt.into());
        let is_waiting = self.check_admission(roles) == Some(State::Waiting);
        // A recovered reapplication need not be stored.
        let recovered_rank = (self.get_reapplied_witness())
            .filter(|rank| matches!(reader.get_edit(&rank.id), Ok(None)));
        (self
            .get_complete_reapplications()
            .iter()
            .chain([&self.edit.id()]))
        .filter_map(|id| reader.get_edit(id).ok()?)
        .filter(|attempt| roles.check_edit(attempt).is_valid_if_stored())
        .map(|attempt| *attempt.rank())
        .filter(|rank| {
            if rank == last_attempt.rank() {
                true
            } else if is_waiting && *rank != self.entry.rank {
                ancestry.find_ancestor(rank, |node| node.rank == *rank) == Descent::NotFound
            } else {
                ancestry.find_common_ancestor(*rank) != Some(*rank)
            }
        })
        .chain(recovered_rank)
        .collect()
    }

    /// Returns the witness of the stored state, if that is a complete reapplication.
    fn get_reapplied_witness(&self) -> Option<Rank> {
        match self.entry.state {
            State::Applied { witness, .. } => {
                Some(witness).filter(|rank| self.get_complete_reapplications().contains(&rank.id))
            }
            _ => None,
        }
    }

    /// Returns whether the stored state is applied with the edit itself as its witness.
    fn is_own_witness(&self) -> bool {
        matches!(self.entry.state, State::Applied { witness, .. } if witness == self.entry.rank)
    }

    /// Returns the write that records a merge which left out what `undoing_ids` undid.
    pub fn make_merge_write(&self, mut undoing_ids: Vec<EditId>) -> Option<Write> {
        if !self.is_merge_outdated {
            undoing_ids.extend(&self.merge_record.undoing_ids);
        }
        undoing_ids.sort_unstable();
        undoing_ids.dedup();
        let record = MergeRecord {
            undoing_ids,
            incomplete_count: self.entry.reapplications.len()
                - self.get_complete_reapplications().len(),
            ..self.merge_record.clone()
        };
        (record != self.merge_record).then(|| record.to_write(self.entry.key, &self.edit.id()))
    }

    /// Returns the other author's edit in which a moderator has accepted the change.
    pub fn get_accepting_id(&self) -> Option<EditId> {
        (self.decision.as_ref()?.accepted_as)
            .filter(|id| *id != self.edit.id() && !self.entry.reapplications.contains(id))
    }

    /// Returns the text that the author changed, unless this peer lacks it.
    pub fn get_base(&self) -> Option<Cow<'_, Body>> {
        match self.edit.parent() {
            Some(_) => Some(Cow::Borrowed(&self.parent.as_ref()?.body)),
            None => Some(Cow::Owned(Body::absent())),
        }
    }

    /// Returns whether the edit changed the protection, and `version` has the other value.
    pub fn is_protection_missing(&self, version: &VerifiedEdit) -> bool {
        is_protection_missing(&self.edit, self.parent.as_ref(), version)
    }

    pub fn is_included_in(&self, version: &VerifiedEdit) -> bool {
        self.compare_text(&version.body, is_change_included) && !self.is_protection_missing(version)
    }

    /// Like [`Self::is_included_in`], for a `version` whose authors may not have seen the edit.
    pub fn is_redundant_in(&self, version: &VerifiedEdit) -> bool {
        self.compare_text(&version.body, is_change_redundant)
            && !self.is_protection_missing(version)
    }

    /// Returns whether the outcome counts the change as being in `winner`.
    pub fn is_present_in(&self, winner: &VerifiedEdit) -> bool {
        // The winner's authors have not seen a change that a successor undid before any reapplication.
        let was_merged =
            self.merge_record.undoing_ids.is_empty() || !self.entry.reapplications.is_empty();
        match self.stored_entry.as_ref().map(|entry| &entry.state) {
            Some(State::Applied { witness, .. }) if !was_merged && *witness != self.entry.rank => {
                self.is_redundant_in(winner)
            }
            None | Some(State::Applied { .. }) => self.is_included_in(winner),
            Some(_) => self.is_redundant_in(winner),
        }
    }

    /// Passes the change and `body` to `has_change`. Without the parent, only equal text has it.
    pub fn compare_text(&self, body: &Body, has_change: fn(&Body, &Body, &Body) -> bool) -> bool {
        match self.get_base() {
            Some(base) => has_change(&base, &self.edit.body, body),
            None => self.edit.body.has_equal_text(body),
        }
    }

    /// Returns whether `previous` has replaced a part of the change, and `version` has the rest.
    pub fn is_remainder_included(&self, previous: &VerifiedEdit, version: &VerifiedEdit) -> bool {
        !self.is_included_in(previous) && self.has_remainder(&previous.body, &version.body)
    }

    /// Returns whether `body` has all that `previous` has left of the change.
    pub fn has_remainder(&self, previous: &Body, body: &Body) -> bool {
        let Some(base) = self.get_base() else {
            return false;
        };
        if previous.deleted && self.is_text_change() {
            // A deletion of the whole description replaces no part of a change to its text.
            return body.deleted;
        }
        // The merge below leaves out each passage that `previous` has revised, with all its other words.
        if is_addition_removed(&base, &self.edit.body, previous, body) {
            return false;
        }
        let without_remainder = match base.deleted {
            true => base.into_owned(),
            false => merge_bodies(&self.edit.body, previous, &base).body,
        };
        is_change_included(&without_remainder, previous, body)
    }

    /// Returns whether the edit neither creates nor deletes the description.
    pub fn is_text_change(&self) -> bool {
        !self.edit.body.deleted && self.get_base().is_some_and(|base| !base.deleted)
    }

    pub fn get_state(&self, roles: &RoleTable) -> State {
        // No review follows if the winner descends from another attempt than the proposal.
        let is_published = (self.get_reapplied_witness())
            .or(self.is_own_witness().then_some(self.entry.rank))
            .is_some_and(|witness| witness != *self.get_last_attempt().rank());
        (self.check_admission(roles))
            .filter(|state| !(is_published && *state == State::Waiting))
            .unwrap_or_else(|| self.entry.state.clone())
    }

    /// Returns the state that revocations and reviews impose, whatever the winner is.
    pub fn check_admission(&self, roles: &RoleTable) -> Option<State> {
        let attempt = self.get_last_attempt();
        match self.decision.as_ref().map(|decision| decision.accepted_as) {
            _ if self.get_accepting_id().is_some() => None,
            Some(None) => Some(State::Rejected),
            _ if self.is_revoked(roles) => Some(State::Revoked),
            _ => (roles.check_edit(attempt) == Validity::Proposal).then_some(State::Waiting),
        }
    }

    fn is_revoked(&self, roles: &RoleTable) -> bool {
        let reapplication = self
            .last_reapplication
            .iter()
            .filter(|_| !self.is_own_witness());
        // An edit that is revoked only with its parent, or with a fix that it cites, can be repeated.
        (reapplication.chain([&self.edit]))
            .any(|edit| check_own_headers(roles, edit) == Validity::Revoked)
            || roles.check_edit(&self.edit) == Validity::Unauthorized
    }
}
