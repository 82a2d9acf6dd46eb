//! Watches what honest peers show: their event streams, and reads.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bifrost_trace::Action;
use bifrost_trace::measure::RESUME_GRACE_US;
use futures_util::{StreamExt, stream};
use rand::seq::IndexedRandom;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::Replay;
use crate::client::{ApiClient, StatusCode, VideoVersion, Winner, has_status};
use crate::history::{
    ReadPurpose, ReadResult, Record, VersionKey, compute_fingerprint, compute_version_key,
};

/// Bounds the error of the time at which a peer is seen to be ready.
const READY_POLL_INTERVAL: Duration = Duration::from_millis(15);
/// A long wait is polled at this fraction of its length, so that a mass return is not slowed down.
const READY_POLL_DIVISOR: u32 = 50;
/// A scan is one export if it covers this many videos, and at least a tenth of the catalog.
const MIN_EXPORTED_SCAN_LENGTH: usize = 100;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_READ_ATTEMPT_COUNT: usize = 50;
const SAMPLE_READ_INTERVAL: Duration = Duration::from_millis(25);
/// Sampled reads pick among this many of the latest edits, where a race is most likely.
const RECENT_EDIT_COUNT: usize = 20;
/// After a restart, the videos that changed this long before the stop are read again: they are
/// the ones that a missing fsync would lose.
const RECHECK_WINDOW: Duration = Duration::from_secs(10);
const READS_PER_PEER: usize = 4;

/// What this shard has seen so far.
pub(super) struct Observations {
    /// Every video that was edited or seen to change, with its highest version seen.
    videos: HashMap<Arc<str>, Option<(String, VersionKey)>>,
    /// The video of each honest edit so far, in trace order.
    edited_videos: Vec<Arc<str>>,
    edit_ids_by_key: HashMap<VersionKey, String>,
    /// The last version seen of each video at each peer, and when.
    versions_by_peer: Vec<HashMap<Arc<str>, (VersionKey, Instant)>>,
}

impl Observations {
    pub fn new(peer_count: usize) -> Self {
        Self {
            videos: HashMap::new(),
            edited_videos: Vec::new(),
            edit_ids_by_key: HashMap::new(),
            versions_by_peer: vec![HashMap::new(); peer_count],
        }
    }

    pub fn clear_recent_versions(&mut self, peer: usize) {
        self.versions_by_peer[peer].retain(|_, (_, seen_at)| seen_at.elapsed() > RECHECK_WINDOW);
    }

    pub fn clear_all_versions(&mut self, peer: usize) {
        self.versions_by_peer[peer].clear();
    }

    pub fn list_videos(&self) -> Vec<Arc<str>> {
        self.videos.keys().cloned().collect()
    }

    pub fn list_edit_ids(&self) -> Vec<String> {
        self.edit_ids_by_key.values().cloned().collect()
    }

    /// Returns true if `id` is new.
    pub fn insert_version(&mut self, key: VersionKey, id: &VideoVersion) -> bool {
        if self.edit_ids_by_key.contains_key(&key) {
            return false;
        }
        self.edit_ids_by_key.insert(key, id.edit_id.clone());
        let highest = self.videos.entry(id.video_id.as_str().into()).or_default();
        if highest
            .as_ref()
            .is_none_or(|(version, _)| *version < id.version)
        {
            *highest = Some((id.version.clone(), key));
        }
        true
    }

    /// Returns the videos whose highest version `peer` is not known to show.
    fn list_unconfirmed_videos(&self, peer: usize) -> HashSet<Arc<str>> {
        let is_confirmed = |video: &str, highest: &Option<(String, VersionKey)>| matches!((self.versions_by_peer[peer].get(video), highest), (Some((seen, _)), Some((_, key))) if seen == key);
        let videos = self
            .videos
            .iter()
            .filter(|(video, highest)| !is_confirmed(video, highest));
        videos.map(|(video, _)| video.clone()).collect()
    }
}

impl Replay {
    /// Follows the event stream of the current process of `peer`, if it is honest.
    pub(super) fn begin_observation(self: &Arc<Self>, peer: usize, client: ApiClient) {
        if !self.trace.header.peers[peer].role.is_honest() {
            return;
        }
        let (exit_sender, exit_receiver) = oneshot::channel::<()>();
        let mut session = self.sessions[peer].lock();
        session.observer_exit = Some(exit_receiver);
        let (replay, generation) = (self.clone(), session.generation);
        self.spawn_task(async move {
            while replay.is_current(peer, generation) {
                let error = replay.follow_events(peer, generation, &client).await;
                if replay.is_current(peer, generation)
                    && !has_status(&error, StatusCode::SERVICE_UNAVAILABLE)
                {
                    replay.record_failure(peer, "event stream", &error);
                    sleep(READ_RETRY_INTERVAL).await;
                }
            }
            drop(exit_sender);
        });
    }

    /// A resumed peer may notice only after a while that it must sync, so it is scanned twice.
    pub(super) async fn observe_resumption(self: Arc<Self>, peer: usize, client: ApiClient) {
        let generation = self.sessions[peer].lock().generation;
        if self.trace.header.peers[peer].role.is_honest() {
            self.scan_when_ready(peer, generation, &client).await;
            sleep(Duration::from_micros(RESUME_GRACE_US)).await;
            self.scan_when_ready(peer, generation, &client).await;
        }
    }

    /// Adds the video of an honest edit, in any shard, to those that reads cover.
    pub(super) fn record_edited_video(&self, action: &Action) {
        if let Action::Edit { peer, video, .. } = action
            && self.trace.header.peers[*peer].role.is_honest()
        {
            let (mut observations, video) =
                (self.observations.lock(), Arc::<str>::from(video.as_str()));
            observations.videos.entry(video.clone()).or_default();
            observations.edited_videos.push(video);
        }
    }

    /// Reads a recently edited video at a random ready peer, until the trace is over.
    pub(super) async fn read_periodically(self: Arc<Self>) {
        while !self.is_trace_over() {
            sleep(SAMPLE_READ_INTERVAL * self.options.check_interval_factor.get()).await;
            let video = {
                let videos = &self.observations.lock().edited_videos;
                videos[videos.len().saturating_sub(RECENT_EDIT_COUNT)..]
                    .choose(&mut rand::rng())
                    .cloned()
            };
            if let (Some(video), Some((peer, client))) = (video, self.choose_ready_peer()) {
                let replay = self.clone();
                // A peer can stop at any time, so a failed sample means nothing.
                self.spawn_task(async move {
                    drop(
                        replay
                            .read_video(peer, &client, &video, ReadPurpose::Sample)
                            .await,
                    )
                });
            }
        }
    }

    pub(super) fn choose_ready_peer(&self) -> Option<(usize, ApiClient)> {
        let ready_peers: Vec<_> = (0..self.sessions.len())
            .filter(|&peer| self.sessions[peer].lock().is_ready)
            .collect();
        let peer = *ready_peers.choose(&mut rand::rng())?;
        Some((peer, self.cluster.get_client(peer).ok()?))
    }

    /// Reads `videos` at `peer`, and retries while it is syncing.
    pub(super) async fn read_videos(
        &self,
        peer: usize,
        client: &ApiClient,
        videos: &[Arc<str>],
        purpose: ReadPurpose,
    ) {
        let generation = self.sessions[peer].lock().generation;
        let is_online =
            || self.is_current(peer, generation) && self.cluster.get_client(peer).is_ok();
        let read_video = |index: usize| async move {
            for attempt in 1.. {
                match self.read_video(peer, client, &videos[index], purpose).await {
                    Err(_) if !is_online() => break,
                    Err(error)
                        if has_status(&error, StatusCode::SERVICE_UNAVAILABLE)
                            && attempt < MAX_READ_ATTEMPT_COUNT =>
                    {
                        sleep(READ_RETRY_INTERVAL).await;
                    }
                    Err(error) => {
                        self.record_failure(peer, "read", &error);
                        break;
                    }
                    Ok(()) => return true,
                }
            }
            false
        };
        let reads = stream::iter(0..videos.len())
            .map(read_video)
            .buffer_unordered(READS_PER_PEER);
        reads.all(std::future::ready).await;
    }

    /// Returns why the stream ended.
    async fn follow_events(
        &self,
        peer: usize,
        generation: u64,
        client: &ApiClient,
    ) -> anyhow::Error {
        let mut events = match client.subscribe_to_shown().await {
            Ok(events) => events,
            Err(error) => {
                sleep(READY_POLL_INTERVAL).await;
                return error;
            }
        };
        let mut scan = std::pin::pin!(futures_util::FutureExt::fuse(
            self.scan_when_ready(peer, generation, client)
        ));
        loop {
            tokio::select! {
                () = &mut scan => {}
                event = events.next() => match event {
                    Some(Ok(id)) => self.record(Record::Shown { peer, key: self.record_version(peer, &id) }),
                    Some(Err(error)) => return error,
                    None => return anyhow!("the peer closed the stream"),
                },
            }
        }
    }

    /// A peer shows what it received while syncing without events, so reads must find it.
    async fn scan_when_ready(&self, peer: usize, generation: u64, client: &ApiClient) {
        let started_at = Instant::now();
        let status = loop {
            let status = client.get_status().await;
            if !self.is_current(peer, generation) || self.cluster.get_client(peer).is_err() {
                return;
            }
            match status {
                Ok(status) if status.is_ready() => break status,
                _ => {
                    sleep(READY_POLL_INTERVAL.max(started_at.elapsed() / READY_POLL_DIVISOR)).await
                }
            }
        };
        if let Err(error) = self.cluster.set_peer_id(peer, &status.peer_id) {
            self.record(Record::Crash {
                peer,
                reason: error.to_string(),
            });
        }
        self.sample_bytes(peer);
        self.sessions[peer].lock().is_ready = true;
        let partners = (status.sync.partners.iter())
            .filter_map(|id| self.cluster.find_peer(id))
            .collect();
        self.record(Record::Ready { peer, partners });
        let mut videos = self.observations.lock().list_unconfirmed_videos(peer);
        let sent_us = self.get_time_us();
        if videos.len() >= MIN_EXPORTED_SCAN_LENGTH.max(status.video_count as usize / 10)
            && let Ok(winners) = client.export_winners().await
        {
            for winner in winners {
                if let Some(video) = videos.take(winner.id.video_id.as_str()) {
                    self.record_read(peer, &video, sent_us, ReadPurpose::Scan, Some(winner));
                }
            }
        }
        let videos = Vec::from_iter(videos);
        self.read_videos(peer, client, &videos, ReadPurpose::Scan)
            .await;
    }

    async fn read_video(
        &self,
        peer: usize,
        client: &ApiClient,
        video: &str,
        purpose: ReadPurpose,
    ) -> Result<()> {
        let sent_us = self.get_time_us();
        let winner = client.get_video(video).await?;
        if winner.is_none()
            && purpose == ReadPurpose::Audit
            && let Some(deletion) = client.get_deletion(video).await?
        {
            self.record(Record::Deletion {
                peer,
                video: video.to_owned(),
                version: deletion.version,
                author: self.cluster.find_peer(&deletion.author),
                is_fix: deletion.fix,
            });
        }
        self.record_read(peer, video, sent_us, purpose, winner);
        Ok(())
    }

    fn record_read(
        &self,
        peer: usize,
        video: &str,
        sent_us: i64,
        purpose: ReadPurpose,
        winner: Option<Winner>,
    ) {
        let result = winner.map(|winner| ReadResult {
            key: self.record_version(peer, &winner.id),
            fingerprint: compute_fingerprint(&winner.description),
            author: self.cluster.find_peer(&winner.author),
            original: winner.original,
        });
        self.record(Record::Read {
            peer,
            video: video.to_owned(),
            sent_us,
            purpose,
            result,
        });
    }

    fn record_version(&self, peer: usize, id: &VideoVersion) -> VersionKey {
        let key = compute_version_key(id);
        let mut observations = self.observations.lock();
        if observations.insert_version(key, id) {
            self.record(Record::Version {
                key,
                id: Box::new(id.clone()),
            });
        }
        if let Some((video, _)) = observations.videos.get_key_value(id.video_id.as_str()) {
            let video = video.clone();
            observations.versions_by_peer[peer].insert(video, (key, Instant::now()));
        }
        key
    }

    fn is_current(&self, peer: usize, generation: u64) -> bool {
        self.sessions[peer].lock().generation == generation
    }
}
