//! Corrects reverts that were published while the version to restore was unreachable.
//!
//! A rollback cannot wait for a missing parent, because a vandal can cite one that does not exist.
//! So it restores an older version or deletes the description, and this file keeps asking. Each
//! such revert has a row on disk, which lasts as long as its rollback. Two loops read the rows:
//! one repeats the lookup in neighbors' histories for many at once, and one follows a single missing
//! parent at a time, which also reaches distant archive peers.

use std::sync::Arc;
use std::time::Duration;

use bifrost_record::{Edit, EditId, VerifiedEdit, VideoKey, decode, encode};
use serde::{Deserialize, Serialize};

use super::rollback_lookup::{MAX_LOOKUP_LENGTH, MAX_SOURCE_COUNT};
use super::rollback_plan::{PlannedRevert, Planner};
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

/// The time before the first pass of lookups in histories. It doubles after each pass.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(600);

/// Each cursor is the lowest key of the next row, without its prefix.
#[derive(Default)]
pub(super) struct RetryState {
    parent_cursor: Vec<u8>,
    history_cursor: Vec<u8>,
    pass_interval: Duration,
    is_history_lookup_running: bool,
}

/// A revert whose `missing_parent` may have better text.
#[derive(Serialize, Deserialize)]
struct ProvisionalRevert {
    /// The result of [`Rollback::get_identity`].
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
    published: VerifiedEdit,
}

enum RowState {
    Published(Box<Retry>),
    /// The row precedes the revert, or the winner is unreadable.
    Unpublished,
    Obsolete,
}

impl Retry {
    /// Returns the revert with what its row does not hold, and with any better version that this
    /// peer has stored since.
    fn replan_revert(&self, planner: &Planner) -> PlannedRevert {
        let mut revert = self.revert.clone();
        if let Ok(plan) = planner.plan_revert(revert.winner.clone()) {
            revert.uses_timestamps = plan.uses_timestamps;
            if let Some(edit) = plan.restored {
                planner.add_candidate(&mut revert, edit);
            }
        }
        revert
    }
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
                rollback: rollback.get_identity(),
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

    /// Starts a pass of lookups in neighbors' histories soon.
    pub(super) fn restart_history_retries(&mut self) {
        self.moderation.rollbacks.retries.pass_interval = MIN_PASS_INTERVAL;
        self.advance_timer(
            Timer::Moderation(ModerationTimer::RollbackHistory),
            MIN_PASS_INTERVAL,
        );
    }

    /// Asks neighbors again for the next rows of one rollback.
    pub(super) fn retry_history_lookup(&mut self) {
        if self.moderation.rollbacks.retries.is_history_lookup_running {
            return;
        }
        let timer = Timer::Moderation(ModerationTimer::RollbackHistory);
        let mut cursor = std::mem::take(&mut self.moderation.rollbacks.retries.history_cursor);
        let (mut retries, mut row_count) = (Vec::<Retry>::new(), 0);
        while row_count < MAX_LOOKUP_LENGTH
            && let Ok(Some((next_cursor, state))) = self.read_next_row(&cursor)
        {
            if let RowState::Published(retry) = state {
                if retries
                    .first()
                    .is_some_and(|first| first.rollback.id != retry.rollback.id)
                {
                    break;
                }
                retries.push(*retry);
            }
            (cursor, row_count) = (next_cursor, row_count + 1);
        }
        let is_isolated = self.list_version_sources().is_empty();
        let state = &mut self.moderation.rollbacks.retries;
        if row_count == 0 || is_isolated {
            if !is_isolated {
                state.pass_interval = (state.pass_interval * 2).min(MAX_PASS_INTERVAL);
            }
            let delay = state.pass_interval;
            if !cursor.is_empty() {
                self.advance_timer(timer, delay);
            }
            return;
        }
        (state.history_cursor, state.is_history_lookup_running) = (cursor, true);
        let finish = move |peer: &mut Self| {
            peer.moderation.rollbacks.retries.is_history_lookup_running = false;
            peer.advance_timer(timer, DELETION_INTERVAL);
        };
        let planner = retries
            .first()
            .map(|retry| self.make_planner(retry.rollback.clone()));
        let Some(Ok(planner)) = planner else {
            return finish(self);
        };
        self.run_job(
            move || {
                let reverts = retries.iter().map(|retry| retry.replan_revert(&planner));
                (reverts.collect(), retries, planner)
            },
            move |peer, (reverts, retries, planner): (_, _, Arc<Planner>)| {
                peer.complete_reverts(planner, reverts, MAX_SOURCE_COUNT, move |peer, reverts| {
                    peer.correct_reverts(retries.into_iter().zip(reverts).collect());
                    finish(peer);
                })
            },
        );
    }

    /// Returns the time until the next row, or `None` if there are no rows.
    fn process_next_row(&mut self) -> Result<Option<Duration>, StoreError> {
        let cursor = std::mem::take(&mut self.moderation.rollbacks.retries.parent_cursor);
        let Some((next_cursor, state)) = self.read_next_row(&cursor)? else {
            return Ok((!cursor.is_empty()).then_some(SLOW_LOOKUP_INTERVAL));
        };
        self.moderation.rollbacks.retries.parent_cursor = next_cursor;
        let RowState::Published(retry) = state else {
            return Ok(Some(DELETION_INTERVAL));
        };
        let is_recent = self.unix_ms.saturating_sub(retry.created_at_ms) < FREQUENT_LOOKUP_AGE_MS;
        let planner = self.make_planner(retry.rollback.clone())?;
        if let Some(parent_id) = retry.revert.missing_parent {
            self.fetch_version(parent_id, |peer, parent| {
                let Some(parent) = parent else { return };
                let add_parent = move || {
                    let mut revert = retry.replan_revert(&planner);
                    planner.add_fetched_parent(&mut revert, parent);
                    vec![(*retry, revert)]
                };
                peer.run_job(add_parent, Self::correct_reverts);
            });
        }
        Ok(Some(if is_recent {
            LOOKUP_INTERVAL
        } else {
            SLOW_LOOKUP_INTERVAL
        }))
    }

    /// Returns the cursor after the first row from `cursor`, and that row's state. Deletes the row
    /// if it is obsolete.
    fn read_next_row(&mut self, cursor: &[u8]) -> Result<Option<(Vec<u8>, RowState)>, StoreError> {
        let first_key = make_key(PROVISIONAL_PREFIX, cursor);
        let row = (self.reader.list_metadata(Table::Review, &first_key, 1)?).pop();
        let Some((key, value)) = row.filter(|(key, _)| key[0] == PROVISIONAL_PREFIX) else {
            return Ok(None);
        };
        let state = self.parse_row(&value).unwrap_or(RowState::Obsolete);
        if matches!(state, RowState::Obsolete) {
            self.write_metadata(Table::Review, &key, None);
        }
        Ok(Some(([&key[1..], &[0]].concat(), state)))
    }

    /// Returns `None` if the row is unreadable, or its rollback has ended.
    fn parse_row(&self, value: &[u8]) -> Option<RowState> {
        let row: ProvisionalRevert = decode(value).ok()?;
        let rollback = self.find_rollback(row.rollback)?.clone();
        let restore_edit = |edit: Edit| edit.restore_from_storage(&self.community);
        let revert = PlannedRevert {
            winner: restore_edit(row.winner).ok()?,
            restored: row.restored.map(restore_edit).transpose().ok()?,
            missing_parent: Some(row.missing_parent),
            uses_timestamps: false,
        };
        let reverted_id = revert.winner.id();
        let is_revert = |edit: &VerifiedEdit| {
            edit.is_fix() && edit.author() == self.peer_id() && edit.parent() == Some(reverted_id)
        };
        Some(match self.reader.get_winner(revert.winner.key()) {
            Ok(Some(published)) if is_revert(&published) => RowState::Published(Box::new(Retry {
                rollback,
                created_at_ms: row.created_at_ms,
                revert,
                published,
            })),
            Ok(winner) if winner.as_ref().map(VerifiedEdit::id) != Some(reverted_id) => {
                RowState::Obsolete
            }
            _ => RowState::Unpublished,
        })
    }

    /// Publishes the plans that restore a better version than their rows, which are of one rollback.
    fn correct_reverts(&mut self, plans: Vec<(Retry, PlannedRevert)>) {
        let (mut rollback, mut corrections) = (None, Vec::new());
        for (retry, revert) in plans {
            // During the lookup, the rollback can end, and another revert can take over the row.
            if self.find_rollback(retry.rollback.get_identity()).is_none()
                || !self.is_winner(&retry.published).unwrap_or(false)
            {
                continue;
            }
            if revert.restored != retry.revert.restored {
                // A published correction makes its row obsolete. After a failure, the row remains.
                rollback = Some(retry.rollback);
                corrections.push((retry.published, revert));
            } else if revert.missing_parent != retry.revert.missing_parent {
                self.save_provisional_revert(&retry.rollback, &revert, retry.created_at_ms);
            }
        }
        if let Some(rollback) = rollback {
            self.publish_reverts(rollback, corrections, |_, _| {});
        }
    }
}
