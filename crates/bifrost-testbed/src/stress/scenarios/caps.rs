//! The smallest disk and download caps, with more winners and retained edits than fit.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bifrost_trace::{Role, StopMode};
use futures_util::future::{join, try_join_all};

use crate::stress::history::Fact;
use crate::stress::{CONVERGENCE_TIMEOUT, OWNER, Stress};

const EDITED_VIDEO_COUNT: usize = 500;
/// This peer downloads the whole catalog under the download cap.
const DOWNLOADER: usize = 5;
/// A custodian refuses all edits from 9 MB on, which the full catalog takes. This leaves room for the first edits.
const MAX_UNFILLED_STORE_BYTES: u64 = 8_000_000;

impl Stress {
    pub(super) async fn run_caps(&self) -> Result<()> {
        let rows = self.generate_rows(0..self.scale_count(8000) + EDITED_VIDEO_COUNT);
        self.require_saved_edits_under_caps(rows.len()).await?;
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
            self.write_caps(peer)?;
            if is_downloader {
                self.cluster.start_peer(peer).await?;
            } else {
                self.start_until_ready(peer, CONVERGENCE_TIMEOUT).await?;
            }
        }
        let disk = self.get_document(OWNER, "/v1/disk").await?;
        let get_bytes = |name| {
            disk[name]
                .as_u64()
                .with_context(|| format!("no {name} in {disk}"))
        };
        let has_custody_space =
            get_bytes("total_bytes")? - get_bytes("search_bytes")? < MAX_UNFILLED_STORE_BYTES;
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
            if has_custody_space
                && self.cluster.get_specs()[peer].role == Role::Member
                && peer != DOWNLOADER
            {
                self.require_first_edit_saved(peer, capped_since_us).await?;
            }
        }
        // Custodians refuse edits beyond their share of the limit. Without it, all must become saved.
        for peer in self.list_peers() {
            std::fs::remove_file(self.cluster.get_data_directory(peer).join("config.toml"))?;
            self.kill_and_start_peer(peer).await?;
        }
        // A guest's unendorsed edits exceed its total and rate, so they are saved only once it is a member.
        for peer in self.list_peers() {
            if self.cluster.get_specs()[peer].role == Role::Guest {
                self.require_endorsed_edits_saved(peer).await;
                let peer_id = self.cluster.get_peer_id(peer).to_string();
                (self.cluster.get_client(OWNER)?.set_role(&peer_id, "member")).await?;
            }
        }
        Ok(())
    }

    async fn require_endorsed_edits_saved(&self, guest: usize) {
        self.require_success(guest, "never_saved", || async {
            let mut query = Some(String::new());
            while let Some(text) = query {
                let page =
                    (self.get_document(guest, &format!("/v1/edits?limit=100{text}"))).await?;
                for edit in page["edits"].as_array().context("no edits in the page")? {
                    ensure!(
                        edit["endorser"].is_null() || edit["state"] == "saved",
                        "{edit}"
                    );
                }
                query = (page["next_cursor"].as_str()).map(|cursor| format!("&cursor={cursor}"));
            }
            Ok(())
        })
        .await;
    }

    fn write_caps(&self, peer: usize) -> Result<()> {
        let path = self.cluster.get_data_directory(peer).join("config.toml");
        Ok(std::fs::write(
            path,
            "disk_limit = \"10 MB\"\ndownload_limit = \"100 KB\"\n",
        )?)
    }

    /// Requires that capped peers with empty stores save one edit of each member, of the videos from
    /// `first_video_index`. Then removes the caps.
    async fn require_saved_edits_under_caps(&self, first_video_index: usize) -> Result<()> {
        for peer in self.list_peers() {
            self.stop_peer(peer, StopMode::Kill).await?;
            self.write_caps(peer)?;
            self.start_until_ready(peer, CONVERGENCE_TIMEOUT).await?;
        }
        let since_us = self.get_time_us();
        let rows = self.generate_rows(first_video_index..first_video_index + self.list_peers().end);
        for (peer, (video, description)) in rows.iter().enumerate() {
            if self.cluster.get_specs()[peer].role == Role::Member {
                self.put_description(peer, video, description).await?;
                self.require_first_edit_saved(peer, since_us).await?;
            }
        }
        for peer in self.list_peers() {
            self.stop_peer(peer, StopMode::Kill).await?;
            std::fs::remove_file(self.cluster.get_data_directory(peer).join("config.toml"))?;
            self.start_until_ready(peer, CONVERGENCE_TIMEOUT).await?;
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
