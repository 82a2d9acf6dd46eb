//! Background work: checkpoints, index compaction, log cleaning, and rebuilding a corrupt index.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use bifrost_catalog::store::StoreError;

use crate::cleaner::{Cleaner, select_victim};
use crate::codec::train_dictionary;
use crate::disk_limit::DiskLimit;
use crate::engine::Checkpoint;
use crate::error::convert_io_error;
use crate::index::Index;
use crate::recovery::{Recovery, list_recovered_segments, report_unreadable_sector};
use crate::scrub::Scrub;
use crate::segment_lengths::SegmentLengths;
use crate::staging::Shared;
use crate::winner_scan::WinnerScan;

/// The delay after a failure, and the interval of the check for corruption that a reader found.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a rebuild is repeated before unreadable frames count as lost, because errors can be temporary.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The first and the longest wait before unreadable segments are read again.
const MIN_REREAD_DELAY: Duration = Duration::from_secs(5);
const MAX_REREAD_DELAY: Duration = Duration::from_secs(3600);

struct Maintenance<'scope, 'env> {
    shared: &'env Shared,
    scope: &'scope Scope<'scope, 'env>,
    cleaner: Option<Cleaner>,
    /// Compactions take seconds, so they have their own thread while they run.
    compaction: Option<ScopedJoinHandle<'scope, ()>>,
    /// The index before it was opened again. A compaction would delete tables that its readers need.
    previous_index: Weak<Index>,
    needs_compaction: bool,
    needs_checkpoint: bool,
    /// False once training has been tried; the next start repeats a failed attempt.
    needs_dictionary: bool,
    /// A checkpoint whose write failed.
    unwritten_checkpoint: Option<Checkpoint>,
    /// When the segments that a rebuild could not read were last tried, and the wait until the next try.
    reread_at: Instant,
    reread_delay: Duration,
    /// When the first of the current attempts to rebuild the index met an unreadable sector.
    unreadable_since: Option<Instant>,
}

/// Runs until the store closes, then writes a last checkpoint.
pub(crate) fn run_maintenance(shared: &Shared) {
    thread::scope(|scope| {
        let mut maintenance = Maintenance {
            shared,
            scope,
            cleaner: None,
            compaction: None,
            previous_index: Weak::new(),
            needs_compaction: false,
            needs_checkpoint: false,
            needs_dictionary: !shared.database.codec.has_dictionary(),
            unwritten_checkpoint: None,
            reread_at: Instant::now(),
            reread_delay: MIN_REREAD_DELAY,
            unreadable_since: None,
        };
        let mut has_failed = false;
        let mut disk_limit = DiskLimit::default();
        let mut scrub = Scrub::new();
        let mut winner_scan = WinnerScan::new();
        while !shared.state.lock().is_closing {
            disk_limit.update_history_budget(shared);
            scrub.run_step(&shared.database);
            winner_scan.run_step(&shared.database);
            // After a failure, the next iteration tries again.
            let _ = shared.database.corrupt_winners.save_keys();
            let result = maintenance.run_step();
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "store maintenance failed; retrying");
            }
            has_failed = result.is_err();
            let mut state = shared.state.lock();
            if has_failed {
                state.metrics.maintenance_error_count += 1;
            }
            if result != Ok(true) {
                (shared.maintenance_requested).wait_while_for(
                    &mut state,
                    |state| !state.is_closing && (has_failed || !state.needs_maintenance),
                    POLL_INTERVAL,
                );
            }
            state.needs_maintenance = false;
        }
        let _ = shared.database.corrupt_winners.save_keys();
        if maintenance.needs_checkpoint || shared.engine.lock().replay_bytes > 0 {
            // After a failure, the next start replays the log instead.
            let _ = maintenance.write_checkpoint();
        }
    });
}

impl Maintenance<'_, '_> {
    /// Does the most urgent piece of work, and returns whether there was any.
    fn run_step(&mut self) -> Result<bool, StoreError> {
        let shared = self.shared;
        let index = shared.database.get_index();
        if index.is_corrupt() {
            self.reread_delay = MIN_REREAD_DELAY;
        }
        if index.is_corrupt() || self.has_recovered_segment()? {
            match self.rebuild_index() {
                Err(error) if error == report_unreadable_sector() => {
                    self.unreadable_since.get_or_insert_with(Instant::now);
                    return Ok(false);
                }
                result => result?,
            }
            self.unreadable_since = None;
            return Ok(true);
        }
        self.start_compaction();
        let mut engine = shared.engine.lock();
        engine.expire_excess_history(&shared.options);
        self.needs_checkpoint |= engine.count_checkpoint_intervals(&shared.database) > 0;
        let victim = select_victim(&engine, &shared.options);
        let video_count = engine.totals.video_count;
        drop(engine);
        if self.needs_checkpoint || self.unwritten_checkpoint.is_some() {
            self.write_checkpoint()?;
            if index.needs_partitioning() && !self.is_compacting() {
                self.reopen_index()?;
            }
            return Ok(true);
        }
        if self.needs_dictionary && video_count >= shared.options.dictionary_video_count {
            self.needs_dictionary = false;
            if let Err(error) = train_dictionary(&shared.database) {
                tracing::warn!(%error, "the store continues without a compression dictionary");
            }
            return Ok(true);
        }
        let mut cleaner = match (self.cleaner.take(), victim) {
            (Some(cleaner), _) => cleaner,
            (None, Some(victim)) => Cleaner::new(shared, victim)?,
            (None, None) => return Ok(false),
        };
        if cleaner.run_step(shared)? {
            self.needs_checkpoint = true;
            shared.state.lock().metrics.cleaned_segment_count += 1;
        } else {
            self.cleaner = Some(cleaner);
        }
        Ok(true)
    }

    /// Returns whether frames that the index lacks have become readable. It reads with a backoff.
    fn has_recovered_segment(&mut self) -> Result<bool, StoreError> {
        if self.reread_at.elapsed() < self.reread_delay {
            return Ok(false);
        }
        self.reread_at = Instant::now();
        self.reread_delay = MAX_REREAD_DELAY.min(2 * self.reread_delay);
        Ok(!list_recovered_segments(&self.shared.database.log)?.is_empty())
    }

    fn write_checkpoint(&mut self) -> Result<(), StoreError> {
        let shared = self.shared;
        let index = shared.database.get_index();
        // A retry seals no further memtable, so that the writer stops at its limit.
        let checkpoint = match self.unwritten_checkpoint.take() {
            Some(checkpoint) => checkpoint,
            None => {
                let mut engine = shared.engine.lock();
                index.seal_checkpoint(engine.totals.log_end);
                engine.replay_bytes = 0;
                self.needs_checkpoint = false;
                Checkpoint {
                    index_generation: index.generation,
                    totals: engine.totals.clone(),
                    fingerprints: shared.state.lock().durable_fingerprints.clone(),
                    lacks_checksum: false,
                }
            }
        };
        shared.checkpoint_started.notify_all();
        if let Err(error) = checkpoint.write_file(&shared.database.log, &index) {
            self.unwritten_checkpoint = Some(checkpoint);
            return Err(error);
        }
        self.needs_compaction = true;
        shared.state.lock().metrics.checkpoint_count += 1;
        checkpoint.delete_obsolete_files(&shared.database.log, &index)
    }

    /// Opens the index with the settings for its present size. Commits wait meanwhile.
    fn reopen_index(&mut self) -> Result<(), StoreError> {
        let database = &self.shared.database;
        let (_engine, index) = (self.shared.engine.lock(), database.get_index());
        index.seal_memtable();
        index.flush_memtables()?;
        database.replace_index(Index::open(&database.log.directory, index.generation)?);
        self.previous_index = Arc::downgrade(&index);
        Ok(())
    }

    fn is_compacting(&self) -> bool {
        (self.compaction.as_ref()).is_some_and(|thread| !thread.is_finished())
    }

    fn start_compaction(&mut self) {
        if !self.needs_compaction || self.is_compacting() || self.previous_index.strong_count() > 0
        {
            return;
        }
        let shared = self.shared;
        let compact_index = move || {
            let index = shared.database.get_index();
            while !shared.state.lock().is_closing {
                match index.compact_tables() {
                    Ok(true) => {}
                    Ok(false) => return,
                    // The next checkpoint starts another attempt.
                    Err(error) => return tracing::warn!(%error, "index compaction failed"),
                }
            }
        };
        let builder = thread::Builder::new().name("store-compact".into());
        self.compaction = builder.spawn_scoped(self.scope, compact_index).ok();
        self.needs_compaction = self.compaction.is_none();
    }

    /// Replaces the index. Commits wait meanwhile, and reads use the old one.
    fn rebuild_index(&mut self) -> Result<(), StoreError> {
        tracing::warn!("the store's index is corrupt or incomplete; rebuilding it from the log");
        if let Some(thread) = self.compaction.take() {
            let _ = thread.join();
        }
        self.cleaner = None;
        let Shared {
            database, options, ..
        } = self.shared;
        let mut engine = self.shared.engine.lock();
        let recovery = Recovery {
            log: &database.log,
            community: database.community,
            options,
            // This also removes the frames of a failed append.
            durable_end: engine.appender.prepare_append().map_err(convert_io_error)?,
            previous_segment_end: Default::default(),
            expected_segments: SegmentLengths::from_totals(&engine.totals),
            has_lost_frames: false.into(),
            skips_unreadable_frames: (self.unreadable_since)
                .is_some_and(|time| time.elapsed() >= UNREADABLE_TIMEOUT),
        };
        let (index, checkpoint) = recovery.rebuild_index(Some(&database.get_index()))?;
        let report_loss = || {
            let increment = recovery.has_lost_frames.get().into();
            (database.loss_sequence).fetch_add(increment, Ordering::SeqCst);
        };
        report_loss();
        database.replace_index(index);
        (database.corrupt_winners.needs_scan)
            .fetch_or(recovery.has_lost_frames.get(), Ordering::Relaxed);
        self.unwritten_checkpoint = None;
        engine.totals = checkpoint.totals;
        engine.replay_bytes = 0;
        // The next checkpoint deletes the old index.
        self.needs_checkpoint = true;
        let mut state = self.shared.state.lock();
        state.durable_fingerprints = checkpoint.fingerprints;
        state.update_totals(&engine, options);
        state.metrics.index_rebuild_count += 1;
        report_loss();
        Ok(())
    }
}
