//! Corrects reverts that were published while the version to restore was unreachable.
//!
//! A rollback cannot wait for a missing parent, because a vandal can cite one that does not exist.
//! So it restores an older version or deletes the description, and this file keeps asking.

use std::time::Duration;

use bifrost_record::{EditId, VerifiedEdit};

use super::ModerationTimer;
use super::rollback_plan::PlannedRevert;
use crate::peer::Timer;
use crate::{Instant, Peer};

/// Limit on the reverts that await a parent; each holds up to two edits in memory.
const MAX_PROVISIONAL_COUNT: usize = 1024;
/// How long a missing parent is asked for.
const PROVISIONAL_LIFETIME: Duration = Duration::from_secs(86_400);
/// The time for one pass over all provisional reverts, unless `MIN_LOOKUP_INTERVAL` prolongs it.
const PASS_DURATION: Duration = Duration::from_secs(30);
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// A published revert whose `missing_parent` may have better text.
pub(super) struct ProvisionalRevert {
    rollback_id: u64,
    revert: PlannedRevert,
    /// The fix that a correction replaces. Any later edit ends the retries.
    published_id: EditId,
    expires_at: Instant,
}

impl Peer {
    pub(super) fn add_provisional_revert(
        &mut self,
        rollback_id: u64,
        revert: PlannedRevert,
        published_id: EditId,
    ) {
        let expires_at = self.now + PROVISIONAL_LIFETIME;
        self.enqueue_provisional_revert(ProvisionalRevert {
            rollback_id,
            revert,
            published_id,
            expires_at,
        });
    }

    /// Asks the network for the missing parent of the next provisional revert.
    pub(super) fn retry_provisional_revert(&mut self) {
        let Some(entry) = self.moderation.rollbacks.provisional_reverts.pop_front() else {
            return;
        };
        self.schedule_provisional_retry();
        let winner = self.reader.get_winner(entry.revert.winner.key());
        let is_replaced =
            winner.is_ok_and(|winner| winner.map(|edit| edit.id()) != Some(entry.published_id));
        if let Some(parent_id) = entry.revert.missing_parent
            && !is_replaced
            && self.now < entry.expires_at
        {
            self.fetch_version(parent_id, |peer, parent| peer.correct_revert(entry, parent));
        }
    }

    fn correct_revert(&mut self, mut entry: ProvisionalRevert, parent: Option<VerifiedEdit>) {
        let Some(rollback) = self
            .moderation
            .rollbacks
            .rollbacks
            .get(&entry.rollback_id)
            .cloned()
        else {
            return;
        };
        if parent.is_some() {
            let (mut revert, reason) = (entry.revert.clone(), rollback.reason.clone());
            self.make_planner(rollback)
                .add_fetched_parent(&mut revert, parent);
            // After a failed publication, the entry keeps its `missing_parent`.
            if revert.restored == entry.revert.restored
                || self
                    .publish_revert(&revert, entry.published_id, &reason)
                    .is_ok()
            {
                entry.revert = revert;
            }
        }
        self.enqueue_provisional_revert(entry);
    }

    fn enqueue_provisional_revert(&mut self, entry: ProvisionalRevert) {
        let queue = &mut self.moderation.rollbacks.provisional_reverts;
        if entry.revert.missing_parent.is_some() && queue.len() < MAX_PROVISIONAL_COUNT {
            queue.push_back(entry);
            self.schedule_provisional_retry();
        }
    }

    fn schedule_provisional_retry(&mut self) {
        let count = self.moderation.rollbacks.provisional_reverts.len() as u32;
        if let Some(delay) = PASS_DURATION.checked_div(count) {
            let timer = Timer::Moderation(ModerationTimer::RollbackRetry);
            self.advance_timer(timer, delay.max(MIN_LOOKUP_INTERVAL));
        }
    }
}
