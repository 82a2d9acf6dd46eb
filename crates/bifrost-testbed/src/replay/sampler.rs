//! Samples bytes, resource usage and counters while the trace runs, and detects crashes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Replay;
use crate::clock_offsets::CLOCK_WINDOW_MS;
use crate::cluster::{ProcessUsage, read_process_usage};
use crate::history::Record;
use crate::report::PERIOD_STEP_MS;

/// Bytes of a peer that arrived recently are sampled at every tick, to separate its catch-up.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const RECENT_ARRIVAL_TIME: Duration = Duration::from_secs(10);
const TICKS_PER_BYTE_SAMPLE: usize = 50;
const TICKS_PER_USAGE_SAMPLE: usize = 600;
const TICKS_PER_PROGRESS_LINE: usize = 300;
/// The first and last samples of all peers are taken this long before the trace's ends.
const SAMPLE_LEAD_TIME: Duration = Duration::from_millis(500);
/// Bounds how long a stop event waits for `/metrics`.
const COUNTER_TIMEOUT: Duration = Duration::from_millis(500);
const SAMPLE_CONCURRENCY: usize = 8;

/// The cumulative figures of one process at one time.
pub(super) struct UsageSample {
    taken_at: Instant,
    usage: ProcessUsage,
    counters: BTreeMap<String, f64>,
}

impl UsageSample {
    /// Returns the sample of a process that starts now.
    pub fn create_zero() -> Self {
        Self {
            taken_at: Instant::now(),
            usage: ProcessUsage::default(),
            counters: BTreeMap::new(),
        }
    }
}

impl Replay {
    /// Waits for time 0, and discards what the setup and the warm-up used.
    pub(super) async fn sample_before_start(&self) {
        sleep_until(self.get_origin() - SAMPLE_LEAD_TIME).await;
        self.sample_all_usage().await;
        sleep_until(self.get_origin()).await;
        let emulator = self.cluster.get_emulator();
        emulator.take_statistics();
        for peer in 0..self.sessions.len() {
            emulator.take_byte_counts(peer);
        }
    }

    pub(super) async fn sample_periodically(self: Arc<Self>) {
        let end = self.get_origin() + self.scale_time(self.trace.header.duration_ms);
        let peers = self.cluster.list_managed_peers();
        let mut has_final_sample = false;
        for tick in 1.. {
            // The last byte sample must fall inside the trace, or it is not counted.
            let final_sample_at = end - TICK_INTERVAL;
            if !has_final_sample && Instant::now() + TICK_INTERVAL >= final_sample_at {
                sleep_until(final_sample_at).await;
                peers.iter().for_each(|&peer| self.sample_bytes(peer));
                self.record(self.cluster.get_emulator().take_statistics().into());
                self.sample_all_usage().await;
                let increments = std::mem::take(&mut *self.counter_increments.lock());
                self.record(Record::Counters { increments });
                has_final_sample = true;
            }
            sleep(TICK_INTERVAL).await;
            // Each peer has its own phase, so that sampling causes no load peak.
            for &peer in &peers {
                let arrived_at = self.sessions[peer].lock().arrived_at;
                let is_recent =
                    arrived_at.is_some_and(|arrived_at| arrived_at.elapsed() < RECENT_ARRIVAL_TIME);
                if is_recent || (tick + peer) % TICKS_PER_BYTE_SAMPLE == 0 {
                    self.detect_crash(peer);
                    self.sample_bytes(peer);
                }
                if !has_final_sample && (tick + peer) % TICKS_PER_USAGE_SAMPLE == 0 {
                    let replay = self.clone();
                    self.spawn_task(async move { replay.sample_usage(peer).await });
                }
            }
            if tick % TICKS_PER_PROGRESS_LINE == 0 {
                let online_count = self.cluster.list_online_honest_peers().len();
                eprintln!(
                    "{} s: {online_count} honest peers online",
                    self.get_time_us() / 1_000_000
                );
            }
        }
    }

    /// Lets a report of whole periods count exactly their bytes, and follow the drift of clocks.
    pub(super) async fn sample_bytes_at_period_ends(self: Arc<Self>) {
        for end_ms in
            (PERIOD_STEP_MS..self.trace.header.duration_ms).step_by(PERIOD_STEP_MS as usize)
        {
            sleep_until(self.get_origin() + self.scale_time(end_ms) - TICK_INTERVAL).await;
            for peer in self.cluster.list_managed_peers() {
                self.sample_bytes(peer);
            }
            if end_ms % CLOCK_WINDOW_MS == 0 {
                self.record(self.cluster.get_emulator().take_statistics().into());
            }
        }
    }

    pub(super) fn detect_crash(&self, peer: usize) {
        // While a peer starts or stops it has no client, and the call in progress reports its exit.
        if self.cluster.get_client(peer).is_ok()
            && let Some(status) = self.cluster.poll_crash(peer)
        {
            self.record_crash(
                peer,
                format!(
                    "the process ended with {status}: {}",
                    self.cluster.read_log_tail(peer)
                ),
            );
        }
    }

    pub(super) fn sample_bytes(&self, peer: usize) {
        let counts = self.cluster.get_emulator().take_byte_counts(peer);
        let is_measured = self.get_time_us() > 0 && !self.is_trace_over();
        if is_measured
            && counts.received + counts.sent > 0
            && self.trace.header.peers[peer].role.is_honest()
        {
            self.record(Record::Bytes {
                peer,
                received: counts.received,
                sent: counts.sent,
            });
        }
    }

    /// Records the usage of an honest running `peer` since its previous sample, if there is one.
    pub(super) async fn sample_usage(&self, peer: usize) {
        let (Ok(client), Some(process_id)) = (
            self.cluster.get_client(peer),
            self.cluster.get_process_id(peer),
        ) else {
            return;
        };
        if !self.trace.header.peers[peer].role.is_honest() {
            return;
        }
        let Ok(Ok(counters)) = timeout(COUNTER_TIMEOUT, client.get_counters()).await else {
            return;
        };
        let Some(usage) = read_process_usage(process_id) else {
            return;
        };
        let sample = UsageSample {
            taken_at: Instant::now(),
            usage,
            counters: counters.clone(),
        };
        let Some(previous) = self.sessions[peer].lock().last_usage.replace(sample) else {
            return;
        };
        let mut increments = self.counter_increments.lock();
        for (series, value) in counters {
            let increment = value - previous.counters.get(&series).unwrap_or(&0.0);
            *increments.entry(series).or_default() += increment.max(0.0);
        }
        let usage = ProcessUsage {
            cpu_us: usage.cpu_us.saturating_sub(previous.usage.cpu_us),
            run_queue_us: usage
                .run_queue_us
                .saturating_sub(previous.usage.run_queue_us),
            disk_written_bytes: usage
                .disk_written_bytes
                .saturating_sub(previous.usage.disk_written_bytes),
            private_bytes: usage.private_bytes,
        };
        self.record(Record::Usage {
            peer,
            elapsed_us: previous.taken_at.elapsed().as_micros() as u64,
            usage,
        });
    }

    /// Leaves the time that `peer` was paused out of its next usage sample.
    pub(super) fn restart_usage_interval(&self, peer: usize) {
        if let Some(sample) = &mut self.sessions[peer].lock().last_usage {
            sample.taken_at = Instant::now();
        }
    }

    async fn sample_all_usage(&self) {
        let peers = self.cluster.list_online_honest_peers();
        stream::iter(peers)
            .for_each_concurrent(SAMPLE_CONCURRENCY, |peer| self.sample_usage(peer))
            .await;
    }
}
