//! Bulk rollback: reverting, as new versions, the winners of a key, an invite or the allowance.
//!
//! A rollback is a durable cursor in the stream of this peer's winners. It goes back to the given
//! time and also follows the stream, so it survives restarts and covers late arrivals.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bifrost_record::{Target, decode, encode};
use serde::{Deserialize, Serialize};

use super::absence::Absence;
use super::decision::check_reason;
use super::rollback_history::VersionFilter;
use super::rollback_lookup::{MAX_BLOCKING_UNTRUSTED_COUNT, MAX_LOOKUP_LENGTH};
use super::rollback_plan::{Candidate, Cursor, PlannedRevert, Planner};
use super::rollback_publish::PushBudget;
use super::rollback_retry::RetryState;
use super::{LogAction, LogEntry, ModerationTimer, ROLLBACK_PREFIX, RollbackPreview, make_key};
use crate::Peer;
use crate::authority::{CommandError, visit_metadata};
use crate::peer::Timer;
use crate::store::{StoreError, Table};

/// Limit on the rollbacks that follow the stream. A new one replaces the oldest complete one.
const MAX_ROLLBACK_COUNT: usize = 64;
/// Limit on the targets of one rollback.
pub(super) const MAX_TARGET_COUNT: usize = 1000;
/// The time for which a rollback reverts late arrivals.
const ROLLBACK_LIFETIME_MS: u64 = 30 * 86_400_000;
/// The delay from a new winner to its examination, which batches the reads.
const SCAN_DELAY: Duration = Duration::from_millis(200);
/// The pause after a failed read.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Limit on the batches of reverts in progress. Each takes at least a round trip.
const MAX_BATCH_COUNT: usize = 6;

/// What a moderator asks to roll back.
#[derive(Clone, Debug)]
pub struct RollbackRequest {
    /// [`Target::GuestAllowance`] covers the edits that the allowance admitted.
    pub targets: Vec<Target>,
    /// Covers the winners that were published at or after this Unix time.
    pub since_ms: u64,
    pub reason: String,
    /// Whether to block the targets first.
    pub is_blocking: bool,
    /// Whether the authors' timestamps may decide where this peer cannot confirm them.
    pub trusts_timestamps: bool,
}

/// A rollback and its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    pub id: u64,
    pub targets: Vec<Target>,
    pub since_ms: u64,
    pub reason: String,
    pub created_at_ms: u64,
    pub reverted_count: u64,
    pub(super) cursor: Cursor,
}

#[derive(Default)]
pub(super) struct RollbackState {
    pub rollbacks: BTreeMap<u64, Rollback>,
    pub retries: RetryState,
    pub push_budget: PushBudget,
    current_page: Option<Page>,
    /// Whether a job is listing the candidates of the next page.
    is_scanning: bool,
}

/// The part of a rollback that is being reverted.
struct Page {
    planner: Arc<Planner>,
    /// Those that no batch has taken.
    candidates: Vec<Candidate>,
    /// The rollback's cursor once this page is finished.
    cursor: Cursor,
    batch_count: usize,
}

impl Rollback {
    /// Returns whether all winners from before the start have been examined.
    pub fn is_complete(&self) -> bool {
        self.cursor.backlog.1 <= self.cursor.backlog.0
    }

    /// Returns the id and the creation time. An id alone can be used again.
    pub(super) fn get_identity(&self) -> (u64, u64) {
        (self.id, self.created_at_ms)
    }
}

fn report_unconfirmed_timestamps(count: usize, absence: Absence, unix_ms: u64) -> CommandError {
    let (cause, safe_period) = match absence.start_ms {
        0 => ("had not yet downloaded the catalog", "all".to_owned()),
        start_ms => {
            let minutes = unix_ms.saturating_sub(start_ms) / 60_000 + 2;
            ("was offline or behind", format!("{minutes}m"))
        }
    };
    CommandError::Conflict(format!(
        "this peer {cause} when the period began, so for {count} of the descriptions only the \
         targets' own timestamps tell which versions are older, and those can be false; pass \
         --trust-timestamps (API: trust_timestamps) to keep the versions that are dated earlier, \
         or --since {safe_period} to revert them too"
    ))
}

impl Peer {
    /// Gives `finish` what [`Self::start_rollback`] would revert now, with details of the newest
    /// `limit` descriptions. It fails if that depends on timestamps which `request` does not trust.
    /// `finish` may run within this call.
    pub fn preview_rollback(
        &mut self,
        request: &RollbackRequest,
        limit: usize,
        finish: impl FnOnce(Result<RollbackPreview, CommandError>) + Send + 'static,
    ) {
        let rollback = self.make_rollback(request);
        let planner = match rollback.and_then(|rollback| Ok(self.make_planner(rollback)?)) {
            Ok(planner) => planner,
            Err(error) => return finish(Err(error)),
        };
        let absence = planner.absence.filter(|_| !request.trusts_timestamps);
        self.run_job(
            move || planner.compute_preview(limit),
            move |peer, preview| {
                finish(match (preview, absence) {
                    (Ok(preview), Some(absence)) if preview.unconfirmed_count > 0 => {
                        Err(report_unconfirmed_timestamps(
                            preview.unconfirmed_count,
                            absence,
                            peer.unix_ms,
                        ))
                    }
                    (preview, _) => preview.map_err(Into::into),
                })
            },
        );
    }

    /// Gives `finish` the error of [`Self::preview_rollback`], and reads the winners only if there
    /// can be one. [`Self::start_rollback`] itself trusts timestamps, so call this first.
    pub fn check_rollback(
        &mut self,
        request: &RollbackRequest,
        finish: impl FnOnce(Result<(), CommandError>) + Send + 'static,
    ) {
        match self.find_absence(request.since_ms) {
            Ok(Some(_)) if !request.trusts_timestamps => {
                self.preview_rollback(request, 0, |preview| finish(preview.map(drop)))
            }
            result => finish(result.map(drop).map_err(Into::into)),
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
            ..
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
            .any(|target| matches!(target, Target::Key(key) if self.roles.is_moderator(key)))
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

    pub(super) fn make_planner(&self, rollback: Rollback) -> Result<Arc<Planner>, StoreError> {
        Ok(Arc::new(Planner {
            reader: self.reader.clone(),
            community: self.community,
            filter: VersionFilter {
                roles: self.roles.clone(),
                targets: rollback.targets.iter().copied().collect(),
                since_ms: rollback.since_ms,
            },
            absence: self.find_absence(rollback.since_ms)?,
            rollback,
        }))
    }

    /// Returns the rollback with this [`Rollback::get_identity`], unless it has ended.
    pub(super) fn find_rollback(&self, identity: (u64, u64)) -> Option<&Rollback> {
        let rollback = self.moderation.rollbacks.rollbacks.get(&identity.0);
        rollback.filter(|rollback| rollback.get_identity() == identity)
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

    /// Applies `change` to a rollback that has not ended, and saves it if `change` returns true.
    fn update_rollback(
        &mut self,
        identity: (u64, u64),
        change: impl FnOnce(&mut Rollback) -> bool,
    ) {
        let rollback = self.moderation.rollbacks.rollbacks.get_mut(&identity.0);
        if rollback
            .filter(|rollback| rollback.get_identity() == identity)
            .is_some_and(change)
        {
            self.save_rollback(identity.0);
        }
    }

    pub(super) fn schedule_rollbacks(&mut self) {
        let timer = Timer::Moderation(ModerationTimer::Rollback);
        if !self.moderation.rollbacks.rollbacks.is_empty() && !self.is_timer_set(timer) {
            self.set_timer(timer, SCAN_DELAY);
        }
    }

    fn retry_rollbacks(&mut self, error: &CommandError) {
        let delay = match error {
            CommandError::StoreBusy => SCAN_DELAY,
            CommandError::NotModerator | CommandError::Syncing => return,
            _ => {
                tracing::warn!(%error, "a step of a rollback failed, and will be repeated");
                RETRY_DELAY
            }
        };
        self.set_timer(Timer::Moderation(ModerationTimer::Rollback), delay);
    }

    /// Starts batches of the current page, or once it is finished the scan for the next.
    pub(super) fn advance_rollbacks(&mut self) {
        if let Err(error) = self.check_moderator() {
            return self.retry_rollbacks(&error);
        }
        let Some(mut page) = self.moderation.rollbacks.current_page.take() else {
            return self.scan_next_page();
        };
        let identity = page.planner.rollback.get_identity();
        if self.find_rollback(identity).is_none() {
            page.candidates.clear();
        }
        while page.batch_count < MAX_BATCH_COUNT && !page.candidates.is_empty() {
            let first_index = page.candidates.len().saturating_sub(MAX_LOOKUP_LENGTH);
            page.batch_count += 1;
            self.start_revert_batch(&page.planner, page.candidates.split_off(first_index));
        }
        if page.batch_count > 0 {
            return self.moderation.rollbacks.current_page = Some(page);
        }
        let is_backlog_page = !page.planner.rollback.is_complete();
        self.update_rollback(identity, |rollback| {
            let previous = std::mem::replace(&mut rollback.cursor, page.cursor);
            // Repeating a stretch without reverts after a crash is cheaper than a write per page.
            is_backlog_page || previous.late_position / 4096 != page.cursor.late_position / 4096
        });
        self.scan_next_page();
    }

    fn scan_next_page(&mut self) {
        if self.moderation.rollbacks.is_scanning {
            return;
        }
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
        // The rollback that is furthest behind goes first, so a stream of edits starves none.
        let rollbacks = self.moderation.rollbacks.rollbacks.values().rev();
        let Some(rollback) = rollbacks
            .filter(|rollback| {
                !rollback.is_complete() || rollback.cursor.late_position < last_position
            })
            .min_by_key(|rollback| (rollback.is_complete(), rollback.cursor.late_position))
        else {
            return;
        };
        let planner = match self.make_planner(rollback.clone()) {
            Ok(planner) => planner,
            Err(error) => return self.retry_rollbacks(&error.into()),
        };
        self.moderation.rollbacks.is_scanning = true;
        self.run_job(
            move || (planner.list_candidates(), planner),
            |peer, (result, planner)| {
                peer.moderation.rollbacks.is_scanning = false;
                match result {
                    Ok((candidates, cursor)) => {
                        peer.moderation.rollbacks.current_page = Some(Page {
                            planner,
                            candidates,
                            cursor,
                            batch_count: 0,
                        });
                        peer.advance_rollbacks();
                    }
                    Err(error) => peer.retry_rollbacks(&error.into()),
                }
            },
        );
    }

    /// Plans the reverts of `candidates`, completes them from neighbors, and publishes them.
    fn start_revert_batch(&mut self, planner: &Arc<Planner>, candidates: Vec<Candidate>) {
        let planner = planner.clone();
        self.run_job(
            move || (planner.plan_reverts(&candidates), planner, candidates),
            |peer, (reverts, planner, candidates)| match reverts {
                Ok(reverts) if !reverts.is_empty() => {
                    let rollback = planner.rollback.clone();
                    peer.complete_reverts(
                        planner,
                        reverts,
                        MAX_BLOCKING_UNTRUSTED_COUNT,
                        |peer, reverts| peer.publish_revert_batch(rollback, reverts, candidates),
                    );
                }
                Ok(_) => peer.finish_revert_batch(candidates, Ok(0)),
                Err(error) => peer.finish_revert_batch(candidates, Err(error.into())),
            },
        );
    }

    fn publish_revert_batch(
        &mut self,
        rollback: Rollback,
        reverts: Vec<PlannedRevert>,
        candidates: Vec<Candidate>,
    ) {
        for revert in &reverts {
            if revert.missing_parent.is_some() && self.is_winner(&revert.winner).unwrap_or(true) {
                self.save_provisional_revert(&rollback, revert, self.unix_ms);
                self.restart_history_retries();
            }
        }
        let pairs = reverts
            .into_iter()
            .map(|revert| (revert.winner.clone(), revert));
        // A revert leaves this peer before it is durable, so its row must be durable first.
        self.run_when_durable(move |peer| {
            peer.publish_reverts(rollback, pairs.collect(), |peer, result| {
                peer.finish_revert_batch(candidates, result)
            })
        });
    }

    fn finish_revert_batch(
        &mut self,
        candidates: Vec<Candidate>,
        result: Result<usize, CommandError>,
    ) {
        let Some(page) = &mut self.moderation.rollbacks.current_page else {
            return;
        };
        page.batch_count -= 1;
        match result {
            Ok(reverted_count) => {
                let identity = page.planner.rollback.get_identity();
                self.update_rollback(identity, |rollback| {
                    rollback.reverted_count += reverted_count as u64;
                    reverted_count > 0
                });
                self.advance_rollbacks();
            }
            Err(error) => {
                page.candidates.splice(..0, candidates);
                self.retry_rollbacks(&error);
            }
        }
    }
}
