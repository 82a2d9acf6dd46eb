//! Kills while a large catalog is imported and downloaded, and while the store's dictionary appears.

use std::time::Duration;

use anyhow::{Result, ensure};
use bifrost_trace::StopMode;
use futures_util::future::{join, try_join_all};

use crate::cluster::poll_until;
use crate::stress::{CONVERGENCE_TIMEOUT, OWNER, Stress};

const DOWNLOADERS: [usize; 3] = [3, 4, 5];
/// A peer is killed when it has these percentages of the catalog.
const KILL_PERCENTAGES: [usize; 8] = [2, 20, 45, 68, 71, 72, 80, 95];
/// A smaller file `store/dictionary` holds no trained dictionary.
const MIN_DICTIONARY_BYTES: u64 = 1024;

impl Stress {
    pub(super) async fn run_first_download(&self) -> Result<()> {
        let rows = self.generate_rows(0..self.scale_count(70_000));
        let edited_videos = rows.len()..rows.len() + 200;
        for peer in DOWNLOADERS {
            self.stop_peer(peer, StopMode::Wipe).await?;
        }
        let import = async {
            for rows in rows.chunks(10_000) {
                // An import may be repeated after an interruption.
                poll_until(CONVERGENCE_TIMEOUT, Duration::from_secs(1), || {
                    self.import_rows(OWNER, rows)
                })
                .await?;
            }
            anyhow::Ok(())
        };
        let kills = try_join_all([OWNER, 1].map(|peer| self.kill_while_growing(peer, rows.len())));
        tokio::try_join!(import, kills)?;
        self.require_convergence().await;

        let downloads = DOWNLOADERS.map(async |peer| {
            self.cluster
                .get_emulator()
                .set_bandwidth(Some(peer), [0, 100_000_000, 30_000_000][peer % 3]);
            self.cluster.start_peer(peer).await?;
            self.kill_while_growing(peer, rows.len()).await
        });
        let workload = self.run_workload(edited_videos, 10, self.scale_duration(60));
        join(try_join_all(downloads), workload).await.0?;
        self.require_convergence().await;
        for peer in self.list_peers() {
            self.kill_and_start_peer(peer).await?;
            self.cluster.wait_for_status(peer, |_| true).await?;
            self.compare_export(peer, "imported_row_lost", &rows)
                .await?;
        }
        Ok(())
    }

    /// Kills `peer` at each of [`KILL_PERCENTAGES`], and when its store writes a trained dictionary.
    async fn kill_while_growing(&self, peer: usize, video_count: usize) -> Result<()> {
        let store_directory = self.cluster.get_data_directory(peer).join("store");
        let find_dictionary = || {
            let files = std::fs::read_dir(&store_directory)
                .into_iter()
                .flatten()
                .flatten();
            files
                .filter(|file| file.file_name().to_string_lossy().contains("dictionary"))
                .any(|file| {
                    file.metadata()
                        .is_ok_and(|metadata| metadata.len() >= MIN_DICTIONARY_BYTES)
                })
        };
        let mut thresholds = KILL_PERCENTAGES
            .map(|percent| (video_count * percent / 100) as u64)
            .to_vec();
        let mut has_dictionary = false;
        while let Some(&threshold) = thresholds.first() {
            let count = poll_until(CONVERGENCE_TIMEOUT, Duration::from_millis(2), || async {
                let count = self
                    .cluster
                    .get_client(peer)?
                    .get_status()
                    .await?
                    .video_count;
                let is_due = count >= threshold || (!has_dictionary && find_dictionary());
                ensure!(is_due, "video_count {count} is below {threshold}");
                Ok(count)
            })
            .await?;
            thresholds.retain(|&threshold| threshold > count);
            has_dictionary = find_dictionary();
            self.kill_and_start_peer(peer).await?;
            let later_count = self
                .cluster
                .get_client(peer)?
                .get_status()
                .await?
                .video_count;
            let subject =
                format!("video_count {count}, then {later_count}; has_dictionary {has_dictionary}");
            self.record_comparison(
                peer,
                "video_count_decreased",
                &subject,
                false,
                later_count < count,
            );
            self.record_marker(peer, subject);
        }
        Ok(())
    }
}
