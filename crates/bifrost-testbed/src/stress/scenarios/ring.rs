//! Honest members and guests edit, restart and lose their disks next to `bifrost-hostile`.

use std::time::{Duration, Instant};

use anyhow::Result;
use bifrost_trace::Role;
use futures_util::future::{join_all, try_join_all};
use serde_json::json;

use crate::stress::history::Fact;
use crate::stress::text::format_video_id;
use crate::stress::{OWNER, Stress};

const BEHAVIORS: &str =
    "inflate-reports,spam,discard-custody,withhold,fill-slots,invalid-signatures,rotate-identities";
/// An honest peer that takes longer to become ready counts as locked out.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const RING_UPLOAD_BYTES: u64 = 100_000_000;
const VIDEO_COUNT: usize = 500;
/// The peers from this one on edit after long pauses, while the members before it are reachable.
const FIRST_PAUSED_PEER: usize = 6;

impl Stress {
    pub(super) async fn run_ring(&self) -> Result<()> {
        self.import_catalog(&self.generate_rows(0..VIDEO_COUNT))
            .await?;
        let ticket = self.cluster.fetch_guest_ticket().await;
        let arguments = ["--behaviors", BEHAVIORS, "--rotation-interval-s", "120"];
        let mut ring = self
            .start_ring(self.list_sybils(), &ticket, &arguments)
            .await?;
        let owner = self.cluster.get_client(OWNER)?;
        owner
            .post_transfers(&[(&ring.peer_ids[0], 0, RING_UPLOAD_BYTES)])
            .await?;

        let duration = self.scale_duration(180);
        let end = Instant::now() + duration;
        let faults = self.list_peers().skip(1).map(async |peer| {
            if peer >= FIRST_PAUSED_PEER {
                self.sleep_randomly(0..8000).await;
                self.edit_after_pause(peer).await?;
            }
            self.inject_faults(peer, end, Some(READY_TIMEOUT)).await
        });
        let workload = self.run_workload(0..VIDEO_COUNT, 5, duration);
        let send_spam = self.send_spam_during(&mut ring, 0..VIDEO_COUNT, async {
            tokio::time::sleep_until(end.into()).await;
            Ok(())
        });
        let (spam_result, fault_result, ()) =
            tokio::join!(send_spam, try_join_all(faults), workload);
        spam_result.and(fault_result)?;

        // The ring keeps its links during these checks.
        let paused_peers = self.list_peers().skip(FIRST_PAUSED_PEER);
        try_join_all(paused_peers.map(|peer| self.edit_after_pause(peer))).await?;
        self.require_convergence().await;
        for peer in self.list_peers() {
            let (client, mut credit_bytes) = (self.cluster.get_client(peer)?, 0);
            for ring_id in &ring.peer_ids {
                credit_bytes += client.get_credit_bytes(ring_id).await?;
            }
            let subject = format!("credit_bytes {credit_bytes}");
            self.record_comparison(
                peer,
                "ring_credit_exceeds_uploads",
                &subject,
                false,
                credit_bytes > RING_UPLOAD_BYTES,
            );
            if self.cluster.get_specs()[peer].role != Role::Guest {
                let status = self
                    .put_description(peer, &format_video_id(peer), &self.generate_description())
                    .await?;
                self.record_comparison(
                    peer,
                    "locked_out",
                    "a member's edit",
                    &json!("saved"),
                    &status["state"],
                );
            }
        }
        self.require_saved_edits().await;
        self.require_convergence().await;
        self.compare_custodian_roles();
        self.check_ring_process(&mut ring)
    }

    /// Edits while `peer` has lost all its links, and the ring competes with members to replace them.
    async fn edit_after_pause(&self, peer: usize) -> Result<()> {
        self.cluster.pause_peer(peer)?;
        self.sleep_randomly(20_000..30_000).await;
        self.cluster.resume_peer(peer)?;
        self.record_marker(peer, "resumed".into());
        let edits = (0..10).map(async |index| {
            tokio::time::sleep(Duration::from_millis(200) * index).await;
            let video = format_video_id(self.draw_number(0..VIDEO_COUNT));
            self.put_description(peer, &video, &self.generate_description())
                .await
        });
        join_all(edits).await;
        Ok(())
    }

    /// The owner is always reachable, so guests alone must not have saved any other peer's edit.
    fn compare_custodian_roles(&self) {
        let specs = self.cluster.get_specs();
        let is_member =
            |&peer: &usize| specs.get(peer).is_some_and(|spec| spec.role != Role::Guest);
        let entries = self.entries.borrow().clone();
        for entry in entries.iter().filter(|entry| entry.peer != OWNER) {
            if let Fact::Status {
                version,
                is_saved: true,
                custodians,
                ..
            } = &entry.fact
            {
                let subject = format!(
                    "edit {} of {} us has a member as custodian",
                    version.edit_id, entry.sent_us
                );
                self.record_comparison(
                    entry.peer,
                    "saved_by_guests_alone",
                    &subject,
                    true,
                    custodians.iter().any(is_member),
                );
            }
        }
    }
}
