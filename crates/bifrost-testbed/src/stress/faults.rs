//! Recorded faults of single peers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bifrost_trace::StopMode;

use super::Stress;
use super::history::Fact;
use crate::cluster::poll_until;

impl Stress {
    /// Records a violation if the process of `peer` has ended by itself.
    pub(super) fn check_process(&self, peer: usize) {
        let status = self.cluster.poll_crash(peer);
        let error = status.map(|status| format!("{status}: {}", self.cluster.read_log_tail(peer)));
        self.record_comparison(peer, "crash", "the exit status", None, error);
    }

    pub(super) async fn stop_peer(&self, peer: usize, mode: StopMode) -> Result<()> {
        self.check_process(peer);
        self.cluster.stop_peer(peer, mode).await?;
        self.record_marker(peer, format!("stopped by {mode:?}"));
        if mode == StopMode::Wipe {
            self.record_fact(peer, self.get_time_us(), Fact::DiskLoss);
        }
        Ok(())
    }

    pub(super) async fn kill_and_start_peer(&self, peer: usize) -> Result<()> {
        self.stop_peer(peer, StopMode::Kill).await?;
        self.cluster.start_peer(peer).await.map(drop)
    }

    /// Starts `peer`, and fails unless it is ready within `timeout`.
    pub(super) async fn start_until_ready(&self, peer: usize, timeout: Duration) -> Result<()> {
        let (sent_us, started_at) = (self.get_time_us(), Instant::now());
        self.cluster.start_peer(peer).await?;
        let status = poll_until(timeout, Duration::from_millis(50), || async {
            let status = self.get_document(peer, "/v1/status").await?;
            ensure!(status["state"] == "ready", "{status}");
            Ok(status)
        })
        .await?;
        let partners = self.find_peers(&status["sync"]["partners"]);
        self.record_marker(
            peer,
            format!("ready in {:.1?} with {partners:?}", started_at.elapsed()),
        );
        self.record_fact(peer, sent_us, Fact::Ready { partners });
        Ok(())
    }

    /// Kills, stops, pauses, wipes and restores `peer` until `end`, and leaves it running. Each start
    /// must reach `ready` within `ready_timeout`; without that limit, a fault may hit a syncing peer.
    pub(super) async fn inject_faults(
        &self,
        peer: usize,
        end: Instant,
        ready_timeout: Option<Duration>,
    ) -> Result<()> {
        let mut has_snapshot = false;
        loop {
            let max_interval_ms = self.scale_count(90_000).max(2);
            let due_at =
                Instant::now() + Duration::from_millis(self.draw_number(1..max_interval_ms) as u64);
            if due_at >= end {
                return Ok(());
            }
            tokio::time::sleep_until(due_at.into()).await;
            match self.draw_number(0..10) {
                0 | 1 => {
                    self.record_marker(peer, "paused".into());
                    self.cluster.pause_peer(peer)?;
                    self.sleep_randomly(1..max_interval_ms / 4 + 2).await;
                    self.cluster.resume_peer(peer)?;
                    continue;
                }
                2 => self.stop_peer(peer, StopMode::Wipe).await?,
                3..=5 if has_snapshot => {
                    self.stop_peer(peer, StopMode::Kill).await?;
                    self.record_fact(peer, self.get_time_us(), Fact::DiskLoss);
                    self.record_marker(peer, "restored".into());
                    self.cluster.restore_disk(peer)?;
                }
                kind => {
                    self.stop_peer(
                        peer,
                        if kind == 9 {
                            StopMode::Term
                        } else {
                            StopMode::Kill
                        },
                    )
                    .await?;
                    self.cluster.snapshot_disk(peer)?;
                    has_snapshot = true;
                }
            }
            self.sleep_randomly(1..max_interval_ms / 8 + 2).await;
            let timeout = ready_timeout.unwrap_or(Duration::from_secs(30));
            let result = self.start_until_ready(peer, timeout).await;
            if ready_timeout.is_some() {
                self.record_outcome(peer, "locked_out", "a start", result);
            }
            self.cluster.get_client(peer)?;
        }
    }
}
