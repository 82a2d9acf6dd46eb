//! Runs examinations, fetches the history that they lack, and signs their reapplications.

use std::sync::Arc;
use std::time::Duration;

use bifrost_record::{Rank, Validity, VerifiedEdit, VideoKey};
use rand::RngExt;

use super::ancestry::{FetchedHistory, MAX_ANCESTOR_COUNT, Node};
use super::examination::{Examination, ExaminationError, Examiner};
use super::rebase::Plan;
use super::table::{State, make_examined_rank_write};
use super::{AuthoringTimer, ConflictCause};
use crate::Context;
use crate::runtime::Timer;
use crate::sync::{HistoryQuery, HistoryScope};

/// The greatest delay before a first reapplication. Each further one doubles it, up to the limit.
const FIRST_DELAY: Duration = Duration::from_millis(300);
const MAX_DELAY: Duration = Duration::from_secs(10);
/// The pause during a flood, and while the store is busy or unreadable.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after each fruitless request for history. After the last, the edit is a conflict.
const FETCH_PAUSES: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(20)];
/// Limit on the videos whose history is being fetched, and the pause of the others.
const MAX_FETCH_COUNT: usize = 4;
const FETCH_QUEUE_PAUSE: Duration = Duration::from_secs(10);
/// Versions requested beyond the difference of the edit numbers, for fixes and concurrent edits.
const FETCH_MARGIN: usize = 16;

impl Context {
    pub(super) fn start_authoring_job(&mut self) {
        let is_ready = self.is_ready();
        let state = &mut self.authoring;
        let Some(checkpoint) = (state.checkpoint).filter(|_| is_ready && !state.is_job_running)
        else {
            return;
        };
        let (reader, has_imports) = (self.reader.clone(), checkpoint.has_imports);
        let timer = Timer::Authoring(AuthoringTimer::Examine);
        if !self.store.is_accepting_writes() {
            return self.advance_timer(timer, RETRY_INTERVAL);
        }
        let batch = state.schedule.take_batch(self.now);
        if !batch.is_empty() {
            state.is_job_running = true;
            self.metrics.add("examinations", "started", batch.len());
            let (roles, author) = (self.roles.clone(), self.peer_id());
            let examine_video = move |(key, fetched): (VideoKey, Arc<FetchedHistory>)| {
                let examiner = Examiner {
                    reader: &*reader,
                    roles: &roles,
                    author,
                    has_imports,
                    key,
                    fetched: &fetched,
                };
                (key, examiner.examine_video())
            };
            self.run_job(
                move || Vec::from_iter(batch.into_iter().map(examine_video)),
                |peer, results| {
                    for (key, result) in results {
                        peer.handle_examination(key, result);
                    }
                    peer.authoring.is_job_running = false;
                    peer.start_authoring_job();
                },
            );
        } else if let Some(scan) = state.schedule.take_scan() {
            state.is_job_running = true;
            self.run_job(
                move || (scan.read_page(&*reader, has_imports), scan),
                move |peer, (page, scan)| {
                    let delay = page.as_ref().map_or(RETRY_INTERVAL, |_| Duration::ZERO);
                    let (keys, next_scan) = page.unwrap_or((Vec::new(), Some(scan)));
                    let state = &mut peer.authoring;
                    state.is_job_running = false;
                    keys.into_iter()
                        .for_each(|key| state.schedule.enqueue_video(key));
                    next_scan
                        .into_iter()
                        .for_each(|scan| state.schedule.add_scan(scan));
                    peer.advance_timer(timer, delay);
                },
            );
        } else if let Some(deadline) = state.schedule.get_next_deadline() {
            self.advance_timer(timer, deadline - self.now);
        }
    }

    fn handle_examination(&mut self, key: VideoKey, result: Result<Examination, ExaminationError>) {
        match result {
            _ if self.authoring.schedule.is_queued(key) => {}
            Ok(examination) => {
                if examination.examined_rank.is_some() && !examination.updates.is_empty() {
                    // After a crash, the new entries must not be read against the previous winner.
                    self.write(make_examined_rank_write(key, None));
                }
                for (entry, previous) in &examination.updates {
                    self.write_entry(entry, previous.as_ref());
                }
                if examination.examined_rank.is_some() {
                    self.write(make_examined_rank_write(key, examination.examined_rank));
                }

                for id in examination.visibility_changes {
                    self.report_status_change(id);
                }
                match (examination.plan).map_or(Ok(()), |plan| self.try_reapply(key, plan)) {
                    Ok(()) => self.authoring.schedule.remove_deferral(key),
                    Err(delay) => self.defer_examination(key, delay),
                }
            }
            Err(ExaminationError::Store(error)) => {
                tracing::debug!(%error, "cannot examine the own edits of a video");
                self.defer_examination(key, RETRY_INTERVAL);
            }
            Err(_) if self.authoring.schedule.count_fetches() >= MAX_FETCH_COUNT => {
                let delay = FETCH_QUEUE_PAUSE.mul_f64(self.rng.random());
                self.defer_examination(key, delay);
            }
            Err(_) if self.list_version_sources().is_empty() => {
                self.defer_examination(key, RETRY_INTERVAL);
            }
            Err(ExaminationError::MissingBase(id)) => {
                self.authoring.schedule.get_deferral(key).is_fetching = true;
                self.fetch_version(id, move |peer, base| {
                    peer.finish_fetch(key, |fetched| {
                        base.is_some_and(|base| fetched.bases.insert(id, base).is_none())
                    });
                });
            }
            Err(ExaminationError::MissingAncestors { child, min_rank }) => {
                self.fetch_ancestors(key, &child, &min_rank);
            }
        }
    }

    fn defer_examination(&mut self, key: VideoKey, delay: Duration) {
        self.authoring.schedule.get_deferral(key).due_at = Some(self.now + delay);
    }

    fn fetch_ancestors(&mut self, key: VideoKey, child: &Node, min_rank: &Rank) {
        let Some(id) = child.parent else { return };
        let deferral = self.authoring.schedule.get_deferral(key);
        deferral.is_fetching = true;
        let distance = child.rank.edit_number.abs_diff(min_rank.edit_number);
        let query = HistoryQuery {
            key,
            before: Some(child.rank),
            limit: (distance as usize)
                .saturating_add(FETCH_MARGIN << (2 * deferral.failed_fetch_count)),
        };
        self.fetch_history(query, HistoryScope::UntilFound(id), move |peer, page| {
            peer.finish_fetch(key, |fetched| {
                let was_missing = !fetched.nodes.contains_key(&id);
                if fetched.nodes.len() < MAX_ANCESTOR_COUNT {
                    let versions = page.iter().flat_map(|page| &page.versions);
                    (fetched.nodes).extend(versions.map(|edit| (edit.id(), edit.into())));
                }
                was_missing && fetched.nodes.contains_key(&id)
            });
        });
    }

    /// `add_result` returns whether the request brought what was missing.
    fn finish_fetch(
        &mut self,
        key: VideoKey,
        add_result: impl FnOnce(&mut FetchedHistory) -> bool,
    ) {
        let deferral = self.authoring.schedule.get_deferral(key);
        let (fetched, mut delay) = (Arc::make_mut(&mut deferral.fetched), Duration::ZERO);
        if !add_result(fetched) {
            match FETCH_PAUSES.get(deferral.failed_fetch_count as usize) {
                Some(pause) => delay = *pause,
                None => fetched.is_exhausted = true,
            }
            deferral.failed_fetch_count += 1;
        }
        deferral.is_fetching = false;
        self.defer_examination(key, delay);
        self.resume_authoring();
    }

    /// Signs and publishes `plan`, or returns the time after which to try again.
    fn try_reapply(&mut self, key: VideoKey, plan: Plan) -> Result<(), Duration> {
        let max_delay = (FIRST_DELAY * (1 << plan.attempt_count)).min(MAX_DELAY);
        let signs_at = *(self.authoring.schedule.get_deferral(key).signs_at)
            .get_or_insert_with(|| self.now + max_delay.mul_f64(self.rng.random_range(0.2..1.0)));
        if self.now < signs_at {
            return Err(signs_at - self.now);
        }
        // During an attack, nearly all guests' edits without an endorsement are spam, which must not
        // get a second chance.
        let is_from_attack = self.roles.check_edit(&plan.original) == Validity::Pending
            && !self.roles.is_member(&self.peer_id())
            && self.is_attack_reported();
        let winner = (self.read_valid_winner(key).ok().flatten())
            .filter(|winner| winner.id() == plan.winner.id() && !self.is_edit_spreading(winner))
            .filter(|_| self.is_ready())
            .ok_or(RETRY_INTERVAL)?;
        let result = self.sign_own_edit(
            winner.video(),
            Some(&winner),
            plan.kind,
            plan.body,
            Some(&plan.original),
        );
        let result = match result {
            _ if is_from_attack => Err(ConflictCause::Attack),
            Ok(edit) if self.roles.check_edit(&edit) <= Validity::Unauthorized => {
                Err(ConflictCause::Unauthorized)
            }
            result => result.map_err(|_| ConflictCause::Contention),
        };
        if result.is_ok() {
            self.take_signing_tokens(1)?;
        }
        for id in &plan.ids {
            self.update_entry(key, id, |entry| {
                match result.as_ref().map(VerifiedEdit::id) {
                    Ok(id) => entry.reapplications.push(id),
                    Err(cause) => entry.state = State::Conflict(cause.clone()),
                }
            });
        }
        if let Ok(edit) = result {
            self.metrics.add("reapplications", "signed", 1);
            self.submit_signed_edit(&edit);
        }
        // Other edits may have waited for this one.
        self.examine_own_edits(key);
        Ok(())
    }
}
