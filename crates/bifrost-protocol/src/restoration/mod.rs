//! Applies revocations and reinstatements to the catalog, and bounds the changes of generations.
//!
//! A role change names the principals whose edits it can affect. The peer lists their videos in the
//! store's index, examines each one in a job, and stages the highest edit that remains valid. A
//! task is stored before its role record, and deleted after its last restoration, so a restart
//! repeats it. Until then the store withholds revoked winners from users.

mod principal_scan;
mod queue;
mod remaining;
mod voucher;

use std::collections::BTreeSet;
use std::time::Duration;

use bifrost_record::{RoleChange, RoleTable, VideoKey, decode, encode};

use crate::authority::visit_metadata;
use crate::catalog::Replacement;
use crate::runtime::Timer;
use crate::store::{Principal, StoreError, StoreReader, Table, WinnerVersion};
use crate::{Context, Instant};
pub use principal_scan::{list_affected_videos, read_videos, visit_principal_edits};
use queue::{Examination, RevalidationQueue, Scope, Task};
pub(crate) use remaining::search_versions;
pub use remaining::{Exclusion, Remaining, find_remaining_edit, is_revoked, read_version};
pub use voucher::{GenerationClaim, Voucher};
pub(crate) use voucher::{GenerationLimits, MAX_CLAIM_COUNT};

/// Limit on the concurrent jobs. With four worker threads, another module's job waits for about two.
const MAX_JOB_COUNT: usize = 8;
/// The videos in one job. Staging their restorations takes the event loop about 2 ms.
const VIDEOS_PER_JOB: usize = 128;
/// The wait for a store that has too many staged writes.
const STORE_RETRY_DELAY: Duration = Duration::from_millis(10);
/// The wait after a failed read.
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long after its last restoration an unfinished revalidation suspends anti-entropy.
const SUSPENSION_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RestorationState {
    queue: RevalidationQueue,
    job_count: usize,
    /// The lookups at neighbors that are in progress, and their videos.
    lookup_count: usize,
    lookup_keys: BTreeSet<VideoKey>,
    /// Counts the role changes, to detect a job that used earlier roles.
    role_change_count: u64,
    has_restored: bool,
    suspends_sync_until: Instant,
    retry_at: Instant,
    pub limits: GenerationLimits,
}

/// What an examination found to do.
enum Action {
    None,
    /// The winner is revoked, and a neighbor may hold a higher valid edit than this peer.
    AskNeighbors,
    /// `replacement` succeeds the winner with the version `previous`.
    Replace {
        previous: Box<WinnerVersion>,
        replacement: Replacement,
    },
}

impl Context {
    /// Resumes the tasks that the last run did not finish.
    pub(crate) fn start_restoration(&mut self) -> Result<(), StoreError> {
        let queue = &mut self.restoration.queue;
        visit_metadata(&*self.reader, Table::Revalidation, &[], |(key, value)| {
            if let (Ok(number), Ok(task)) = (key.try_into(), decode(&value)) {
                queue.resume_task(u64::from_be_bytes(number), task);
            }
        })?;
        if self.is_revalidating() {
            self.begin_revalidation();
        }
        Ok(())
    }

    /// Applies `change` to the stored edits. Call it after the role table has changed, and before
    /// the role record is written.
    pub(crate) fn revalidate_catalog(&mut self, change: &RoleChange) {
        let keys = change.keys.iter().copied().map(Principal::Key);
        let allowance = change.affects_allowance.then_some(Principal::Allowance);
        let task = Task {
            principals: keys.chain(allowance).collect(),
            may_validate: change.may_validate,
        };
        if task.principals.is_empty()
            || !(change.may_invalidate || change.may_validate)
            || self.reader.get_last_position() == 0
        {
            return;
        }
        let value = encode(&task);
        let number = self.restoration.queue.add_task(task);
        self.write_metadata(Table::Revalidation, &number.to_be_bytes(), Some(value));
        self.begin_revalidation();
    }

    /// Returns whether a stored winner may be revoked.
    pub fn is_revalidating(&self) -> bool {
        self.restoration.queue.has_stored_tasks()
    }

    /// Returns whether winners are being restored. Neighbors derive the same restorations, so
    /// comparing catalogs meanwhile would only list differences that are about to vanish.
    pub(crate) fn is_restoring(&self) -> bool {
        self.is_revalidating() && self.now < self.restoration.suspends_sync_until
    }

    /// Gives the store the current roles, if it needs any.
    pub(crate) fn apply_roles_to_restoration(&mut self) {
        if self.is_revalidating() {
            self.store.set_read_filter(Some(self.roles.clone()));
        }
    }

    /// Examines `key` ahead of the other videos.
    pub(crate) fn prioritize_revalidation(&mut self, key: VideoKey) {
        let scope = Scope::Winner;
        (self.restoration.queue).push_front([Examination { key, scope }]);
        self.advance_timer(Timer::Restoration, Duration::ZERO);
    }

    fn begin_revalidation(&mut self) {
        self.restoration.role_change_count += 1;
        self.restoration.limits.record_role_change(self.now);
        self.restoration.suspends_sync_until = self.now + SUSPENSION_DURATION;
        self.apply_roles_to_restoration();
        self.advance_timer(Timer::Restoration, Duration::ZERO);
    }

    /// Starts the jobs that can start, and ends the revalidation if no work remains.
    pub(crate) fn advance_revalidation(&mut self) {
        if !self.is_revalidating() {
            return;
        } else if self.now < self.restoration.retry_at {
            return self.set_timer(Timer::Restoration, self.restoration.retry_at - self.now);
        }
        let awaited_keys = self.reader.take_awaited_winners().into_iter();
        let scope = Scope::Winner;
        (self.restoration.queue).push_front(awaited_keys.map(|key| Examination { key, scope }));
        if let Some(listing) = self.restoration.queue.take_listing() {
            let reader = self.reader.clone();
            self.run_job(
                move || listing.read_page(&*reader),
                |peer, (listing, result)| {
                    let keys = result.unwrap_or_else(|error| peer.delay_revalidation(&error));
                    peer.restoration.queue.finish_listing(listing, keys);
                    peer.advance_revalidation();
                },
            );
        }
        while self.restoration.job_count < MAX_JOB_COUNT
            && self.restoration.lookup_count < crate::sync::MAX_REMAINING_LOOKUP_COUNT
            && self.restoration.queue.has_examinations()
        {
            if !self.store.is_accepting_writes() {
                return self.advance_timer(Timer::Restoration, STORE_RETRY_DELAY);
            }
            self.start_examinations();
        }
        let state = &self.restoration;
        if state.job_count + state.lookup_count == 0 && state.queue.is_drained() {
            self.finish_revalidation();
        }
    }

    fn start_examinations(&mut self) {
        let state = &mut self.restoration;
        let examinations = state.queue.take_examinations(VIDEOS_PER_JOB);
        state.job_count += 1;
        let role_change_count = state.role_change_count;
        let (reader, roles) = (self.reader.clone(), self.roles.clone());
        let examine =
            move |examination| (examination, examine_video(&*reader, &roles, examination));
        self.run_job(
            move || Vec::from_iter(examinations.into_iter().map(examine)),
            move |peer, results| {
                peer.restoration.job_count -= 1;
                let is_outdated = peer.restoration.role_change_count != role_change_count;
                peer.apply_examinations(results, is_outdated);
                peer.advance_revalidation();
            },
        );
    }

    fn apply_examinations(
        &mut self,
        results: Vec<(Examination, Result<Action, StoreError>)>,
        is_outdated: bool,
    ) {
        let (mut repeated, mut uncertain_keys) = (Vec::new(), Vec::new());
        for (examination, result) in results {
            let key = examination.key;
            match result {
                // A later role change has its own task.
                Ok(Action::None) => {}
                Ok(Action::AskNeighbors) => uncertain_keys.push(key),
                Ok(Action::Replace {
                    previous,
                    replacement,
                }) if !is_outdated && self.reader.get_winner_version(key) == Ok(*previous) => {
                    self.replace_winner(*previous, replacement, 0);
                    self.restoration.has_restored = true;
                    self.restoration.suspends_sync_until = self.now + SUSPENSION_DURATION;
                }
                Ok(Action::Replace { .. }) => repeated.push(examination),
                Err(error) => {
                    self.delay_revalidation::<()>(&error);
                    repeated.push(examination);
                }
            }
        }
        self.restoration.queue.push_front(repeated);
        uncertain_keys.retain(|key| self.restoration.lookup_keys.insert(*key));
        if !uncertain_keys.is_empty() {
            self.restoration.lookup_count += 1;
            self.fetch_remaining_edits(uncertain_keys.clone(), None, |peer| {
                for key in &uncertain_keys {
                    peer.restoration.lookup_keys.remove(key);
                }
                let scope = Scope::AfterLookup;
                let examinations = uncertain_keys
                    .into_iter()
                    .map(|key| Examination { key, scope });
                peer.restoration.lookup_count -= 1;
                peer.restoration.queue.push_front(examinations);
                peer.advance_timer(Timer::Restoration, Duration::ZERO);
            });
        }
    }

    fn delay_revalidation<T: Default>(&mut self, error: &StoreError) -> T {
        if self.restoration.retry_at <= self.now {
            tracing::warn!(%error, "cannot apply a role change to the catalog; retrying");
            self.restoration.retry_at = self.now + READ_RETRY_DELAY;
        }
        T::default()
    }

    fn finish_revalidation(&mut self) {
        for number in self.restoration.queue.take_finished_tasks() {
            self.write_metadata(Table::Revalidation, &number.to_be_bytes(), None);
        }
        let role_change_count = self.restoration.role_change_count;
        self.run_when_durable(move |peer| {
            if peer.restoration.role_change_count == role_change_count {
                peer.store.set_read_filter(None);
                peer.metrics.add("revalidations", "finished", 1);
            }
        });
        let has_restored = std::mem::take(&mut self.restoration.has_restored);
        self.resume_sync_after_restoration(has_restored);
    }
}

fn examine_video(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    Examination { key, scope }: Examination,
) -> Result<Action, StoreError> {
    let previous = reader.get_winner_version(key)?;
    // At generation 0 the rank has never fallen, so the history has no higher edit. Custody offers
    // the retained edits that were never accepted.
    let needs_history = scope != Scope::Winner && previous.generation > 0;
    let remaining = match search_versions(reader, roles, key, None, needs_history, usize::MAX) {
        // The repair of a corrupt winner accepts the neighbors' restoration.
        Err(StoreError::Corrupt(_)) if reader.get_winner(key).is_err() => return Ok(Action::None),
        result => result?,
    };
    let Remaining {
        revoked_winner,
        best,
        is_certain,
        ..
    } = remaining;
    if revoked_winner.is_some() && !is_certain && scope != Scope::AfterLookup {
        return Ok(Action::AskNeighbors);
    }
    let replacement = match (best, revoked_winner) {
        (Some(best), _) if best.is_winner() => return Ok(Action::None),
        (Some(best), _) => Replacement::Edit(read_version(reader, &best)?),
        (None, Some(video)) => Replacement::Absence(video),
        (None, None) => return Ok(Action::None),
    };
    Ok(Action::Replace {
        previous: Box::new(previous),
        replacement,
    })
}
