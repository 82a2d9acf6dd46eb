//! After the trace: undo all faults, wait for convergence, bring every peer back, and audit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bifrost_trace::Action;
use bifrost_trace::measure::DELIVERY_GRACE_US;
use futures_util::{StreamExt, stream};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep_until};

use super::Replay;
use super::probes::PROBE_KIND_COUNT;
use crate::check::audit_changes;
use crate::cluster::setup::SETUP_CONCURRENCY;
use crate::history::{Phase, ReadPurpose, Record};

/// Digests are read in rounds at multiples of this, so that the rounds of all shards coincide.
const ROUND_INTERVAL_US: u64 = 500_000;
/// Peers at which every audited video is read, per shard.
const AUDITED_PEER_COUNT: usize = 4;
const FINAL_PROBE_COUNT: usize = 10 * PROBE_KIND_COUNT;
/// Viewers whose ring credit is read at the end, per shard.
const CREDIT_VIEWER_COUNT: usize = 32;

impl Replay {
    pub(super) async fn run_final_phases(self: &Arc<Self>, is_restart: bool) {
        self.undo_faults();
        let trace_end = self.get_origin() + self.scale_time(self.trace.header.duration_ms);
        let grace_end = trace_end + self.scale_time(DELIVERY_GRACE_US / 1000);
        let quiet_deadline = grace_end.max(trace_end + self.options.settle_timeout);
        eprintln!("the trace is over; waiting for convergence");
        self.poll_digests(Phase::Quiet, grace_end, quiet_deadline)
            .await;
        self.record(Record::MeasurementEnd);

        let returned_deadline = Instant::now() + self.options.settle_timeout;
        self.ensure_honest_peers_running().await;
        self.poll_digests(Phase::Returned, Instant::now(), returned_deadline)
            .await;
        self.roll_back_leaked_invite().await;
        eprintln!("auditing");
        self.audit_catalogs().await;
        self.refresh_unsaved_edits().await;
        self.audit_holdings(is_restart).await;
        self.audit_saved_changes().await;
        self.run_final_probes().await;
        self.cluster
            .list_managed_peers()
            .into_iter()
            .for_each(|peer| self.detect_crash(peer));
    }

    fn undo_faults(&self) {
        let last_partition_change = (self.trace.events.iter().map(|event| &event.action))
            .rfind(|action| matches!(action, Action::Partition { .. } | Action::Heal));
        if let Some(Action::Partition { .. }) = last_partition_change {
            self.apply_network_action(&Action::Heal);
        }
        self.cluster.get_emulator().set_loss(None, 0.0);
        for peer in self.cluster.list_managed_peers() {
            if let Err(error) = self.cluster.set_disk_full(peer, false) {
                self.record_failure(peer, "trace event", &error);
            }
        }
    }

    /// Returns once the peers agree, but not before `earliest`. A shard cannot see whether all
    /// agree, so it polls until `deadline`.
    pub(super) async fn poll_digests(&self, phase: Phase, earliest: Instant, deadline: Instant) {
        loop {
            let round = self.get_time_us().max(0) as u64 / ROUND_INTERVAL_US + 1;
            sleep_until(self.get_origin() + Duration::from_micros(round * ROUND_INTERVAL_US)).await;
            let mut peers_by_digest = BTreeMap::<_, Vec<_>>::new();
            for (peer, status) in self.cluster.fetch_statuses().await {
                let digest = status
                    .ok()
                    .filter(|status| status.is_ready())
                    .map(|status| status.catalog_digest);
                peers_by_digest
                    .entry(digest.unwrap_or_default())
                    .or_default()
                    .push(peer);
            }
            let has_converged = self.shard.count == 1
                && peers_by_digest.len() <= 1
                && !peers_by_digest.contains_key("");
            self.record(Record::Digests {
                phase,
                round,
                peers_by_digest,
            });
            if Instant::now() >= if has_converged { earliest } else { deadline } {
                return;
            }
        }
    }

    /// Starts or resumes every honest peer that was ever online: any of them may hold a saved edit.
    async fn ensure_honest_peers_running(self: &Arc<Self>) {
        self.cluster.get_emulator().set_bandwidth(None, 0);
        let peers = self
            .cluster
            .list_managed_peers()
            .into_iter()
            .filter(|&peer| {
                let spec = self.trace.header.peers[peer];
                spec.role.is_honest()
                    && (spec.online || self.sessions[peer].lock().arrived_at.is_some())
            });
        let bring_back = |peer| async move {
            if let Err(error) = self.ensure_peer_running(peer).await {
                self.record_failure(peer, "trace event", &error);
            }
        };
        stream::iter(peers)
            .for_each_concurrent(SETUP_CONCURRENCY, bring_back)
            .await;
    }

    /// Returns every video that was edited or seen to change, and a sample of the other seeds.
    pub(super) fn list_audited_videos(&self) -> Vec<Arc<str>> {
        let mut videos = BTreeSet::from_iter(self.observations.lock().list_videos());
        videos.extend(
            self.list_audited_seeds()
                .map(|seed| Arc::from(seed.video.as_str())),
        );
        Vec::from_iter(videos)
    }

    async fn audit_catalogs(&self) {
        let videos = &self.list_audited_videos();
        let online_peers = self.cluster.list_online_honest_peers();
        let peers: Vec<_> = online_peers
            .sample(&mut rand::rng(), AUDITED_PEER_COUNT)
            .copied()
            .collect();
        let audit_peer = |peer| async move {
            if let Ok(client) = self.cluster.get_client(peer) {
                self.read_videos(peer, &client, videos, ReadPurpose::Audit)
                    .await;
            }
        };
        stream::iter(peers)
            .for_each_concurrent(None, audit_peer)
            .await;
    }

    async fn refresh_unsaved_edits(&self) {
        let mut submissions = std::mem::take(&mut *self.submissions.lock());
        for submission in submissions
            .iter_mut()
            .filter(|submission| !submission.status.is_saved())
        {
            if let Ok(client) = self.cluster.get_client(submission.author)
                && let Ok(Some(status)) = client.get_local_edit(&submission.status.edit_id).await
            {
                self.record(Record::Reply {
                    request: submission.request,
                    status: Box::new(status.clone()),
                });
                submission.status = status;
            }
        }
        self.submissions.lock().extend(submissions);
    }

    /// Asks the author and the custodians of each saved edit whether they store it. A shard does
    /// not know which edits of other shards its peers acknowledged, so one that was interrupted
    /// asks all its peers for all edits that it has seen.
    async fn audit_holdings(&self, is_restart: bool) {
        let mut queries = BTreeSet::new();
        for submission in self
            .submissions
            .lock()
            .iter()
            .filter(|submission| submission.status.is_saved())
        {
            let custodians = submission
                .status
                .acknowledged_by
                .iter()
                .filter_map(|id| self.cluster.find_peer(id));
            queries.extend(
                custodians
                    .chain([submission.author])
                    .map(|peer| (submission.status.edit_id.clone(), peer)),
            );
        }
        if is_restart {
            let peers = self.cluster.list_online_honest_peers();
            for edit_id in self.observations.lock().list_edit_ids() {
                queries.extend(peers.iter().map(|&peer| (edit_id.clone(), peer)));
            }
        }
        let query_holding = |(edit_id, peer): (String, usize)| async move {
            let Ok(client) = self.cluster.get_client(peer) else {
                return;
            };
            match client.get_local_edit(&edit_id).await {
                Ok(status) => self.record(Record::Holding {
                    peer,
                    edit_id,
                    is_stored: status.is_some(),
                }),
                Err(error) => self.record_failure(peer, "holding", &error),
            }
        };
        stream::iter(queries)
            .for_each_concurrent(SETUP_CONCURRENCY, query_holding)
            .await;
    }

    async fn audit_saved_changes(&self) {
        let mut edits_by_video = BTreeMap::<_, Vec<_>>::new();
        for submission in self.submissions.lock().iter() {
            if let Action::Edit { video, .. } = &self.trace.events[submission.request].action
                && submission.status.is_saved()
                && self.trace.header.peers[submission.author].role.is_honest()
                && let Ok(client) = self.cluster.get_client(submission.author)
            {
                let edit = (submission.status.edit_id.clone(), client);
                edits_by_video.entry(video).or_default().push(edit);
            }
        }
        let audit_video = async |(video, edits): (&String, Vec<_>)| {
            for (edit_id, finding) in audit_changes(video, &edits).await {
                self.record(Record::Finding { edit_id, finding });
            }
        };
        stream::iter(edits_by_video)
            .for_each_concurrent(SETUP_CONCURRENCY, audit_video)
            .await;
    }

    async fn run_final_probes(&self) {
        for index in 0..FINAL_PROBE_COUNT {
            let Some((peer, client)) = self.choose_ready_peer() else {
                break;
            };
            // An author whose disk was lost may not have the record.
            let _ = self
                .post_probe(peer, &client, index % PROBE_KIND_COUNT)
                .await;
        }
        let mut viewers = self.cluster.list_online_honest_peers();
        viewers.shuffle(&mut rand::rng());
        // The ring's real partners, and then theirs, are the only viewers that can credit it.
        let mut distances: Vec<_> = self
            .trace
            .header
            .peers
            .iter()
            .map(|spec| if spec.role.is_honest() { usize::MAX } else { 0 })
            .collect();
        for distance in 1..=2 {
            for event in &self.trace.events {
                if let Action::Transfer {
                    peer,
                    partner,
                    downloaded_bytes: 1..,
                    ..
                } = event.action
                    && distances[partner] == distance - 1
                {
                    distances[peer] = distances[peer].min(distance);
                }
            }
        }
        viewers.sort_by_key(|&peer| distances[peer]);
        viewers.truncate(CREDIT_VIEWER_COUNT);
        let query_credit = |peer| async move {
            if let Ok(client) = self.cluster.get_client(peer)
                && let Err(error) = self.query_ring_credit(peer, &client).await
            {
                self.record_failure(peer, "reputation", &error);
            }
        };
        stream::iter(viewers)
            .for_each_concurrent(None, query_credit)
            .await;
    }
}
