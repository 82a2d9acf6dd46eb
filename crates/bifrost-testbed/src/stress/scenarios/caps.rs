//! The smallest disk and download caps, with more winners and retained edits than fit.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bifrost_trace::{Role, StopMode};
use futures_util::future::{join, try_join_all};

use crate::stress::history::Fact;
use crate::stress::{CONVERGENCE_TIMEOUT, Stress};

const EDITED_VIDEO_COUNT: usize = 500;
/// This peer downloads the whole catalog under the download cap.
const DOWNLOADER: usize = 5;

impl Stress {
    pub(super) async fn run_caps(&self) -> Result<()> {
        let rows = self.generate_rows(0..self.scale_count(8000) + EDITED_VIDEO_COUNT);
        self.import_catalog(&rows).await?;
        for peer in self.list_peers() {
            let is_downloader = peer == DOWNLOADER;
            let mode = if is_downloader {
                StopMode::Wipe
            } else {
                StopMode::Kill
            };
            self.stop_peer(peer, mode).await?;
            if is_downloader {
                let ticket = self.cluster.fetch_guest_ticket().await;
                self.cluster
                    .run_subcommand(peer, "join", &[&ticket])
                    .await?;
            }
            let settings = "disk_limit = \"10 MB\"\ndownload_limit = \"100 KB\"\n";
            std::fs::write(
                self.cluster.get_data_directory(peer).join("config.toml"),
                settings,
            )?;
            if is_downloader {
                self.cluster.start_peer(peer).await?;
            } else {
                self.start_until_ready(peer, CONVERGENCE_TIMEOUT).await?;
            }
        }
        let capped_since_us = self.get_time_us();
        let duration = self.scale_duration(150);
        let end = Instant::now() + duration;
        let kills = self.list_peers().map(async |peer| {
            while Instant::now() + duration / 3 < end {
                self.sleep_randomly(1..duration.as_millis() as usize / 3)
                    .await;
                self.kill_and_start_peer(peer).await?;
            }
            anyhow::Ok(())
        });
        join(
            try_join_all(kills),
            self.run_workload(0..EDITED_VIDEO_COUNT, 70, duration),
        )
        .await
        .0?;
        self.require_convergence().await;
        for peer in self.list_peers() {
            self.record_marker(peer, self.get_document(peer, "/v1/disk").await?.to_string());
            self.compare_export(peer, "imported_row_lost", &rows[EDITED_VIDEO_COUNT..])
                .await?;
            if self.cluster.get_specs()[peer].role == Role::Member && peer != DOWNLOADER {
                self.require_first_edit_saved(peer, capped_since_us).await?;
            }
        }
        // Custodians refuse edits beyond their share of the limit. Without it, all must become saved.
        for peer in self.list_peers() {
            std::fs::remove_file(self.cluster.get_data_directory(peer).join("config.toml"))?;
            self.kill_and_start_peer(peer).await?;
        }
        Ok(())
    }

    /// Requires that the first edit of `peer` after `since_us` is saved: it is within any share.
    async fn require_first_edit_saved(&self, peer: usize, since_us: u64) -> Result<()> {
        let path = (self.entries.borrow().iter())
            .filter(|entry| entry.peer == peer && entry.sent_us >= since_us)
            .find_map(|entry| match &entry.fact {
                Fact::Status { version, .. } => {
                    Some(format!("/v1/edits/{}?local=true", version.edit_id))
                }
                _ => None,
            })
            .with_context(|| format!("peer {peer} accepted no edit under disk_limit"))?;
        self.require_success(peer, "never_saved", || async {
            let status = self.get_document(peer, &path).await?;
            ensure!(status["state"] == "saved", "{status}");
            Ok(())
        })
        .await;
        Ok(())
    }
}
