//! The write side: staging on the caller's thread, and group commit on the writer thread.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bifrost_catalog::store::{Store, StoreError, StoreReader, Write, WriteSequence};
use bifrost_record::RoleTable;
use parking_lot::MutexGuard;

use crate::FlushError;
use crate::codec::{BodyCodec, Effort};
use crate::database::Database;
use crate::engine::{Batch, Engine};
use crate::frame::{Frame, shorten_id};
use crate::index::Key;
use crate::log::Location;
use crate::maintenance::run_maintenance;
use crate::staging::{Shared, StagedWinner, StagedWrite, State};
use crate::totals::Replacement;

/// A commit ends with the group that reaches this staged size: about 2,000 edits, which amortize
/// its two syncs.
const MAX_COMMIT_BYTES: u64 = 6 << 20;
/// The writes whose compression, about 1 ms, repays starting a thread.
const MIN_WRITES_PER_THREAD: usize = 64;
/// Limit on compression threads. With this many, the writer thread is the bottleneck.
const MAX_COMPRESSION_THREAD_COUNT: usize = 4;
/// Commits wait while the next checkpoint is this many intervals away from the last.
const MAX_CHECKPOINT_INTERVAL_COUNT: u64 = 2;
/// The delay before a failed commit is retried.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

type DurableCallback = Box<dyn FnMut(WriteSequence) + Send>;

/// The protocol's write side of the store.
pub struct DiskStore {
    shared: Arc<Shared>,
    /// Whether writes wait for a [`CommitTrigger`]. Otherwise each write is a group of its own.
    is_deferred: bool,
}

/// Starts the commits that [`DiskStore::defer_commits`] holds back.
pub struct CommitTrigger {
    shared: Arc<Shared>,
}

/// Flushes and closes the store.
pub struct StoreHandle {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    lock_file: File,
}

impl DiskStore {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self {
            shared: shared.clone(),
            is_deferred: false,
        }
    }

    /// From now on, writes become durable only after [`CommitTrigger::start_commit`]. Those between
    /// two such calls are one atomic group: a crash keeps all of them or none.
    pub fn defer_commits(&mut self) -> CommitTrigger {
        self.is_deferred = true;
        CommitTrigger {
            shared: self.shared.clone(),
        }
    }
}

impl CommitTrigger {
    /// Ends the current group of writes, and wakes the writer thread if any write is queued.
    pub fn start_commit(&self) {
        let mut state = self.shared.state.lock();
        state.end_group();
        if !state.queue.is_empty() {
            drop(state);
            self.shared.write_staged.notify_one();
        }
    }
}

impl Store for DiskStore {
    fn get_reader(&self) -> Arc<dyn StoreReader> {
        self.shared.clone()
    }

    fn write(&mut self, write: Write) -> WriteSequence {
        let replacement = StagedWinner::from_write(&write).map(|(key, winner)| Replacement {
            key,
            // The caller has just read this winner, so its index block is cached. After a failed
            // read, the fingerprint is wrong only until this write is durable.
            previous_short_id: self.shared.get_winner_short_id(key).ok().flatten(),
            short_id: winner.get_summary().map(|summary| summary.short_id),
        });
        let mut state = self.shared.state.lock();
        let sequence = state.stage_write(write, replacement);
        if !self.is_deferred {
            state.end_group();
            self.shared.write_staged.notify_one();
        }
        sequence
    }

    fn get_disk_limit(&self) -> Option<bifrost_catalog::store::DiskLimitState> {
        crate::disk_limit::get_limit_state(&self.shared)
    }

    fn is_accepting_writes(&self) -> bool {
        let state = self.shared.state.lock();
        state.staged_bytes < self.shared.options.staged_budget_bytes
    }

    fn set_read_filter(&mut self, roles: Option<Arc<RoleTable>>) {
        *self.shared.database.read_filter.roles.write() = roles;
    }
}

impl StoreHandle {
    /// Blocks until every write staged so far is durable, for at most `timeout`.
    pub fn flush(&self, timeout: Duration) -> Result<(), FlushError> {
        let mut state = self.shared.state.lock();
        let sequence = state.staged_sequence;
        (self.shared.write_finished).wait_while_for(
            &mut state,
            |state| state.durable_sequence < sequence,
            timeout,
        );
        if state.durable_sequence >= sequence {
            return Ok(());
        }
        let cause = state.metrics.write_error.clone();
        Err(FlushError {
            pending_write_count: sequence.0 - state.durable_sequence.0,
            cause: cause.unwrap_or_else(|| format!("the timeout of {timeout:?} expired")),
        })
    }

    /// Returns whether a read has found the index corrupt since the store was opened. If so, it
    /// first blocks until the index is rebuilt, or until an attempt to rebuild it has failed.
    pub fn wait_for_index_rebuild(&self) -> bool {
        let shared = &self.shared;
        let get_error_count = || shared.state.lock().metrics.maintenance_error_count;
        let error_count = get_error_count();
        while shared.database.get_index().is_corrupt() {
            if get_error_count() > error_count {
                return true;
            }
            thread::sleep(RETRY_INTERVAL);
        }
        // A rebuild holds this lock until it has been counted.
        let _engine = shared.engine.lock();
        shared.state.lock().metrics.index_rebuild_count > 0
    }

    /// Flushes for at most `timeout`, stops the writer thread and releases the lock.
    /// Later writes never become durable.
    pub fn close(self, timeout: Duration) -> Result<(), FlushError> {
        self.flush(timeout)
    }
}

impl Drop for StoreHandle {
    fn drop(&mut self) {
        self.shared.state.lock().is_closing = true;
        self.shared.write_staged.notify_one();
        self.shared.maintenance_requested.notify_one();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
        // A child process between `fork` and `exec` shares the lock, so closing is not enough.
        let _ = self.lock_file.unlock();
    }
}

pub(crate) fn start_threads(
    shared: &Arc<Shared>,
    lock_file: File,
    on_durable: DurableCallback,
) -> io::Result<StoreHandle> {
    let mut handle = StoreHandle {
        shared: shared.clone(),
        threads: Vec::new(),
        lock_file,
    };
    let (writer_shared, maintenance_shared) = (shared.clone(), shared.clone());
    let builder = thread::Builder::new().name("store-writer".into());
    (handle.threads).push(builder.spawn(move || run_writer(&writer_shared, on_durable))?);
    let builder = thread::Builder::new().name("store-maintain".into());
    (handle.threads).push(builder.spawn(move || run_maintenance(&maintenance_shared))?);
    Ok(handle)
}

fn run_writer(shared: &Shared, mut on_durable: DurableCallback) {
    let (mut prepared, mut committed) = (None, None);
    loop {
        // Work that precedes an append is done before an edit waits for it. The commit reports
        // a failure.
        let _ = shared.engine.lock().appender.prepare_append();
        let next = prepared
            .take()
            .or_else(|| wait_for_writes(shared).map(|writes| prepare_commit(shared, writes)));
        let Some((writes, mut frames)) = next else {
            return;
        };
        // With a backlog, the next commit is compressed while this one waits for the disk.
        let next_writes = select_writes(shared, &shared.state.lock(), writes.len());
        let is_durable = thread::scope(|scope| {
            let committed = committed.take();
            let preparation = (next_writes.len() >= MIN_WRITES_PER_THREAD).then(|| {
                thread::Builder::new().spawn_scoped(scope, || {
                    drop(committed);
                    prepare_commit(shared, next_writes)
                })
            });
            let sequence = commit_until_durable(shared, &writes, &mut frames);
            if let Some(sequence) = sequence {
                on_durable(sequence);
            }
            shared.write_finished.notify_all();
            prepared = preparation.and_then(|thread| thread.ok()?.join().ok());
            sequence.is_some()
        });
        if !is_durable || shared.state.lock().is_closing {
            return;
        }
        // Freeing the edits would delay the next commit, so the next preparation does it.
        committed = prepared.is_some().then_some((writes, frames));
    }
}

/// Returns the sequence of the last of `writes`, or `None` if the store closes first.
fn commit_until_durable(
    shared: &Shared,
    writes: &[StagedWrite],
    frames: &mut [Option<Frame>],
) -> Option<WriteSequence> {
    let started_at = Instant::now();
    let is_commit_failing = &shared.database.read_filter.is_commit_failing;
    while let Err(error) = commit_frames(shared, writes, frames) {
        is_commit_failing.store(true, Ordering::Relaxed);
        let mut state = shared.state.lock();
        if state.is_closing {
            return None;
        }
        state.metrics.write_error_count += 1;
        if (state.metrics.write_error.replace(error.to_string())).is_none() {
            tracing::warn!(%error, "cannot write to the store; retrying");
        }
        (shared.write_staged).wait_while_for(&mut state, |state| !state.is_closing, RETRY_INTERVAL);
    }
    let mut state = shared.state.lock();
    state.metrics.write_error = None;
    is_commit_failing.store(false, Ordering::Relaxed);
    state.metrics.commit_count += 1;
    state.metrics.commit_duration_us += started_at.elapsed().as_micros() as u64;
    Some(state.durable_sequence)
}

/// Returns the writes of the next commit, or `None` once the store closes.
fn wait_for_writes(shared: &Shared) -> Option<Vec<StagedWrite>> {
    let mut state = shared.state.lock();
    (shared.write_staged).wait_while(&mut state, |state| {
        state.count_committable_writes() == 0 && !state.is_closing
    });
    (!state.is_closing).then(|| select_writes(shared, &state, 0))
}

/// Returns as many whole groups from `first_index` of the queue as fit in one commit.
fn select_writes(shared: &Shared, state: &State, first_index: usize) -> Vec<StagedWrite> {
    let mut remaining_bytes = MAX_COMMIT_BYTES.min(shared.options.get_segment_bytes());
    let mut is_inside_group = false;
    let fits_in_commit = |staged: &&StagedWrite| {
        let has_space = remaining_bytes > 0 || is_inside_group;
        is_inside_group = !staged.is_group_end;
        remaining_bytes = remaining_bytes.saturating_sub(staged.memory_bytes as u64);
        has_space
    };
    state
        .queue
        .range(first_index..state.count_committable_writes())
        .take_while(fits_in_commit)
        .cloned()
        .collect()
}

fn prepare_commit(
    shared: &Shared,
    writes: Vec<StagedWrite>,
) -> (Vec<StagedWrite>, Vec<Option<Frame>>) {
    let frames = build_frames(&shared.database.codec, &writes);
    (writes, frames)
}

/// Compresses `writes`, on several threads if there are many.
fn build_frames(codec: &BodyCodec, writes: &[StagedWrite]) -> Vec<Option<Frame>> {
    let effort = match writes.len() {
        0..MIN_WRITES_PER_THREAD => Effort::Normal,
        _ => Effort::Bulk,
    };
    let build_chunk = |chunk: &[StagedWrite]| -> Vec<_> {
        let build_frame = |staged: &StagedWrite| match staged.write {
            // Usually a pin suffices, so `append_write` builds this frame if it is needed.
            Write::Retain { .. } => None,
            _ => Frame::from_write(&staged.write, staged.position, codec, effort),
        };
        chunk.iter().map(build_frame).collect()
    };
    let chunk_length =
        (writes.len().div_ceil(MAX_COMPRESSION_THREAD_COUNT)).max(MIN_WRITES_PER_THREAD);
    let (own_chunk, other_writes) = writes.split_at(chunk_length.min(writes.len()));
    thread::scope(|scope| {
        let threads: Vec<_> = (other_writes.chunks(chunk_length))
            .map(|chunk| {
                (
                    chunk,
                    thread::Builder::new().spawn_scoped(scope, move || build_chunk(chunk)),
                )
            })
            .collect();
        let mut frames = build_chunk(own_chunk);
        for (chunk, thread) in threads {
            let built = thread.ok().and_then(|thread| thread.join().ok());
            frames.extend(built.unwrap_or_else(|| build_chunk(chunk)));
        }
        frames
    })
}

/// Makes `writes` durable, and moves them from the staging area to the database.
fn commit_frames(
    shared: &Shared,
    writes: &[StagedWrite],
    frames: &mut [Option<Frame>],
) -> Result<(), StoreError> {
    let mut engine = lock_engine(shared)?;
    let replacements = engine.commit_batch(&shared.database, &shared.options, |batch| {
        let needs_group_frames = writes.iter().any(|staged| !staged.is_group_end)
            && (writes.iter()).any(|staged| !matches!(staged.write, Write::SetArchive(_)));
        if needs_group_frames {
            batch.append_frame(&mut Frame::GroupStart)?;
        }
        for (staged, frame) in writes.iter().zip(frames) {
            append_write(&shared.database, batch, staged, frame)?;
        }
        if needs_group_frames {
            batch.append_frame(&mut Frame::GroupEnd)?;
        }
        Ok(())
    })?;
    for replacement in &replacements {
        (shared.database.corrupt_winners.keys.lock()).remove(&replacement.key);
    }
    for staged in writes {
        match staged.write {
            Write::SetArchive(is_archive) => engine.is_history_limited = Some(!is_archive),
            Write::Winner { .. } | Write::History { .. } => {
                engine.is_history_limited.get_or_insert(true);
            }
            Write::Absence { .. } | Write::Retain { .. } | Write::Metadata { .. } => {}
        }
    }
    let needs_checkpoint = engine.count_checkpoint_intervals(&shared.database) > 0;
    let mut state = shared.state.lock();
    for replacement in replacements {
        state.durable_fingerprints.add_replacement(replacement);
    }
    state.release_writes(writes.len());
    state.metrics.durable_write_count += writes.len() as u64;
    state.update_totals(&engine, &shared.options);
    state.needs_maintenance |= needs_checkpoint;
    if state.needs_maintenance {
        shared.maintenance_requested.notify_one();
    }
    drop(state);
    MutexGuard::unlock_fair(engine);
    Ok(())
}

/// Waits until the maintenance thread has caught up. That bounds the memtable, the replay after a
/// crash, and the history.
fn lock_engine(shared: &Shared) -> Result<MutexGuard<'_, Engine>, StoreError> {
    let mut engine = shared.engine.lock();
    let error_count = shared.state.lock().metrics.maintenance_error_count;
    loop {
        let interval_count = engine.count_checkpoint_intervals(&shared.database);
        let mut state = shared.state.lock();
        if interval_count < MAX_CHECKPOINT_INTERVAL_COUNT && !state.is_over_budget {
            return Ok(engine);
        }
        if state.is_closing || state.metrics.maintenance_error_count > error_count {
            return Err(StoreError::Io(
                "checkpoints or log cleaning are failing".into(),
            ));
        }
        state.needs_maintenance = true;
        drop(state);
        shared.maintenance_requested.notify_one();
        shared
            .checkpoint_started
            .wait_for(&mut engine, RETRY_INTERVAL);
    }
}

/// Appends the `frame` of `staged`, unless a smaller one or none has the same effect.
fn append_write(
    database: &Database,
    batch: &mut Batch,
    staged: &StagedWrite,
    frame: &mut Option<Frame>,
) -> Result<(), StoreError> {
    match &staged.write {
        Write::History { edit, .. } if batch.has_intact_copy(database, edit, true)? => Ok(()),
        Write::Retain { edit } if batch.has_intact_copy(database, edit, false)? => {
            let id = shorten_id(&edit.id());
            batch.append_frame(&mut Frame::Pin { id, previous: None })
        }
        Write::Metadata {
            table,
            key,
            value: None,
        } if batch
            .transaction
            .get_entry::<Location>(Key::Metadata(*table as u8, key))?
            .is_none() =>
        {
            Ok(())
        }
        write => {
            if frame.is_none() {
                *frame = Frame::from_write(write, staged.position, &database.codec, Effort::Normal);
            }
            if let (Write::Winner { edit, .. }, Some(Frame::Winner { stored_at_ms, .. })) =
                (write, frame.as_mut())
            {
                *stored_at_ms = database
                    .find_repaired_arrival(edit)
                    .unwrap_or(*stored_at_ms);
            }
            (frame.as_mut()).map_or(Ok(()), |frame| batch.append_frame(frame))
        }
    }
}
