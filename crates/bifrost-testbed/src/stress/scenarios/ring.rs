//! Honest members and guests edit, restart and lose their disks next to `bifrost-hostile`.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bifrost_trace::Role;
use futures_util::future::{join_all, try_join_all};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::stress::history::{Fact, get_string};
use crate::stress::text::format_video_id;
use crate::stress::{OWNER, Stress};

const BEHAVIORS: &str =
    "inflate-reports,spam,discard-custody,withhold,fill-slots,invalid-signatures,rotate-identities";
/// 5,000 edits a minute.
const SPAM_INTERVAL: Duration = Duration::from_millis(12);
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
        let sybils = self.list_peers().end..self.cluster.get_specs().len();
        let addresses = self.cluster.get_emulator().get_addresses();
        let identities = sybils.clone().map(|peer| {
            json!({"peer": peer, "listen": addresses.get_listen_address(peer), "advertise": addresses.get_advertised_address(peer)})
        });
        let configuration = json!({
            "ticket": self.cluster.fetch_guest_ticket().await,
            "peer_ids": self.list_peers().map(|peer| self.cluster.get_peer_id(peer)).collect::<Vec<_>>(),
            "identities": identities.collect::<Vec<_>>(),
        });
        let program = self.binary.with_file_name("bifrost-hostile");
        let log =
            std::fs::File::create(self.cluster.get_work_directory().join("logs/hostile.log"))?;
        let mut ring = tokio::process::Command::from(self.cluster.build_command(&program))
            .args(["--behaviors", BEHAVIORS, "--rotation-interval-s", "120"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            .kill_on_drop(true)
            .spawn()?;
        let mut input = ring.stdin.take().context("stdin is piped")?;
        let mut lines = BufReader::new(ring.stdout.take().context("stdout is piped")?).lines();
        input
            .write_all(format!("{configuration}\n").as_bytes())
            .await?;
        let mut ring_ids = Vec::new();
        for _ in sybils.clone() {
            let line = lines.next_line().await?.with_context(|| {
                format!("{} ended early; see logs/hostile.log", program.display())
            })?;
            ring_ids.push(get_string(
                &serde_json::from_str::<Value>(&line)?,
                "peer_id",
            ));
        }
        tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
        let owner = self.cluster.get_client(OWNER)?;
        owner
            .post_transfers(&[(&ring_ids[0], 0, RING_UPLOAD_BYTES)])
            .await?;

        let duration = self.scale_duration(180);
        let end = Instant::now() + duration;
        let send_spam = async {
            let (mut interval, mut request) = (tokio::time::interval(SPAM_INTERVAL), 0);
            while interval.tick().await < end.into() {
                let (peer, video) = (
                    self.draw_number(sybils.clone()),
                    format_video_id(self.draw_number(0..VIDEO_COUNT)),
                );
                let description = self.generate_description();
                self.record_submission(peer, &video, &description);
                let event = json!({
                    "request": request, "t_ms": 0, "op": "edit", "peer": peer, "video": video,
                    "title": description.title, "tags": description.tags, "synopsis": description.synopsis,
                });
                input.write_all(format!("{event}\n").as_bytes()).await?;
                request += 1;
            }
            anyhow::Ok(())
        };
        let faults = self.list_peers().skip(1).map(async |peer| {
            if peer >= FIRST_PAUSED_PEER {
                self.sleep_randomly(0..8000).await;
                self.edit_after_pause(peer).await?;
            }
            self.inject_faults(peer, end, Some(READY_TIMEOUT)).await
        });
        let workload = self.run_workload(0..VIDEO_COUNT, 5, duration);
        let (spam_result, fault_result, ()) =
            tokio::join!(send_spam, try_join_all(faults), workload);
        spam_result.and(fault_result)?;

        // The ring keeps its links during these checks.
        let paused_peers = self.list_peers().skip(FIRST_PAUSED_PEER);
        try_join_all(paused_peers.map(|peer| self.edit_after_pause(peer))).await?;
        self.require_convergence().await;
        for peer in self.list_peers() {
            let (client, mut credit_bytes) = (self.cluster.get_client(peer)?, 0);
            for ring_id in &ring_ids {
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
        self.record_comparison(
            OWNER,
            "crash",
            "the ring has ended",
            false,
            ring.try_wait()?.is_some(),
        );
        Ok(())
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
