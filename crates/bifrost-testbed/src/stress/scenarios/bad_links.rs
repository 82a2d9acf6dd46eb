//! Minutes of heavy loss and slow links, with partitions and failing peers.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join3, try_join_all};

use crate::stress::{OWNER, Stress};

impl Stress {
    pub(super) async fn run_bad_links(&self) -> Result<()> {
        let (video_count, duration) = (self.scale_count(1000), self.scale_duration(240));
        self.import_catalog(&self.generate_rows(0..video_count))
            .await?;
        let (emulator, end) = (self.cluster.get_emulator(), Instant::now() + duration);
        for peer in self.list_peers().filter(|peer| peer % 3 == 1) {
            let bits_per_second = self.draw_number(100_000..300_000) as u64;
            self.record_marker(peer, format!("{bits_per_second} bit/s"));
            emulator.set_bandwidth(Some(peer), bits_per_second);
        }
        let change_network = async {
            while Instant::now() < end {
                let loss_percent = self.draw_number(5..25);
                emulator.set_loss(None, loss_percent as f64 / 100.0);
                self.record_marker(OWNER, format!("{loss_percent}% loss"));
                tokio::time::sleep(duration / 12).await;
                let sides: (Vec<_>, Vec<_>) =
                    self.list_peers().partition(|_| self.draw_number(0..3) == 0);
                self.record_marker(OWNER, format!("partition {sides:?}"));
                emulator.set_partition(&[sides.0, sides.1], self.draw_number(0..4) == 0);
                tokio::time::sleep(duration / 12).await;
                emulator.heal_partition();
                tokio::time::sleep(duration / 12).await;
            }
        };
        let faults = self
            .list_peers()
            .map(|peer| self.inject_faults(peer, end, None));
        let workload = self.run_workload(0..video_count, 5, duration);
        join3(try_join_all(faults), change_network, workload)
            .await
            .0?;

        // The promise holds on links that stay slow and lossy.
        emulator.set_loss(None, 0.1);
        self.require_convergence().await;
        self.require_saved_edits().await;
        emulator.set_loss(None, 0.0);
        self.run_workload(0..video_count, 5, Duration::from_secs(2))
            .await;
        Ok(())
    }
}
