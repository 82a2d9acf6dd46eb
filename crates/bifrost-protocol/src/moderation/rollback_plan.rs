//! Which winners a rollback reverts, and to which versions. Everything here only reads.

use std::sync::Arc;

use bifrost_record::{
    BlockTarget, EditId, EndorsementKind, PeerId, Role, RoleTable, Validity, VerifiedEdit,
};

use serde::{Deserialize, Serialize};

use super::Rollback;
use crate::store::{Change, StoreError, StoreReader};

/// The winners that one job examines.
const PAGE_LENGTH: usize = 1024;
/// The versions of one video that are searched for the one to restore.
const MAX_HISTORY_LENGTH: usize = 1024;

/// One description that a rollback changes.
#[derive(Clone, Debug)]
pub struct PlannedRevert {
    pub winner: VerifiedEdit,
    /// The highest stored version that the rollback does not cover. With none, the description is
    /// deleted.
    pub restored: Option<VerifiedEdit>,
    /// A version between the two that this peer lacks; the rollback asks the network for it.
    pub missing_parent: Option<EditId>,
}

/// What a rollback would do now.
#[derive(Clone, Debug, Default)]
pub struct RollbackPreview {
    /// The first of the reverts.
    pub reverts: Vec<PlannedRevert>,
    pub total_count: usize,
}

/// The part of the stream of winners that a rollback has yet to examine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The positions above the first and up to the second precede the rollback. They are examined
    /// from the newest, where the damage usually is.
    pub backlog: (u64, u64),
    /// The positions above this one are late arrivals.
    pub late_position: u64,
}

/// The reverts among consecutive winners.
pub(super) struct PlanPage {
    pub reverts: Vec<PlannedRevert>,
    /// The rollback's cursor once these reverts are published.
    pub cursor: Cursor,
}

/// A rollback with all that is needed to plan it on another thread.
pub(super) struct Planner {
    pub reader: Arc<dyn StoreReader>,
    pub roles: Arc<RoleTable>,
    pub rollback: Rollback,
}

impl Planner {
    pub fn compute_preview(mut self, limit: usize) -> Result<RollbackPreview, StoreError> {
        let mut preview = RollbackPreview::default();
        while !self.rollback.is_complete() {
            let page = self.plan_backlog_page()?;
            preview.total_count += page.reverts.len();
            preview.reverts.extend(
                page.reverts
                    .into_iter()
                    .rev()
                    .take(limit - preview.reverts.len()),
            );
            self.rollback.cursor = page.cursor;
        }
        Ok(preview)
    }

    /// Examines the next late arrivals, or with none the next part of the backlog.
    pub fn plan_page(&self) -> Result<PlanPage, StoreError> {
        let cursor = self.rollback.cursor;
        let last_position = self.reader.get_last_position();
        if cursor.late_position >= last_position {
            return self.plan_backlog_page();
        }
        let changes = self
            .reader
            .list_changes(cursor.late_position, PAGE_LENGTH)?;
        let late_position = changes
            .last()
            .map_or(last_position, |change| change.position);
        Ok(PlanPage {
            reverts: self.plan_reverts(&changes, true)?,
            cursor: Cursor {
                late_position,
                ..cursor
            },
        })
    }

    fn plan_backlog_page(&self) -> Result<PlanPage, StoreError> {
        let cursor = self.rollback.cursor;
        let (start, end) = cursor.backlog;
        let page_start = end.saturating_sub(PAGE_LENGTH as u64).max(start);
        let mut changes = self.reader.list_changes(page_start, PAGE_LENGTH)?;
        changes.retain(|change| change.position <= end);
        Ok(PlanPage {
            reverts: self.plan_reverts(&changes, false)?,
            cursor: Cursor {
                backlog: (start, page_start),
                ..cursor
            },
        })
    }

    fn plan_reverts(
        &self,
        changes: &[Change],
        is_late: bool,
    ) -> Result<Vec<PlannedRevert>, StoreError> {
        let keys: Vec<_> = changes.iter().map(|change| change.winner.key).collect();
        self.reader.prefetch_winners(&keys);
        let mut reverts = Vec::new();
        for key in keys {
            if let Some(winner) = self.reader.get_winner(key)?
                && self.is_covered(&winner, is_late)
                && (is_late || self.is_recent(&winner, true)?)
            {
                reverts.push(self.plan_revert(winner)?);
            }
        }
        Ok(reverts)
    }

    /// Updates `revert` with the result of asking the network for its `missing_parent`.
    pub fn add_fetched_parent(&self, revert: &mut PlannedRevert, parent: Option<VerifiedEdit>) {
        revert.missing_parent = None;
        // A vandal chooses its parent freely, and can serve it too.
        let is_between = |parent: &VerifiedEdit| {
            parent.key() == revert.winner.key()
                && parent.version() < revert.winner.version()
                && Some(parent.version()) > revert.restored.as_ref().map(VerifiedEdit::version)
        };
        match parent.filter(is_between) {
            Some(parent) if self.is_suspect(&parent) => revert.missing_parent = parent.parent(),
            Some(parent) if self.roles.check_edit(&parent) == Validity::Valid => {
                revert.restored = Some(parent)
            }
            _ => {}
        }
    }

    fn plan_revert(&self, winner: VerifiedEdit) -> Result<PlannedRevert, StoreError> {
        let mut versions = self
            .reader
            .list_versions(winner.key(), MAX_HISTORY_LENGTH)?;
        versions.retain(|edit| edit.version() < winner.version());
        versions.sort_by_key(|edit| *edit.version());
        let mut lowest_reverted = winner.clone();
        let mut restored = None;
        while let Some(edit) = versions.pop() {
            if !self.is_suspect(&edit) || !self.is_recent(&edit, false)? {
                restored = Some(edit);
                break;
            }
            lowest_reverted = edit;
        }
        let is_stored = |id: &EditId| {
            restored
                .iter()
                .chain(&versions)
                .any(|edit| edit.id() == *id)
        };
        let missing_parent = lowest_reverted.parent().filter(|id| !is_stored(id));
        Ok(PlannedRevert {
            winner,
            restored,
            missing_parent,
        })
    }

    /// Returns whether this peer stored `edit` within the rollback's period. An author's timestamp
    /// can be false, so it counts only for the history of a store that keeps no times.
    fn is_recent(&self, edit: &VerifiedEdit, is_winner: bool) -> Result<bool, StoreError> {
        Ok(match self.reader.get_stored_time(&edit.id())? {
            Some(unix_ms) => unix_ms >= self.rollback.since_ms,
            None => is_winner || edit.header.payload.timestamp_ms >= self.rollback.since_ms,
        })
    }

    /// Returns whether restoring `edit` would bring back this or another vandal's text.
    fn is_suspect(&self, edit: &VerifiedEdit) -> bool {
        let is_blocked = |key: PeerId| self.roles.get_role(&key) == Role::Blocked;
        self.is_covered(edit, false) || is_blocked(edit.author()) || is_blocked(edit.sponsor())
    }

    fn is_covered(&self, edit: &VerifiedEdit, is_late: bool) -> bool {
        let kind = edit.endorsement.as_ref().map(|signed| signed.payload.kind);
        let is_relayed = kind == Some(EndorsementKind::Relay);
        let signers = [Some(edit.author()), (!is_relayed).then(|| edit.sponsor())];
        let signers = || {
            signers
                .iter()
                .flatten()
                .filter(|key| !self.roles.is_moderator(key))
        };
        let predates_rollback = edit.header.payload.timestamp_ms <= self.rollback.created_at_ms;
        let is_target_covered = |target: &BlockTarget| {
            let is_blocked = self.roles.is_blocked(*target);
            let is_match = match target {
                BlockTarget::GuestAllowance => kind == Some(EndorsementKind::Allowance),
                // A relay endorsement replaces that of the blocked member who admitted a guest.
                _ if is_late
                    && is_blocked
                    && is_relayed
                    && !self.roles.was_ever_member(&edit.author()) =>
                {
                    true
                }
                BlockTarget::Key(key) => signers().any(|signer| signer == key),
                BlockTarget::Invite(invite) => signers().any(|signer| {
                    self.roles
                        .list_grants(signer)
                        .any(|(_, grant)| grant.invite == Some(*invite))
                }),
            };
            // A target that is not blocked may go on editing.
            is_match && (!is_late || is_blocked || predates_rollback)
        };
        !self.roles.is_moderator(&edit.author())
            && self.rollback.targets.iter().any(is_target_covered)
    }
}
