//! The write side: staging on the caller's thread, and group commit on the writer thread.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bifrost_protocol::store::{Store, StoreReader, WinnerSummary, Write, WriteSequence};

use crate::FlushError;
use crate::database::{DatabaseWriter, get_bucket};
use crate::staging::Shared;

/// Limit on the writes in one transaction.
const MAX_COMMIT_WRITE_COUNT: usize = 4096;
/// The delay before a failed commit is retried.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

type DurableCallback = Box<dyn FnMut(WriteSequence) + Send>;

/// The protocol's write side of the store.
pub struct DiskStore {
    shared: Arc<Shared>,
}

/// Flushes and closes the store.
pub struct StoreHandle {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl DiskStore {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self {
            shared: shared.clone(),
        }
    }
}

impl Store for DiskStore {
    fn get_reader(&self) -> Arc<dyn StoreReader> {
        self.shared.clone()
    }

    fn write(&mut self, write: Write) -> WriteSequence {
        let replacement = if let Write::Winner { edit, .. } = &write {
            // The caller has just read this winner, so its page is cached.
            let previous = self.shared.list_winners(edit.key()..=edit.key(), 1);
            let previous_short_id = previous.ok().and_then(|list| Some(list.first()?.short_id));
            Some((previous_short_id, WinnerSummary::from_edit(edit)))
        } else {
            None
        };
        let mut state = self.shared.state.lock();
        if let Some((previous_short_id, winner)) = replacement {
            let bucket = (state.fingerprints.entry(get_bucket(winner.key))).or_default();
            bucket.replace_winner(previous_short_id, winner.short_id);
            (state.catalog_fingerprint).replace_winner(previous_short_id, winner.short_id);
        }
        self.shared.write_staged.notify_one();
        state.stage_write(write)
    }

    fn is_accepting_writes(&self) -> bool {
        self.shared.state.lock().staged_bytes < self.shared.options.staged_budget_bytes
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
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

pub(crate) fn start_writer(
    shared: &Arc<Shared>,
    database: DatabaseWriter,
    lock_file: File,
    on_durable: DurableCallback,
) -> io::Result<StoreHandle> {
    let thread_shared = shared.clone();
    let builder = thread::Builder::new().name("store-writer".into());
    let thread = builder.spawn(move || {
        run_writer(&thread_shared, database, on_durable);
        let _ = lock_file.unlock();
    })?;
    Ok(StoreHandle {
        shared: shared.clone(),
        thread: Some(thread),
    })
}

fn run_writer(shared: &Shared, mut database: DatabaseWriter, mut on_durable: DurableCallback) {
    loop {
        let mut state = shared.state.lock();
        (shared.write_staged).wait_while(&mut state, |state| {
            state.queue.is_empty() && !state.is_closing
        });
        if state.is_closing {
            return;
        }
        let batch: Vec<_> = (state.queue.iter().take(MAX_COMMIT_WRITE_COUNT).cloned()).collect();
        drop(state);

        let started_at = Instant::now();
        let result = database.commit_writes(&batch);
        let mut state = shared.state.lock();
        if let Err(error) = result {
            state.metrics.write_error_count += 1;
            if (state.metrics.write_error.replace(error.to_string())).is_none() {
                tracing::warn!(%error, "cannot write to the store; retrying");
            }
            drop(state);
            thread::sleep(RETRY_INTERVAL);
            continue;
        }
        state.release_writes(batch.len());
        state.summary = database.totals.get_summary();
        state.metrics.write_error = None;
        state.metrics.commit_count += 1;
        state.metrics.commit_duration_us += started_at.elapsed().as_micros() as u64;
        state.metrics.durable_write_count += batch.len() as u64;
        state.metrics.history_bytes = database.totals.history_bytes;
        let sequence = state.durable_sequence;
        drop(state);
        on_durable(sequence);
        shared.write_finished.notify_all();
    }
}
