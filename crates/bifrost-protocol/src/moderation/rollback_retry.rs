//! Corrects reverts that were published while the version to restore was unreachable.
//!
//! A rollback cannot wait for a missing parent, because a vandal can cite one that does not exist.
//! So it restores an older version or deletes the description, and this file keeps asking. Each
//! such revert has a row on disk, which lasts as long as its rollback.

use std::time::Duration;

use bifrost_record::{Edit, EditId, VerifiedEdit, VideoKey, decode, encode};
use serde::{Deserialize, Serialize};

use super::rollback_plan::PlannedRevert;
use super::{ModerationTimer, PROVISIONAL_PREFIX, Rollback, make_key};
use crate::Peer;
use crate::peer::Timer;
use crate::store::{StoreError, Table};

/// The time between two lookups during the first `FREQUENT_LOOKUP_AGE_MS` of a revert.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
const FREQUENT_LOOKUP_AGE_MS: u64 = 86_400_000;
/// The time between later lookups, and between two passes over all rows.
const SLOW_LOOKUP_INTERVAL: Duration = Duration::from_secs(30);
/// The time after a row that needed no lookup.
const DELETION_INTERVAL: Duration = Duration::from_millis(5);

/// A revert whose `missing_parent` may have better text.
#[derive(Serialize, Deserialize)]
struct ProvisionalRevert {
    /// The id and the creation time of the rollback. An id alone can be used again.
    rollback: (u64, u64),
    created_at_ms: u64,
    winner: Edit,
    restored: Option<Edit>,
    missing_parent: EditId,
}

/// A row whose revert is still the winner of its video.
struct Retry {
    rollback: Rollback,
    created_at_ms: u64,
    revert: PlannedRevert,
    /// The fix that a correction replaces.
    published_id: EditId,
}

fn make_row_key(key: VideoKey) -> Vec<u8> {
    make_key(PROVISIONAL_PREFIX, &key.0.to_be_bytes())
}

impl Peer {
    /// Writes the row of `revert`, or deletes it if no parent is missing.
    pub(super) fn save_provisional_revert(
        &mut self,
        rollback: &Rollback,
        revert: &PlannedRevert,
        created_at_ms: u64,
    ) {
        let row = revert.missing_parent.map(|missing_parent| {
            encode(&ProvisionalRevert {
                rollback: (rollback.id, rollback.created_at_ms),
                created_at_ms,
                winner: Edit::clone(&revert.winner),
                restored: revert.restored.as_deref().cloned(),
                missing_parent,
            })
        });
        self.write_metadata(Table::Review, &make_row_key(revert.winner.key()), row);
        self.schedule_provisional_retry(SLOW_LOOKUP_INTERVAL);
    }

    pub(super) fn schedule_provisional_retry(&mut self, delay: Duration) {
        self.advance_timer(Timer::Moderation(ModerationTimer::RollbackRetry), delay);
    }

    /// Asks the network for the missing parent of the next row, or deletes an obsolete row.
    pub(super) fn retry_provisional_revert(&mut self) {
        let delay = self.process_next_row().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read a provisional revert");
            Some(SLOW_LOOKUP_INTERVAL)
        });
        if let Some(delay) = delay {
            self.schedule_provisional_retry(delay);
        }
    }

    /// Returns the time until the next row, or `None` if there are no rows.
    fn process_next_row(&mut self) -> Result<Option<Duration>, StoreError> {
        let cursor = std::mem::take(&mut self.moderation.rollbacks.retry_cursor);
        let first_key = make_key(PROVISIONAL_PREFIX, &cursor);
        let row = (self.reader.list_metadata(Table::Review, &first_key, 1)?).pop();
        let Some((key, value)) = row.filter(|(key, _)| key[0] == PROVISIONAL_PREFIX) else {
            return Ok((!cursor.is_empty()).then_some(SLOW_LOOKUP_INTERVAL));
        };
        self.moderation.rollbacks.retry_cursor = [&key[1..], &[0]].concat();
        let Some((rollback, created_at_ms, revert)) = self.parse_row(&value) else {
            self.write_metadata(Table::Review, &key, None);
            return Ok(Some(DELETION_INTERVAL));
        };
        let reverted_id = revert.winner.id();
        let is_revert = |edit: &VerifiedEdit| {
            edit.is_fix() && edit.author() == self.peer_id() && edit.parent() == Some(reverted_id)
        };
        match (
            self.reader.get_winner(revert.winner.key())?,
            revert.missing_parent,
        ) {
            (Some(winner), Some(parent_id)) if is_revert(&winner) => {
                let retry = Retry {
                    rollback,
                    created_at_ms,
                    revert,
                    published_id: winner.id(),
                };
                self.fetch_version(parent_id, |peer, parent| peer.correct_revert(retry, parent));
            }
            // The row precedes the revert.
            (Some(winner), _) if winner.id() == reverted_id => {}
            _ => {
                self.write_metadata(Table::Review, &key, None);
                return Ok(Some(DELETION_INTERVAL));
            }
        }
        let is_recent = self.unix_ms.saturating_sub(created_at_ms) < FREQUENT_LOOKUP_AGE_MS;
        Ok(Some(if is_recent {
            LOOKUP_INTERVAL
        } else {
            SLOW_LOOKUP_INTERVAL
        }))
    }

    /// Returns the rollback, the creation time and the revert of a row, unless its rollback ended.
    fn parse_row(&self, value: &[u8]) -> Option<(Rollback, u64, PlannedRevert)> {
        let row: ProvisionalRevert = decode(value).ok()?;
        let rollback = self.find_rollback(row.rollback)?.clone();
        let restore_edit = |edit: Edit| edit.restore_from_storage(&self.community);
        let revert = PlannedRevert {
            winner: restore_edit(row.winner).ok()?,
            restored: row.restored.map(restore_edit).transpose().ok()?,
            missing_parent: Some(row.missing_parent),
        };
        Some((rollback, row.created_at_ms, revert))
    }

    fn find_rollback(&self, (id, created_at_ms): (u64, u64)) -> Option<&Rollback> {
        let rollback = self.moderation.rollbacks.rollbacks.get(&id);
        rollback.filter(|rollback| rollback.created_at_ms == created_at_ms)
    }

    fn correct_revert(&mut self, retry: Retry, parent: Option<VerifiedEdit>) {
        let rollback = &retry.rollback;
        // During the lookup, the rollback can end, and another revert can take over the row.
        let winner = self.reader.get_winner(retry.revert.winner.key());
        if parent.is_none()
            || self
                .find_rollback((rollback.id, rollback.created_at_ms))
                .is_none()
            || winner.ok().flatten().map(|edit| edit.id()) != Some(retry.published_id)
        {
            return;
        }
        let mut revert = retry.revert.clone();
        (self.make_planner(rollback.clone())).add_fetched_parent(&mut revert, parent);
        // After a failed publication, the row keeps its `missing_parent`.
        if revert.restored == retry.revert.restored
            || (self.publish_revert(&revert, retry.published_id, &rollback.reason)).is_ok()
        {
            self.save_provisional_revert(rollback, &revert, retry.created_at_ms);
        }
    }
}
