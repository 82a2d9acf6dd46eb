//! Follows the edits of this peer's user, and reapplies those that lose to a concurrent edit.
//!
//! Whenever a video with own edits gets a new winner, a job examines whether the winner descends
//! from each of them (`examination`, `ancestry`), and merges those that lost into its text
//! (`rebase`). `execution` fetches missing history and signs the result.

mod ancestry;
mod examination;
mod execution;
mod outcome;
mod own_edit;
mod rebase;
mod schedule;
mod table;

use std::time::Duration;

use bifrost_record::{EditId, Rank, VerifiedEdit, VideoKey};

use crate::authority::CommandError;
use crate::runtime::Timer;
use crate::store::StoreError;
use crate::{Context, Event};
pub use outcome::{ConflictCause, Outcome, OutcomeReader, OutcomeReport, OwnEditPage};
use schedule::{Scan, Schedule};
pub use table::EditFilter;
use table::{Checkpoint, Entry, State, make_examined_rank_write, read_examined_rank};

/// The winners between two writes of the [`Checkpoint`], and so about those that a restart scans.
const CHECKPOINT_INTERVAL: u32 = 1024;
/// Role changes within this time share one scan of the waiting and revoked edits.
const INDEX_SCAN_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AuthoringTimer {
    Examine,
    ScanIndexes,
}

#[derive(Default)]
pub(crate) struct AuthoringState {
    /// `None` until this peer signs its first edit; the module does nothing before.
    checkpoint: Option<Checkpoint>,
    /// The winners since the checkpoint was written.
    winner_count: u32,
    schedule: Schedule,
    is_job_running: bool,
}

impl Context {
    /// Returns a reader for the outcomes of this peer's edits, under the current roles.
    pub fn get_outcome_reader(&self) -> OutcomeReader {
        OutcomeReader {
            reader: self.reader.clone(),
            roles: self.roles.clone(),
            author: self.peer_id(),
        }
    }

    /// Ends the conflict of the own edit `id`, and leaves the description as it is. Confirm the
    /// result with [`Self::run_when_durable`].
    pub fn dismiss_conflict(&mut self, id: &EditId) -> Result<(), CommandError> {
        let entry = (self.reader.get_edit(id)?)
            .map(|edit| Entry::read(&*self.reader, edit.key(), &edit.get_change_id()));
        let entry = (entry.transpose()?.flatten()).ok_or_else(|| {
            CommandError::NotFound(format!("edit {id} is not in the list of this peer's edits"))
        })?;
        match entry.state {
            State::Conflict(_) if !self.store.is_accepting_writes() => Err(CommandError::StoreBusy),
            State::Conflict(_) | State::Closed => {
                self.update_entry(entry.key, &entry.rank.id, |entry| {
                    entry.state = State::Closed
                });
                self.examine_own_edits(entry.key);
                Ok(())
            }
            _ => Err(CommandError::Conflict(format!("edit {id} has no conflict"))),
        }
    }

    pub(crate) fn start_authoring(&mut self) -> Result<(), StoreError> {
        self.authoring.checkpoint = match Checkpoint::read(&*self.reader) {
            Err(StoreError::Corrupt(_)) => Some(Checkpoint {
                position: 0,
                has_imports: true,
            }),
            result => result?,
        };
        if let Some(checkpoint) = self.authoring.checkpoint {
            let after_position = checkpoint.position;
            (self.authoring.schedule).add_scan(Scan::Changes { after_position });
            self.apply_roles_to_authoring();
        }
        Ok(())
    }

    pub(crate) fn resume_authoring(&mut self) {
        if self.authoring.checkpoint.is_some() {
            self.advance_timer(Timer::Authoring(AuthoringTimer::Examine), Duration::ZERO);
        }
    }

    pub(crate) fn apply_roles_to_authoring(&mut self) {
        if self.authoring.checkpoint.is_some() {
            self.advance_timer(
                Timer::Authoring(AuthoringTimer::ScanIndexes),
                INDEX_SCAN_DELAY,
            );
        }
    }

    pub(crate) fn handle_authoring_timer(&mut self, timer: AuthoringTimer) {
        if timer == AuthoringTimer::ScanIndexes {
            for filter in [EditFilter::Waiting, EditFilter::Revoked] {
                (self.authoring.schedule).add_scan(Scan::Index(filter, Vec::new()));
            }
        }
        self.start_authoring_job();
    }

    pub(crate) fn handle_winner_for_authoring(&mut self, winner: &VerifiedEdit) {
        let key = winner.key();
        let has_imports = (self.authoring.checkpoint).is_some_and(|state| state.has_imports);
        let is_own = winner.author() == self.peer_id() && winner.original().is_none();
        if is_own
            && !has_imports
            && self.is_ready()
            && Entry::read(&*self.reader, key, &winner.id()) == Ok(None)
        {
            self.start_tracking(true);
        }
        let Some(checkpoint) = self.authoring.checkpoint else {
            return;
        };
        let state = &mut self.authoring;
        state.winner_count = state.winner_count.saturating_add(1);
        let get_previous_position = |peer: &Self| peer.reader.get_last_position().saturating_sub(1);
        if state.winner_count >= CHECKPOINT_INTERVAL
            && state.schedule.is_idle()
            && !state.is_job_running
        {
            self.write_checkpoint(Checkpoint {
                position: get_previous_position(self),
                ..checkpoint
            });
        }
        // An import builds on the previous winner, so it affects only edits that have an entry.
        let is_just_signed = is_own
            && winner.endorsement.is_none()
            && winner.generation() == winner.signed_generation();
        if !self.is_ready() || !is_just_signed && !self.authoring.schedule.has_capacity() {
            if !self.authoring.schedule.has_backlog() {
                let after_position = get_previous_position(self);
                (self.authoring.schedule).add_scan(Scan::Changes { after_position });
            }
        } else if checkpoint.has_imports && !is_just_signed
            || (!is_just_signed || winner.parent().is_some() || winner.generation() > 0)
                && read_examined_rank(&*self.reader, key) != Ok(None)
        {
            self.examine_own_edits(key);
        }
    }

    pub(crate) fn handle_absence_for_authoring(&mut self, key: VideoKey) {
        if self.authoring.checkpoint.is_some() && read_examined_rank(&*self.reader, key) != Ok(None)
        {
            self.examine_own_edits(key);
        }
    }

    /// Starts to follow `edit`, which this peer has just signed on `parent` for its user.
    pub(crate) fn track_own_edit(&mut self, edit: &VerifiedEdit, parent: Option<&VerifiedEdit>) {
        self.start_tracking(false);
        if let Some(parent) = parent {
            // A merge needs the parent, which the history may evict.
            self.write(crate::store::Write::Retain {
                edit: parent.clone(),
            });
        }
        if read_examined_rank(&*self.reader, edit.key()) == Ok(None) {
            self.write(make_examined_rank_write(edit.key(), None));
        }
        for write in Entry::new(edit.key(), *edit.rank()).list_writes(None) {
            self.write(write);
        }
        self.examine_own_edits(edit.key());
    }

    /// Returns the lowest date that ranks a new edit of `parent` above the waiting own edits of that
    /// parent. The higher of two such edits prevails, also if the clock was set back between them.
    pub(crate) fn get_min_edit_timestamp(&self, key: VideoKey, parent: Option<&Rank>) -> u64 {
        let counters = parent.map_or((None, None, 0), |rank| {
            (rank.anchor, rank.fix, rank.edit_number)
        });
        (Entry::list(&*self.reader, key, false).into_iter().flatten())
            .map(|entry| entry.rank)
            .filter(|rank| (rank.anchor, rank.fix, rank.edit_number.wrapping_sub(1)) == counters)
            .map(|rank| rank.timestamp_ms.saturating_add(1))
            .fold(0, u64::max)
    }

    /// Schedules the examination of the video `key`, and discards the result of a running one.
    pub(crate) fn examine_own_edits(&mut self, key: VideoKey) {
        self.authoring.schedule.enqueue_video(key);
        self.resume_authoring();
    }

    fn start_tracking(&mut self, has_imports: bool) {
        let checkpoint = self.authoring.checkpoint;
        if checkpoint.is_none() || has_imports {
            let position =
                checkpoint.map_or_else(|| self.reader.get_last_position(), |state| state.position);
            self.write_checkpoint(Checkpoint {
                position,
                has_imports,
            });
        }
    }

    fn write_checkpoint(&mut self, checkpoint: Checkpoint) {
        (self.authoring.checkpoint, self.authoring.winner_count) = (Some(checkpoint), 0);
        self.write(checkpoint.to_write());
    }

    fn update_entry(&mut self, key: VideoKey, id: &EditId, change: impl FnOnce(&mut Entry)) {
        if let Ok(Some(mut entry)) = Entry::read(&*self.reader, key, id) {
            let previous = entry.state.clone();
            change(&mut entry);
            self.write_entry(&entry, Some(&previous));
        }
    }

    fn write_entry(&mut self, entry: &Entry, previous: Option<&State>) {
        if let State::Conflict(cause) = &entry.state
            && !matches!(previous, Some(State::Conflict(_)))
        {
            self.metrics.add("edit_conflicts", cause.get_code(), 1);
        }
        for write in entry.list_writes(previous) {
            self.write(write);
        }
        self.report_status_change(entry.rank.id);
    }

    fn report_status_change(&mut self, id: EditId) {
        self.run_when_durable(move |peer| peer.emit(Event::EditStatusChanged(id)));
    }
}
