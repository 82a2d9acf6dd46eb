//! Replaces winners and retained edits whose stored record is corrupt.
//!
//! The store keeps a winner's version apart from its record. So a corrupt winner is replaced only
//! by the same version or a higher one, whatever the neighbors answer. Until then, reads of that
//! video fail.

use std::time::Duration;

use bifrost_catalog::remaining::is_revoked;
use bifrost_record::{IdPrefix128, RecordId, RoleChange, Validity, VerifiedEdit};
use rand::seq::SliceRandom;

use crate::catalog::Replacement;
use crate::events::PeerEvent;
use crate::runtime::Timer;
use crate::store::{StoreError, Table, WinnerVersion, Write};
use crate::{Acceptance, Context};

/// How often the store is asked for corruption that any reader found, a user's included.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(2);

/// The same after a repair, because searches fail until the last one.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Limit on the retained edits that are requested in one such interval.
const MAX_REFETCHED_EDIT_COUNT: usize = 8;

impl Context {
    pub(crate) fn schedule_corruption_recovery(&mut self) {
        self.set_timer(Timer::CorruptionRecovery, RECOVERY_INTERVAL);
    }

    pub(crate) fn recover_corrupt_winners(&mut self) {
        let mut keys = self.reader.list_corrupt_winners();
        // Only the first keys get a lookup, and some may never be repaired.
        keys.shuffle(&mut self.rng);
        let mut change = RoleChange {
            may_invalidate: true,
            ..RoleChange::default()
        };
        for key in keys {
            match self.reader.get_winner(key) {
                // The error was temporary. Whatever skipped this winner has to see it again.
                Ok(Some(winner)) if is_revoked(&self.roles, winner.get_headers()) => {
                    change.keys.insert(winner.author());
                }
                Ok(Some(winner)) if self.catalog.is_accepting_writes() => {
                    self.stage_version(&winner, winner.generation());
                }
                Ok(_) => {}
                Err(_) => {
                    self.push_event(PeerEvent::CorruptWinnerFound(key));
                    // If it is revoked, the neighbors have it only as history.
                    if let Ok(WinnerVersion {
                        rank: Some(rank), ..
                    }) = self.reader.get_winner_version(key)
                        && self.roles.get_epoch() > 0
                    {
                        self.push_event(PeerEvent::CorruptEditFound(rank.id.into()));
                    }
                }
            }
        }
        if !change.keys.is_empty() && !self.is_revalidating() {
            self.revalidate_catalog(&change);
        }
        // The first id varies, because some edits may never be repaired.
        let first_id =
            IdPrefix128::from(RecordId(blake3::hash(&self.unix_ms.to_le_bytes()).into()));
        for prefix in self
            .reader
            .list_corrupt_edits(first_id, MAX_REFETCHED_EDIT_COUNT)
        {
            self.push_event(PeerEvent::CorruptEditFound(prefix));
        }
        let tables = self.reader.take_corrupt_tables();
        if tables.contains(&Table::OwnEdits) || tables.contains(&Table::Outbox) {
            self.push_event(PeerEvent::OutboxDamaged);
        }
        if tables.contains(&Table::Authoring) {
            self.push_event(PeerEvent::AuthoringTableDamaged);
        }
        self.set_timer(Timer::CorruptionRecovery, RECOVERY_INTERVAL);
    }

    /// Stages a new copy of the retained `edit`, and returns it to the history if it belongs there.
    /// If it is a corrupt winner that is revoked, the copy of a trusted source lets the revalidation replace it.
    pub(crate) fn replace_corrupt_edit(&mut self, edit: VerifiedEdit, is_source_trusted: bool) {
        if !self.catalog.is_accepting_writes() {
            return;
        }
        let winner = self.reader.get_winner_version(edit.key());
        if let Ok(version) = winner
            && version.rank == Some(edit.rank().truncate_ids())
            && is_source_trusted
            && self.roles.check_edit(&edit) == Validity::Revoked
            && self.reader.get_winner(edit.key()).is_err()
        {
            self.stage_version(&edit, version.generation);
            self.advance_timer(Timer::CorruptionRecovery, PROGRESS_INTERVAL);
            self.revalidate_catalog(&RoleChange {
                keys: [edit.author()].into(),
                may_invalidate: true,
                ..RoleChange::default()
            });
        }
        if !self.reader.is_retained(&edit.id()) {
            return;
        }
        if self.roles.check_edit(&edit) == Validity::Valid
            && winner.is_ok_and(|winner| winner.rank > Some(edit.rank().truncate_ids()))
        {
            self.write(Write::History {
                edit: edit.clone(),
                unix_ms: self.unix_ms,
            });
        }
        self.metrics.add("custody_edits", "repaired", 1);
        self.write(Write::Retain { edit });
    }

    /// Offers the valid `edit` in place of a winner whose read failed with `error`. A lower rank
    /// needs a higher generation, which shows that the unreadable winner was revoked.
    pub(crate) fn replace_corrupt_winner(
        &mut self,
        edit: &VerifiedEdit,
        vouched_generation: u64,
        error: StoreError,
    ) -> Acceptance {
        let generation = vouched_generation.max(self.get_usable_generation(edit));
        match self.reader.get_winner_version(edit.key()) {
            Ok(previous)
                if Some(edit.rank().truncate_ids()) >= previous.rank
                    || generation > previous.generation =>
            {
                self.metrics.add("winners", "repaired", 1);
                self.advance_timer(Timer::CorruptionRecovery, PROGRESS_INTERVAL);
                self.replace_winner(previous, Replacement::Edit(edit.clone()), generation);
                Acceptance::Won
            }
            _ => Acceptance::StoreFailed(error),
        }
    }
}
