//! A second test of the five promises, with a workload, a log and checks of its own.
//!
//! Unlike a [`replay`](crate::replay), it also patches, deletes, reverts, imports, accepts
//! proposals, blocks, rolls back and removes a moderator, and it compares text exactly.

mod changes;
mod checks;
mod clients;
mod contents;
mod final_reads;
mod lineage;
mod log;
mod plan;
mod revocation;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use bifrost_trace::{Action, Event, StopMode};
use futures_util::future::{join_all, join3, try_join_all};
use serde_json::json;
use tokio::time::{Instant, sleep_until};

use crate::client::Method;
use crate::cluster::{Cluster, ClusterOptions, ProcessState, poll_until};
pub use checks::AuditReport;
use log::{Entry, Fact};
pub use plan::{AuditOptions, Plan};
use plan::{OWNER, REMOVED_MODERATOR, Request, VANDAL};

/// The promised time to convergence.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// One run. All its clients share one task.
struct Audit {
    cluster: Cluster,
    plan: Plan,
    started_at: Instant,
    entries: RefCell<Vec<Entry>>,
}

/// Runs the audit, and writes its log to `audit.jsonl` in the work directory.
pub async fn run_audit(cluster: ClusterOptions, options: &AuditOptions) -> Result<AuditReport> {
    let (plan, peer_count) = (Plan::generate(options)?, options.peer_count);
    let audit = Audit {
        cluster: Cluster::launch(cluster, &plan.trace.header.peers, &plan.trace.seeds).await?,
        plan,
        started_at: Instant::now(),
        entries: RefCell::default(),
    };
    for seed in &audit.plan.trace.seeds {
        audit.record_submission(OWNER, &seed.video, &json!(seed.description));
    }
    let result = tokio::select! {
        result = audit.run_phases() => result,
        _ = join_all((0..peer_count).map(|peer| audit.observe_peer(peer))) => unreachable!(),
    };
    let entries = audit.entries.take();
    let path = audit.cluster.get_work_directory().join("audit.jsonl");
    let mut writer = BufWriter::new(File::create(path)?);
    for entry in &entries {
        writeln!(writer, "{}", json!(entry))?;
    }
    writer.flush()?;
    let peer_ids = (0..peer_count).map(|peer| audit.cluster.get_peer_id(peer));
    let mut report = checks::check_log(&entries, &audit.plan, &peer_ids.collect::<Vec<_>>());
    report.convergence_ms = result?;
    Ok(report)
}

impl Audit {
    /// Returns the duration of each convergence.
    async fn run_phases(&self) -> Result<Vec<u128>> {
        self.run_workload().await;
        let mut convergence_ms = vec![self.wait_for_equal_winners().await];
        let peers = 0..self.cluster.get_specs().len();
        for peer in peers.clone() {
            if self.cluster.get_process_state(peer) == ProcessState::Stopped {
                self.apply_fault(&Action::Start { peer }).await?;
            }
        }
        convergence_ms.push(self.wait_for_equal_winners().await);
        self.wait_until_saved().await;
        self.roll_back_ring().await;
        convergence_ms.push(self.wait_for_equal_winners().await);
        self.read_outcomes_and_winners().await?;
        let recorded_ids = RefCell::default();
        try_join_all(peers.map(|peer| self.read_final_state(peer, &recorded_ids))).await?;
        Ok(convergence_ms)
    }

    async fn run_workload(&self) {
        let wait_until = |t_ms| sleep_until(self.started_at + Duration::from_millis(t_ms));
        let (calls, faults): (Vec<_>, Vec<_>) =
            (self.plan.trace.events.iter()).partition(|event| {
                matches!(event.action, Action::Edit { .. } | Action::Transfer { .. })
            });
        let mut faults_by_peer = BTreeMap::<_, Vec<&Event>>::new();
        for event in faults {
            faults_by_peer
                .entry(event.action.get_peer())
                .or_default()
                .push(event);
        }
        let faults = faults_by_peer.iter().map(async |(peer, events)| {
            for event in events {
                wait_until(event.t_ms).await;
                if let Err(error) = self.apply_fault(&event.action).await {
                    self.record_violation(peer.unwrap_or(OWNER), "crash", format!("{error:#}"));
                }
            }
        });
        let calls = calls.iter().map(async |event| {
            wait_until(event.t_ms).await;
            self.send_action(&event.action).await
        });
        let requests = self
            .plan
            .requests
            .iter()
            .map(async |(t_ms, peer, request)| {
                wait_until(*t_ms).await;
                self.send_request(*peer, request).await
            });
        join3(join_all(faults), join_all(calls), join_all(requests)).await;
    }

    async fn send_action(&self, action: &Action) -> Result<()> {
        match *action {
            Action::Edit {
                peer,
                ref video,
                ref description,
                protect,
            } => {
                let mut body = json!(description);
                body["protect"] = json!(protect);
                let request = Request::Edit {
                    video: video.clone(),
                    method: Method::PUT,
                    path_suffix: "",
                    body,
                };
                self.send_request(peer, &request).await
            }
            Action::Transfer {
                peer,
                partner,
                uploaded_bytes,
                downloaded_bytes,
            } => {
                let client = self.cluster.get_client(peer)?;
                self.record_now(
                    peer,
                    Fact::Transfer {
                        partner,
                        downloaded_bytes,
                    },
                );
                let partner_id = self.cluster.get_peer_id(partner);
                client
                    .post_transfers(&[(partner_id, uploaded_bytes, downloaded_bytes)])
                    .await
            }
            _ => Ok(()),
        }
    }

    async fn apply_fault(&self, action: &Action) -> Result<()> {
        let (cluster, emulator) = (&self.cluster, self.cluster.get_emulator());
        if let Some(peer) = action.get_peer() {
            self.record_crash(peer);
        }
        match *action {
            Action::Stop { peer, mode } => {
                cluster.stop_peer(peer, mode).await?;
                if mode == StopMode::Wipe {
                    self.record_now(peer, Fact::DiskLoss);
                }
            }
            Action::Start { peer } => {
                self.record_now(peer, Fact::Start);
                cluster.start_peer(peer).await?;
            }
            Action::Restore { peer } => {
                self.record_now(peer, Fact::DiskLoss);
                cluster.restore_disk(peer)?;
            }
            Action::Snapshot { peer } => cluster.snapshot_disk(peer)?,
            Action::Pause { peer } => cluster.pause_peer(peer)?,
            Action::Resume { peer } => cluster.resume_peer(peer)?,
            Action::DiskFull { peer } => cluster.set_disk_full(peer, true)?,
            Action::DiskFree { peer } => cluster.set_disk_full(peer, false)?,
            Action::ClockSkew { peer, offset_ms } => cluster.set_clock_offset(peer, offset_ms),
            Action::Partition { ref sides, one_way } => emulator.set_partition(sides, one_way),
            Action::Heal => emulator.heal_partition(),
            Action::Loss { peer, ratio } => emulator.set_loss(peer, ratio),
            Action::Bandwidth {
                peer,
                bits_per_second,
            } => emulator.set_bandwidth(peer, bits_per_second),
            Action::Edit { .. } | Action::Transfer { .. } => {}
        }
        Ok(())
    }

    /// Records a violation of `rule` unless `attempt` succeeds within the promised time.
    async fn require_success<F: Future<Output = Result<()>>>(
        &self,
        rule: &'static str,
        attempt: impl FnMut() -> F,
    ) {
        eprintln!("{} s: checking {rule}", self.started_at.elapsed().as_secs());
        if let Err(error) = poll_until(CONVERGENCE_TIMEOUT, POLL_INTERVAL, attempt).await {
            self.record_violation(OWNER, rule, format!("{error:#}"));
        }
    }

    /// Returns the milliseconds until every online peer shows the same version of every video.
    async fn wait_for_equal_winners(&self) -> u128 {
        let started_at = Instant::now();
        self.require_success("not_converged", || async {
            self.cluster.wait_for_convergence(Duration::ZERO).await?;
            let peers = self.cluster.list_online_honest_peers();
            let catalogs = try_join_all(peers.iter().map(|&peer| self.read_catalog(peer))).await?;
            for (peer, catalog) in peers.iter().zip(&catalogs) {
                for (left, right) in catalog.iter().zip(&catalogs[0]) {
                    ensure!(
                        left.version == right.version,
                        "peer {peer} shows {left:?}, not {right:?}"
                    );
                }
            }
            Ok(())
        })
        .await;
        started_at.elapsed().as_millis()
    }

    /// Waits until each queued edit is saved whose author is honest and has kept its disk.
    async fn wait_until_saved(&self) {
        self.require_success("never_saved", || async {
            let queued_edits = checks::list_queued_edits(&self.entries.borrow(), &self.plan);
            for (peer, submitted_us, edit_id) in queued_edits {
                let (client, path) = (
                    self.cluster.get_client(peer)?,
                    format!("/v1/edits/{edit_id}?local=true"),
                );
                let status = client.call_json(Method::GET, &path, None).await?;
                ensure!(
                    status["state"] == "saved",
                    "edit {edit_id} of peer {peer} is queued"
                );
                self.record_status(peer, submitted_us, &status);
            }
            Ok(())
        })
        .await;
    }

    /// The owner blocks the vandal and the ring, after which none of their versions may remain.
    async fn roll_back_ring(&self) {
        let targets = [self.plan.list_peers(false), vec![VANDAL]].concat();
        for &target in &targets {
            if let Err(error) = self
                .send_request(OWNER, &Request::Rollback { target })
                .await
            {
                return self.record_violation(OWNER, "rollback_refused", format!("{error:#}"));
            }
        }
        self.require_success("rollback_incomplete", || async {
            for winner in self.read_catalog(OWNER).await? {
                let author = self.cluster.find_peer(&winner.author);
                ensure!(
                    author.is_none_or(|peer| !targets.contains(&peer)),
                    "{winner:?} remains"
                );
            }
            Ok(())
        })
        .await;
        self.require_success("roles_differ", || async {
            let mut role_lists = BTreeSet::new();
            for peer in self.cluster.list_online_honest_peers() {
                let (client, mut roles) = (self.cluster.get_client(peer)?, Vec::new());
                for target in [REMOVED_MODERATOR, VANDAL, 5, 9] {
                    let path = format!("/v1/roles/{}", self.cluster.get_peer_id(target));
                    roles.push(
                        client.call_json(Method::GET, &path, None).await?["role"].to_string(),
                    );
                }
                role_lists.insert(roles);
            }
            ensure!(
                role_lists.len() == 1,
                "peers report the roles {role_lists:?}"
            );
            Ok(())
        })
        .await;
    }

    fn get_time_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    fn record_fact(&self, peer: usize, sent_us: u64, fact: Fact) {
        let received_us = self.get_time_us();
        self.entries.borrow_mut().push(Entry {
            peer,
            sent_us,
            received_us,
            fact,
        });
    }

    fn record_now(&self, peer: usize, fact: Fact) {
        self.record_fact(peer, self.get_time_us(), fact);
    }

    fn record_violation(&self, peer: usize, rule: &'static str, detail: String) {
        self.record_now(peer, Fact::Violation { rule, detail });
    }

    fn record_crash(&self, peer: usize) {
        if let Some(status) = self.cluster.poll_crash(peer) {
            let detail = format!("{status}: {}", self.cluster.read_log_tail(peer));
            self.record_violation(peer, "crash", detail);
        }
    }
}
