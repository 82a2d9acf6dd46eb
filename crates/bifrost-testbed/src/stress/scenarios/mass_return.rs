//! Most peers return at once, and only one of them reaches the peers that stayed current.

use std::time::Duration;

use anyhow::Result;
use bifrost_trace::StopMode;
use futures_util::future::{join, try_join_all};

use crate::stress::{OWNER, Stress};

/// The peers before this one stay online. This one alone reaches both them and the others.
const BRIDGE: usize = 4;
const BRIDGE_BITS_PER_SECOND: u64 = 500_000;
const VIDEO_COUNT: usize = 1000;
const ROUND_COUNT: usize = 3;
const READY_TIMEOUT: Duration = Duration::from_secs(600);

impl Stress {
    pub(super) async fn run_mass_return(&self) -> Result<()> {
        self.import_catalog(&self.generate_rows(0..VIDEO_COUNT))
            .await?;
        let (emulator, distant_peers) = (
            self.cluster.get_emulator(),
            BRIDGE + 1..self.list_peers().end,
        );
        for _ in 0..self.scale_count(ROUND_COUNT) {
            self.run_workload(0..VIDEO_COUNT, 5, Duration::from_secs(10))
                .await;
            self.require_saved_edits().await;
            self.require_convergence().await;
            for peer in BRIDGE..distant_peers.end {
                self.stop_peer(peer, StopMode::Kill).await?;
            }
            let rows = self.generate_rows(0..VIDEO_COUNT);
            self.import_rows(self.draw_number(1..BRIDGE), &rows).await?;
            self.require_convergence().await;
            let current_winners = self.read_catalog(OWNER, false).await?;

            emulator.set_partition(
                &[(0..BRIDGE).collect(), distant_peers.clone().collect()],
                false,
            );
            // The bridge's catch-up then outlasts the others' grace period.
            emulator.set_bandwidth(Some(BRIDGE), BRIDGE_BITS_PER_SECOND);
            let start_distant_peer = async |peer| {
                self.sleep_randomly(0..2000).await;
                self.start_until_ready(peer, READY_TIMEOUT).await?;
                let winners = self.read_catalog(peer, false).await?;
                let pairs = winners.iter().zip(&current_winners);
                let stale_count = pairs
                    .filter(|(winner, current)| winner.version < current.version)
                    .count();
                self.record_comparison(peer, "ready_while_stale", "old winners", 0, stale_count);
                anyhow::Ok(())
            };
            let (bridge_result, distant_result) = join(
                self.start_until_ready(BRIDGE, READY_TIMEOUT),
                try_join_all(distant_peers.clone().map(start_distant_peer)),
            )
            .await;
            bridge_result.and(distant_result)?;
            emulator.set_bandwidth(Some(BRIDGE), 0);
            emulator.heal_partition();
        }
        Ok(())
    }
}
