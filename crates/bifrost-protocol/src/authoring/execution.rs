//! Runs examinations, fetches the history that they lack, and signs their reapplications.

use std::sync::Arc;
use std::time::Duration;

use bifrost_record::{Rank, Validity, VerifiedEdit, VideoKey};
use rand::RngExt;

use super::ancestry::{FetchedHistory, Node};
use super::examination::{Examination, ExaminationError, Examiner};
use super::missing_parents::list_edits_without_parent;
use super::rebase::Plan;
use super::schedule::{Scan, ScanPage};
use super::table::{EditFilter, Entry, State, make_examined_rank_write};
use super::{Authoring, AuthoringTimer};
use crate::Context;
use crate::errors::ConflictCause;
use crate::events::{LookupThrottled, PeerEvent};
use crate::requests::Backoff;
use crate::runtime::{Callback, Timer};

/// The greatest delay before a first reapplication. Each further one doubles it, up to the limit.
const REAPPLICATION_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(300), Duration::from_secs(10));
/// The pause during a flood, and while the store is busy or unreadable.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after each fruitless request for history. After the last, the edit is a conflict.
const FETCH_PAUSES: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(20)];
/// Limit on the videos whose history is being fetched, and the pause of the others.
const MAX_FETCH_COUNT: usize = 4;
const FETCH_QUEUE_PAUSE: Duration = Duration::from_secs(10);
/// Versions requested beyond the difference of the edit numbers, for fixes and concurrent edits.
const FETCH_MARGIN: usize = 16;

impl Authoring {
    pub(super) fn start_authoring_job(&mut self, context: &mut Context) {
        let is_ready = context.is_ready();
        let Some(checkpoint) = (self.checkpoint).filter(|_| is_ready && !self.is_job_running)
        else {
            return;
        };
        let (reader, has_imports) = (context.reader.clone(), checkpoint.has_imports);
        let timer = Timer::Authoring(AuthoringTimer::Examine);
        if !context.catalog.is_accepting_writes() {
            return context.advance_timer(timer, RETRY_INTERVAL);
        }
        let roles = context.roles.clone();
        let batch = self.schedule.take_batch(context.now);
        if !batch.is_empty() {
            self.is_job_running = true;
            context.metrics.add("examinations", "started", batch.len());
            let (author, unix_ms) = (context.peer_id(), context.unix_ms);
            let examine_video = move |(key, fetched): (VideoKey, Arc<FetchedHistory>)| {
                let examiner = Examiner {
                    reader: &*reader,
                    roles: &roles,
                    author,
                    unix_ms,
                    has_imports,
                    key,
                    fetched: &fetched,
                };
                let result = examiner.examine_video();
                let updates = result.iter().flat_map(|examination| &examination.updates);
                let ids =
                    list_edits_without_parent(&*reader, &fetched, updates.map(|(entry, _)| entry));
                (key, result, ids)
            };
            context.spawn_job(
                move || Vec::from_iter(batch.into_iter().map(examine_video)),
                |this: &mut Self, context, results| {
                    for (key, result, ids_without_parent) in results {
                        for id in &ids_without_parent {
                            this.track_missing_parent(context, id);
                        }
                        this.handle_examination(context, key, result);
                    }
                    this.schedule.finish_batch();
                    this.is_job_running = false;
                    this.start_authoring_job(context);
                },
            );
        } else if let Some(scan) = self.schedule.take_scan() {
            self.is_job_running = true;
            let author = context.peer_id();
            context.spawn_job(
                move || (scan.read_page(&*reader, &roles, author, has_imports), scan),
                move |this: &mut Self, context, (page, scan)| {
                    let delay = page.as_ref().map_or(RETRY_INTERVAL, |_| Duration::ZERO);
                    this.is_job_running = false;
                    this.schedule.finish_scan();
                    match page {
                        Ok(page) => this.handle_scan_page(context, &scan, page),
                        Err(_) => this.schedule.add_scan(scan),
                    }
                    context.advance_timer(timer, delay);
                },
            );
        } else if let Some(deadline) = self.schedule.get_next_deadline() {
            context.advance_timer(timer, deadline - context.now);
        }
    }

    fn handle_scan_page(&mut self, context: &mut Context, scan: &Scan, page: ScanPage) {
        for key in page.keys {
            self.schedule.enqueue_video(key);
        }
        for (id, writes) in page.index_writes {
            self.update_indexes(context, id, writes);
        }
        for mut entry in page.revoked_imports {
            if Entry::read(&*context.reader, entry.key, &entry.rank.id) == Ok(None) {
                entry.state = State::Revoked;
                self.write_entry(context, &entry, None);
                // The revocation may have been undone during the job.
                self.schedule.enqueue_video(entry.key);
            }
        }
        for entry in &page.reopened_entries {
            self.reopen_conflict(context, entry);
        }
        for id in page.proposal_ids {
            self.report_status_change(context, id);
        }
        if let Some(next_scan) = page.next_scan {
            self.schedule.add_scan(next_scan);
        }
        if matches!(scan, Scan::Index(EditFilter::All, _)) {
            self.is_full_scan_running = self.schedule.has_index_scan(EditFilter::All);
        }
    }

    fn handle_examination(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        result: Result<Examination, ExaminationError>,
    ) {
        if result.is_err()
            && !std::mem::replace(&mut self.schedule.get_deferral(key).is_reported, true)
        {
            // Its replaced changes read as waiting until an examination succeeds.
            self.log_winner_change(context, key, None);
        }
        match result {
            _ if self.schedule.is_queued(key) => {}
            Ok(examination) => {
                self.schedule.get_deferral(key).is_reported = false;
                if examination.examined_rank.is_some() && !examination.updates.is_empty() {
                    // After a crash, the new entries must not be read against the previous winner.
                    context.write(make_examined_rank_write(key, None));
                }
                for (entry, previous) in &examination.updates {
                    self.write_entry(context, entry, previous.as_ref());
                }
                if examination.examined_rank.is_some() {
                    context.write(make_examined_rank_write(key, examination.examined_rank));
                }

                for write in examination.merge_writes {
                    context.write(write);
                }
                if let Some((previous_id, rank)) =
                    examination.previous_id.zip(examination.examined_rank)
                {
                    self.log_winner_change(context, key, Some([previous_id, rank.id]));
                }
                for edit in examination.pending_attempts {
                    context.push_event(PeerEvent::AdmissionNeeded(edit));
                }
                for id in examination.visibility_changes {
                    self.report_status_change(context, id);
                }
                match (examination.plan).map_or(Ok(()), |plan| self.try_reapply(context, key, plan))
                {
                    Ok(()) => {
                        self.schedule.remove_deferral(key);
                        if let Some(delay) = examination.repeat_delay {
                            self.defer_examination(context, key, delay);
                        }
                    }
                    Err(delay) => self.defer_examination(context, key, delay),
                }
            }
            Err(ExaminationError::Store(error)) => {
                tracing::debug!(%error, "cannot examine the own edits of a video");
                self.defer_examination(context, key, RETRY_INTERVAL);
            }
            Err(_) if self.schedule.count_fetches() >= MAX_FETCH_COUNT => {
                let delay = FETCH_QUEUE_PAUSE.mul_f64(context.rng.random());
                self.defer_examination(context, key, delay);
            }
            Err(_)
                if !context
                    .links
                    .keys()
                    .any(|link| context.is_usable_partner(*link)) =>
            {
                self.defer_examination(context, key, RETRY_INTERVAL);
            }
            Err(ExaminationError::MissingBase(id)) => {
                self.schedule.get_deferral(key).is_fetching = true;
                context.push_event(PeerEvent::VersionNeeded(
                    id,
                    Callback::new(move |this: &mut Self, context, result| {
                        this.finish_fetch(
                            context,
                            key,
                            result,
                            |fetched, base: Option<VerifiedEdit>| {
                                fetched.requested_ids.insert(id);
                                base.is_some_and(|base| fetched.bases.insert(id, base).is_none())
                            },
                        );
                    }),
                ));
            }
            Err(ExaminationError::MissingAncestors { child, min_rank }) => {
                self.fetch_ancestors(context, key, &child, &min_rank);
            }
        }
    }

    fn defer_examination(&mut self, context: &Context, key: VideoKey, delay: Duration) {
        self.schedule.get_deferral(key).due_at = Some(context.now + delay);
    }

    fn fetch_ancestors(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        child: &Node,
        min_rank: &Rank,
    ) {
        let Some(id) = child.parent else { return };
        let deferral = self.schedule.get_deferral(key);
        deferral.is_fetching = true;
        let distance = child.rank.edit_number.abs_diff(min_rank.edit_number);
        let limit =
            (distance as usize).saturating_add(FETCH_MARGIN << (2 * deferral.failed_fetch_count));
        let callback = Callback::new(move |this: &mut Self, context, result| {
            this.finish_fetch(
                context,
                key,
                result,
                |fetched, versions: Vec<VerifiedEdit>| {
                    let was_missing = !fetched.nodes.contains_key(&id);
                    fetched.add_versions(&versions);
                    was_missing && fetched.nodes.contains_key(&id)
                },
            );
        });
        context.push_event(PeerEvent::AncestorsNeeded {
            key,
            before: Box::new(child.rank),
            limit,
            required_id: id,
            callback,
        });
    }

    /// `add_result` returns whether the request brought what was missing.
    fn finish_fetch<T>(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        result: Result<T, LookupThrottled>,
        add_result: impl FnOnce(&mut FetchedHistory, T) -> bool,
    ) {
        let deferral = self.schedule.get_deferral(key);
        let (fetched, mut delay) = (Arc::make_mut(&mut deferral.fetched), Duration::ZERO);
        let result = result.map(|value| add_result(fetched, value));
        if result.is_err() {
            delay = RETRY_INTERVAL;
        } else if matches!(result, Ok(false)) {
            match FETCH_PAUSES.get(deferral.failed_fetch_count as usize) {
                Some(pause) => delay = *pause,
                None => fetched.is_exhausted = true,
            }
            deferral.failed_fetch_count += 1;
        }
        deferral.is_fetching = false;
        self.defer_examination(context, key, delay);
        self.resume_authoring(context);
    }

    /// Signs and publishes `plan`, or returns the time after which to try again.
    fn try_reapply(
        &mut self,
        context: &mut Context,
        key: VideoKey,
        plan: Plan,
    ) -> Result<(), Duration> {
        let max_delay = REAPPLICATION_BACKOFF.compute_delay(plan.attempt_count as u32);
        let signs_at = *(self.schedule.get_deferral(key).signs_at).get_or_insert_with(|| {
            context.now + max_delay.mul_f64(context.rng.random_range(0.2..1.0))
        });
        if context.now < signs_at {
            return Err(signs_at - context.now);
        }
        // During an attack, nearly all guests' edits without an endorsement are spam, which must not
        // get a second chance.
        let is_from_attack = context.roles.check_edit(&plan.original) == Validity::Pending
            && !context.roles.is_member(&context.peer_id())
            && context.is_attack_reported();
        let winner = (context.read_valid_winner(key).ok().flatten())
            .filter(|winner| winner.id() == plan.winner.id() && !context.is_edit_spreading(winner))
            .filter(|_| context.is_ready())
            .ok_or(RETRY_INTERVAL)?;
        let result = context.sign_own_edit(
            winner.video(),
            Some(&winner),
            plan.kind,
            plan.body,
            Some(&plan.original),
            0,
        );
        let result = match result {
            _ if is_from_attack => Err(ConflictCause::Attack),
            Ok(edit) if context.roles.check_edit(&edit) <= Validity::Unauthorized => {
                Err(ConflictCause::Unauthorized)
            }
            result => result.map_err(|_| ConflictCause::Contention),
        };
        if result.is_ok() {
            context.take_signing_tokens(1)?;
        }
        for id in &plan.ids {
            self.update_entry(context, key, id, |entry| {
                match result.as_ref().map(VerifiedEdit::id) {
                    Ok(id) => entry.reapplications.push(id),
                    Err(cause) => entry.state = State::Conflict(cause.clone()),
                }
            });
        }
        if let Ok(edit) = result {
            for write in plan.merge_writes {
                context.write(write);
            }
            context.metrics.add("reapplications", "signed", 1);
            context.push_event(PeerEvent::OwnEditSigned(edit.clone()));
        }
        // Other edits may have waited for this one.
        self.examine_own_edits(context, key);
        Ok(())
    }
}
