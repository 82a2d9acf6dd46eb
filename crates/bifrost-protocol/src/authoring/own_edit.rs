//! One own edit, with the stored records that its outcome depends on.

use std::borrow::Cow;

use bifrost_record::{
    Body, EditHeaders, EditId, RoleTable, Validity, VerifiedEdit, is_change_included, merge_bodies,
};

use super::table::{Entry, State};
use crate::decisions::read_review_decision;
use crate::message::moderation::ReviewDecision;
use crate::store::{StoreError, StoreReader};

pub(super) struct OwnEdit {
    pub edit: VerifiedEdit,
    /// `None` if the edit has no parent, or if this peer lacks it.
    pub parent: Option<VerifiedEdit>,
    pub last_reapplication: Option<VerifiedEdit>,
    pub decision: Option<ReviewDecision>,
    pub entry: Entry,
    /// `None` for an imported edit that has never lost.
    pub stored_entry: Option<Entry>,
}

impl OwnEdit {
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
        Ok(Self {
            parent: edit.parent().and_then(read_edit),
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
        let is_protected = self.edit.is_protected();
        is_protected != self.parent.as_ref().is_some_and(VerifiedEdit::is_protected)
            && is_protected != version.is_protected()
    }

    pub fn is_included_in(&self, version: &VerifiedEdit) -> bool {
        let is_text_included = match self.get_base() {
            Some(base) => is_change_included(&base, &self.edit.body, &version.body),
            None => self.edit.body.has_equal_text(&version.body),
        };
        is_text_included && !self.is_protection_missing(version)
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
        // A reapplication that is revoked only with its parent can be repeated on another one.
        let is_reapplication_revoked = self.last_reapplication.as_ref().is_some_and(|edit| {
            let headers = EditHeaders {
                carried: &[],
                ..edit.get_headers()
            };
            roles.check_headers(headers) == Validity::Revoked
        });
        is_reapplication_revoked || roles.check_edit(&self.edit) <= Validity::Unauthorized
    }
}
