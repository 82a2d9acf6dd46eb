//! Honest newcomers start on suspect addresses, while a ring takes the suspects' shared rate of links.

use std::time::Duration;

use anyhow::{Result, ensure};
use bifrost_trace::StopMode;
use futures_util::future::{join, try_join_all};

use crate::stress::{OWNER, Stress};

const VIDEO_COUNT: usize = 500;
const NEWCOMER_COUNT: usize = 4;
const READY_TIMEOUT: Duration = Duration::from_secs(600);
const PUZZLE_COUNTER: &str = r#"bifrost_puzzles_total{kind="started"}"#;

impl Stress {
    pub(super) async fn run_suspects(&self) -> Result<()> {
        self.import_catalog(&self.generate_rows(0..VIDEO_COUNT))
            .await?;
        let (sybils, ticket) = (self.list_sybils(), self.cluster.fetch_guest_ticket().await);
        let newcomers = sybils.end - NEWCOMER_COUNT..sybils.end;
        let arguments = ["--behaviors", "spam,fill-slots,invalid-signatures"];
        let workload = async || {
            self.run_workload(0..VIDEO_COUNT, 5, self.scale_duration(60))
                .await;
            Ok(())
        };
        // The first ring makes all its addresses suspects, and the second leaves some of them free.
        let mut ring = self.start_ring(sybils.clone(), &ticket, &arguments).await?;
        self.send_spam_during(&mut ring, 0..VIDEO_COUNT, workload())
            .await?;
        ring.kill_process().await?;
        let mut ring = self
            .start_ring(
                sybils.start..newcomers.start,
                &ticket,
                &["--behaviors", "spam"],
            )
            .await?;
        let start_newcomer = async |peer| {
            self.sleep_randomly(20_000..40_000).await;
            self.start_until_ready(peer, READY_TIMEOUT).await?;
            let counters = self.cluster.get_client(peer)?.get_counters().await?;
            anyhow::Ok(counters.get(PUZZLE_COUNTER).copied().unwrap_or_default())
        };
        let starts = try_join_all(newcomers.clone().map(start_newcomer));
        let puzzle_counts = self
            .send_spam_during(&mut ring, 0..VIDEO_COUNT, async {
                join(starts, workload()).await.0
            })
            .await?;
        self.record_marker(
            OWNER,
            format!("puzzles of the newcomers: {puzzle_counts:?}"),
        );
        let has_puzzle = puzzle_counts.iter().any(|count| *count > 0.0);
        self.record_comparison(OWNER, "no_puzzle_needed", "the newcomers", true, has_puzzle);
        for peer in newcomers {
            self.require_success(peer, "locked_out", || async {
                let expected = self.cluster.wait_for_convergence(Duration::ZERO).await?;
                let status = self.cluster.get_client(peer)?.get_status().await?;
                ensure!(status.catalog_digest == expected, "{status:?}");
                Ok(())
            })
            .await;
            self.stop_peer(peer, StopMode::Term).await?;
        }
        self.check_ring_process(&mut ring)
    }
}
