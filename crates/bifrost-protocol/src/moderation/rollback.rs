//! Bulk rollback: reverting, as new versions, the winners of a key, an invite or the allowance.
//!
//! A rollback is a durable cursor in the stream of this peer's winners. It goes back to the given
//! time and also follows the stream, so it survives restarts and covers late arrivals.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{
    BlockTarget, Body, EditId, EditKind, MAX_SUMMARY_BYTES, VerifiedEdit, decode, encode,
};
use serde::{Deserialize, Serialize};

use super::decision::check_reason;
use super::rollback_plan::{Cursor, PlanPage, PlannedRevert, Planner};
use super::{LogAction, LogEntry, ModerationTimer, ROLLBACK_PREFIX, RollbackPreview, make_key};
use crate::Peer;
use crate::authority::{CommandError, visit_metadata};
use crate::peer::Timer;
use crate::store::{StoreError, Table};

/// Limit on the rollbacks that follow the stream. A new one replaces the oldest complete one.
const MAX_ROLLBACK_COUNT: usize = 64;
/// Limit on the targets of one rollback.
const MAX_TARGET_COUNT: usize = 1000;
/// The time for which a rollback reverts late arrivals.
const ROLLBACK_LIFETIME_MS: u64 = 30 * 86_400_000;
/// The delay from a new winner to its examination, which batches the reads.
const SCAN_DELAY: Duration = Duration::from_millis(200);
/// Reverts are fixes, which go before all edits, so they are paced: 200 a second.
const REVERT_INTERVAL: Duration = Duration::from_millis(5);
/// The pause after a failed read, or while the store is busy.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Limit on the versions of one video that are fetched from the network.
const MAX_FETCH_COUNT: usize = 64;

/// What a moderator asks to roll back.
#[derive(Clone, Debug)]
pub struct RollbackRequest {
    /// [`BlockTarget::GuestAllowance`] covers the edits that the allowance admitted.
    pub targets: Vec<BlockTarget>,
    /// Covers the winners that this peer stored at or after this Unix time.
    pub since_ms: u64,
    pub reason: String,
    /// Whether to block the targets first.
    pub is_blocking: bool,
}

/// A rollback and its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    pub id: u64,
    pub targets: Vec<BlockTarget>,
    pub since_ms: u64,
    pub reason: String,
    pub created_at_ms: u64,
    pub reverted_count: u64,
    pub(super) cursor: Cursor,
}

#[derive(Default)]
pub(super) struct RollbackState {
    pub rollbacks: BTreeMap<u64, Rollback>,
    /// The lowest key of the next provisional revert to retry, without its prefix.
    pub retry_cursor: Vec<u8>,
    /// The page that is being reverted.
    current_page: Option<(u64, PlanPage)>,
    /// Whether a job, a fetch or a paced timer will continue the work.
    is_working: bool,
}

impl Rollback {
    /// Returns whether all winners from before the start have been examined.
    pub fn is_complete(&self) -> bool {
        self.cursor.backlog.1 <= self.cursor.backlog.0
    }
}

impl Peer {
    /// Gives `finish` what [`Self::start_rollback`] would revert now, with details of the first
    /// `limit` descriptions. `finish` may run within this call.
    pub fn preview_rollback(
        &mut self,
        request: &RollbackRequest,
        limit: usize,
        finish: impl FnOnce(Result<RollbackPreview, CommandError>) + Send + 'static,
    ) {
        match self.make_rollback(request) {
            Ok(rollback) => {
                let planner = self.make_planner(rollback);
                self.run_job(
                    move || planner.compute_preview(limit),
                    |_, preview| finish(preview.map_err(Into::into)),
                );
            }
            Err(error) => finish(Err(error)),
        }
    }

    /// Starts a rollback. Confirm it with [`Self::run_when_durable`]; [`Self::list_rollbacks`] has
    /// its progress.
    pub fn start_rollback(&mut self, request: &RollbackRequest) -> Result<Rollback, CommandError> {
        let rollback = self.make_rollback(request)?;
        let rollbacks = &self.moderation.rollbacks.rollbacks;
        if rollbacks.len() >= MAX_ROLLBACK_COUNT {
            let oldest = rollbacks.values().find(|rollback| rollback.is_complete());
            let error = || {
                CommandError::Conflict(format!("{MAX_ROLLBACK_COUNT} rollbacks are still running"))
            };
            self.cancel_rollback(oldest.ok_or_else(error)?.id)?;
        }
        let RollbackRequest {
            targets,
            since_ms,
            reason,
            is_blocking,
        } = request.clone();
        for target in targets.iter().filter(|_| is_blocking) {
            self.block_target(*target, &reason)?;
        }
        self.append_to_moderation_log(&LogEntry {
            moderator: self.peer_id(),
            timestamp_ms: self.unix_ms,
            action: LogAction::Rollback {
                targets,
                since_ms,
                reason,
            },
        })?;
        self.moderation
            .rollbacks
            .rollbacks
            .insert(rollback.id, rollback.clone());
        self.save_rollback(rollback.id);
        self.schedule_rollbacks();
        Ok(rollback)
    }

    /// Stops a rollback. Its reverts and blocks stay.
    pub fn cancel_rollback(&mut self, id: u64) -> Result<(), CommandError> {
        let rollback = self.moderation.rollbacks.rollbacks.remove(&id);
        rollback.ok_or_else(|| CommandError::NotFound(format!("there is no rollback {id}")))?;
        self.save_rollback(id);
        Ok(())
    }

    /// Lists the rollbacks that still revert late arrivals, oldest first.
    pub fn list_rollbacks(&self) -> Vec<Rollback> {
        self.moderation
            .rollbacks
            .rollbacks
            .values()
            .cloned()
            .collect()
    }

    fn make_rollback(&self, request: &RollbackRequest) -> Result<Rollback, CommandError> {
        self.check_moderator()?;
        check_reason(&request.reason)?;
        let target_count = request.targets.len();
        if !(1..=MAX_TARGET_COUNT).contains(&target_count) {
            return Err(CommandError::InvalidArgument(format!(
                "a rollback has {target_count} targets; expected 1 to {MAX_TARGET_COUNT}"
            )));
        }
        if request
            .targets
            .iter()
            .any(|target| matches!(target, BlockTarget::Key(key) if self.roles.is_moderator(key)))
        {
            return Err(CommandError::Conflict(
                "a moderator's edits cannot be rolled back; the owner must first change its role"
                    .into(),
            ));
        }
        let last_position = self.reader.get_last_position();
        let last_id = self.moderation.rollbacks.rollbacks.keys().next_back();
        Ok(Rollback {
            id: last_id.map_or(1, |id| id + 1),
            targets: request.targets.clone(),
            since_ms: request.since_ms,
            reason: request.reason.clone(),
            created_at_ms: self.unix_ms,
            reverted_count: 0,
            cursor: Cursor {
                backlog: (self.reader.find_position(request.since_ms)?, last_position),
                late_position: last_position,
            },
        })
    }

    pub(super) fn make_planner(&self, rollback: Rollback) -> Planner {
        Planner {
            reader: self.reader.clone(),
            roles: self.roles.clone(),
            rollback,
        }
    }

    pub(super) fn load_rollbacks(&mut self) -> Result<(), StoreError> {
        visit_metadata(
            &*self.reader,
            Table::Review,
            &[ROLLBACK_PREFIX],
            |(_, value)| {
                let rollback = decode::<Rollback>(&value).ok();
                self.moderation
                    .rollbacks
                    .rollbacks
                    .extend(rollback.map(|rollback| (rollback.id, rollback)));
            },
        )
    }

    fn save_rollback(&mut self, id: u64) {
        let value = self.moderation.rollbacks.rollbacks.get(&id).map(encode);
        self.write_metadata(
            Table::Review,
            &make_key(ROLLBACK_PREFIX, &id.to_be_bytes()),
            value,
        );
    }

    pub(super) fn schedule_rollbacks(&mut self) {
        let state = &self.moderation.rollbacks;
        if !state.rollbacks.is_empty() && !state.is_working {
            self.continue_rollbacks_after(SCAN_DELAY);
        }
    }

    fn continue_rollbacks_after(&mut self, delay: Duration) {
        self.moderation.rollbacks.is_working = true;
        self.set_timer(Timer::Moderation(ModerationTimer::Rollback), delay);
    }

    /// Takes one step: a revert of the current page, or else the planning of the next page.
    pub(super) fn advance_rollbacks(&mut self) {
        match self.check_moderator() {
            Ok(()) => {}
            Err(CommandError::StoreBusy) => return self.continue_rollbacks_after(RETRY_DELAY),
            Err(_) => return self.moderation.rollbacks.is_working = false,
        }
        let state = &mut self.moderation.rollbacks;
        if let Some((id, mut page)) = state.current_page.take()
            && let Some(rollback) = state.rollbacks.get_mut(&id)
        {
            if let Some(revert) = page.reverts.pop() {
                state.current_page = Some((id, page));
                return self.resolve_revert(id, revert, 0);
            }
            // Repeating a stretch without reverts after a crash is cheaper than a write per page.
            let is_worth_saving = page.cursor.backlog != rollback.cursor.backlog
                || page.cursor.late_position / 4096 != rollback.cursor.late_position / 4096;
            rollback.cursor = page.cursor;
            if is_worth_saving {
                self.save_rollback(id);
            }
        }
        self.plan_next_rollback_page();
    }

    fn plan_next_rollback_page(&mut self) {
        let is_expired = |rollback: &Rollback| {
            rollback.is_complete()
                && self.unix_ms.saturating_sub(rollback.created_at_ms) > ROLLBACK_LIFETIME_MS
        };
        if let Some(id) = self
            .moderation
            .rollbacks
            .rollbacks
            .values()
            .find(|rollback| is_expired(rollback))
            .map(|rollback| rollback.id)
        {
            self.moderation.rollbacks.rollbacks.remove(&id);
            self.save_rollback(id);
        }
        let last_position = self.reader.get_last_position();
        let state = &mut self.moderation.rollbacks;
        let Some(rollback) = state
            .rollbacks
            .values()
            .rev()
            .find(|rollback| {
                !rollback.is_complete() || rollback.cursor.late_position < last_position
            })
            .cloned()
        else {
            return state.is_working = false;
        };
        let id = rollback.id;
        let planner = self.make_planner(rollback);
        self.run_job(
            move || planner.plan_page(),
            move |peer, page| match page {
                Ok(page) => {
                    peer.moderation.rollbacks.current_page = Some((id, page));
                    peer.advance_rollbacks();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot read the winners to roll back");
                    peer.continue_rollbacks_after(RETRY_DELAY);
                }
            },
        );
    }

    /// Fetches the versions that this peer skipped while it was offline, then publishes `revert`.
    fn resolve_revert(&mut self, id: u64, mut revert: PlannedRevert, fetch_count: usize) {
        let Some(rollback) = self.moderation.rollbacks.rollbacks.get(&id).cloned() else {
            return self.continue_rollbacks_after(REVERT_INTERVAL);
        };
        if let Some(parent_id) = revert
            .missing_parent
            .filter(|_| fetch_count < MAX_FETCH_COUNT)
        {
            return self.fetch_version(parent_id, move |peer, parent| {
                if parent.is_none() {
                    return peer.resolve_revert(id, revert, MAX_FETCH_COUNT);
                }
                peer.make_planner(rollback)
                    .add_fetched_parent(&mut revert, parent);
                peer.resolve_revert(id, revert, fetch_count + 1);
            });
        }
        let winner = self.reader.get_winner(revert.winner.key());
        let is_replaced =
            winner.is_ok_and(|winner| winner.map(|edit| edit.id()) != Some(revert.winner.id()));
        if revert.missing_parent.is_none() || is_replaced {
            return self.finish_revert(&rollback, &revert);
        }
        // The revert leaves this peer before it is durable, so its row must be durable first.
        self.save_provisional_revert(&rollback, &revert, self.unix_ms);
        self.run_when_durable(move |peer| peer.finish_revert(&rollback, &revert));
    }

    fn finish_revert(&mut self, rollback: &Rollback, revert: &PlannedRevert) {
        let id = rollback.id;
        match self.publish_revert(revert, revert.winner.id(), &rollback.reason) {
            Ok(None) => {}
            Ok(Some(_)) => {
                self.moderation
                    .rollbacks
                    .rollbacks
                    .entry(id)
                    .and_modify(|rollback| rollback.reverted_count += 1);
                self.save_rollback(id);
            }
            Err(CommandError::Record(error)) => {
                tracing::warn!(video = %revert.winner.video(), %error, "cannot revert")
            }
            Err(_) => {
                self.moderation.rollbacks.current_page = None;
                return self.continue_rollbacks_after(RETRY_DELAY);
            }
        }
        self.continue_rollbacks_after(REVERT_INTERVAL);
    }

    /// Publishes a fix, which outranks any counter and every edit of the vandal that is still in
    /// transit. Returns its id, or `None` if the winner is no longer `expected_winner_id`; the
    /// stream then has the new one.
    pub(super) fn publish_revert(
        &mut self,
        revert: &PlannedRevert,
        expected_winner_id: EditId,
        reason: &str,
    ) -> Result<Option<EditId>, CommandError> {
        self.check_moderator()?;
        let winner = self.reader.get_winner(revert.winner.key())?;
        let Some(winner) = &winner.filter(|edit| edit.id() == expected_winner_id) else {
            return Ok(None);
        };
        let mut body = revert.restored.as_ref().map_or(
            Body {
                deleted: true,
                ..Body::default()
            },
            |edit| edit.body.clone(),
        );
        body.summary = if reason.is_empty() {
            "Rollback".to_owned()
        } else {
            format!("Rollback: {reason}")
        };
        body.normalize();
        body.summary
            .truncate(body.summary.floor_char_boundary(MAX_SUMMARY_BYTES));
        let protected = revert
            .restored
            .as_ref()
            .is_some_and(VerifiedEdit::is_protected)
            && revert.winner.is_fix();
        let kind = EditKind::Fix {
            term: self.roles.get_term(),
            protected,
        };
        let fix = self.identity.sign_edit(
            &self.community,
            winner.video(),
            Some(winner),
            kind,
            body,
            self.unix_ms,
        )?;
        self.submit_signed_edit(&fix);
        self.metrics.add("winners", "rolled_back", 1);
        Ok(Some(fix.id()))
    }
}
