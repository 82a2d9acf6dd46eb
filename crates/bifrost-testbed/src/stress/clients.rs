//! API calls that record their results, and the background workload.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bifrost_trace::{Description, Role};
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use serde_json::{Value, json};

use super::history::{Fact, Version, get_string, hash_description};
use super::text::format_video_id;
use super::{POLL_INTERVAL, Stress, UNKNOWN_PEER};
use crate::client::{Method, StatusCode};

const SYNOPSIS_WORD_COUNT: usize = 160;
const READS_PER_SECOND: u32 = 100;
/// Half of all edits and reads go to this many videos.
const HOT_VIDEO_COUNT: usize = 20;

impl Stress {
    /// Returns the status and the JSON body of the reply, whatever the status is.
    pub(super) async fn send_request(
        &self,
        peer: usize,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<(StatusCode, Value)> {
        let mut request = self.cluster.get_client(peer)?.build_request(method, path);
        if let Some(body) = body {
            request = request.json(&body);
        }
        let response = request.send().await?;
        Ok((response.status(), response.json().await?))
    }

    /// Fails unless the reply's status is 2xx.
    pub(super) async fn call_api(
        &self,
        peer: usize,
        method: Method,
        path: &str,
        body: Value,
    ) -> Result<Value> {
        let body = Some(&body).filter(|body| !body.is_null());
        self.cluster
            .get_client(peer)?
            .call_json(method, path, body)
            .await
    }

    pub(super) async fn get_document(&self, peer: usize, path: &str) -> Result<Value> {
        self.call_api(peer, Method::GET, path, Value::Null).await
    }

    pub(super) fn generate_description(&self) -> Description {
        (self.text).generate_description(&mut self.rng.borrow_mut(), SYNOPSIS_WORD_COUNT)
    }

    pub(super) fn generate_rows(&self, indexes: Range<usize>) -> Vec<(String, Description)> {
        indexes
            .map(|index| (format_video_id(index), self.generate_description()))
            .collect()
    }

    pub(super) fn record_submission(&self, peer: usize, video: &str, description: &Description) {
        let (video, text_hash) = (video.to_owned(), hash_description(description));
        self.record_fact(peer, self.get_time_us(), Fact::Submit { video, text_hash });
    }

    pub(super) async fn import_rows(
        &self,
        peer: usize,
        rows: &[(String, Description)],
    ) -> Result<()> {
        for (video, description) in rows {
            self.record_submission(peer, video, description);
        }
        let rows = rows
            .iter()
            .map(|(video, description)| (video.as_str(), description));
        self.cluster.get_client(peer)?.import_videos(rows).await
    }

    /// Publishes an unprotected edit, and returns its status.
    pub(super) async fn put_description(
        &self,
        peer: usize,
        video: &str,
        description: &Description,
    ) -> Result<Value> {
        self.record_submission(peer, video, description);
        let (sent_us, mut body) = (self.get_time_us(), json!(description));
        if self.cluster.get_specs()[peer].role == Role::Moderator {
            body["protect"] = false.into();
        }
        let status = self
            .call_api(peer, Method::PUT, &format!("/v1/videos/{video}"), body)
            .await?;
        self.record_status(peer, sent_us, &status);
        Ok(status)
    }

    pub(super) fn record_status(&self, peer: usize, sent_us: u64, status: &Value) {
        let fact = Fact::Status {
            version: Version::parse_document(&get_string(status, "video_id"), status),
            is_saved: status["state"] == "saved",
            custodians: self.find_peers(&status["acknowledged_by"]),
            visibility: get_string(status, "visibility"),
        };
        self.record_fact(peer, sent_us, fact);
    }

    pub(super) fn find_peers(&self, peer_ids: &Value) -> Vec<usize> {
        let find_peer = |id: &Value| self.cluster.find_peer(id.as_str()?);
        let ids = peer_ids.as_array().into_iter().flatten();
        ids.map(|id| find_peer(id).unwrap_or(UNKNOWN_PEER))
            .collect()
    }

    pub(super) async fn read_winner(&self, peer: usize, video: &str) -> Result<Version> {
        let (sent_us, path) = (self.get_time_us(), format!("/v1/videos/{video}"));
        let (status, document) = self.send_request(peer, Method::GET, &path, None).await?;
        ensure!(
            matches!(status, StatusCode::OK | StatusCode::NOT_FOUND),
            "{document}"
        );
        let version = Version::parse_document(video, &document);
        self.record_fact(peer, sent_us, Fact::Shown(version.clone()));
        Ok(version)
    }

    /// Returns all winners, deletions included, sorted by video.
    pub(super) async fn read_catalog(&self, peer: usize, is_local: bool) -> Result<Vec<Version>> {
        let mut winners: Vec<_> = (self.read_changes(peer, is_local).await?.iter())
            .map(|change| Version::parse_document(&get_string(change, "video_id"), change))
            .collect();
        winners.sort_by(|left, right| left.video.cmp(&right.video));
        Ok(winners)
    }

    /// Returns the documents of all pages of `GET /v1/changes`.
    pub(super) async fn read_changes(&self, peer: usize, is_local: bool) -> Result<Vec<Value>> {
        let (mut changes, mut cursor) = (Vec::new(), String::new());
        loop {
            let path = format!("/v1/changes?limit=1000&local={is_local}{cursor}");
            let mut page = self.get_document(peer, &path).await?;
            changes.extend(serde_json::from_value::<Vec<Value>>(
                page["changes"].take(),
            )?);
            let Some(position) = page["next_before"].as_u64() else {
                return Ok(changes);
            };
            cursor = format!("&before={position}");
        }
    }

    /// Records the `shown` events of every run of `peer`. Does not return.
    pub(super) async fn observe_events(&self, peer: usize) {
        loop {
            let sent_us = self.get_time_us();
            if let Ok(client) = self.cluster.get_client(peer)
                && let Ok(mut events) = client.subscribe_to_shown().await
            {
                while let Some(Ok(event)) = events.next().await {
                    let version = Version {
                        video: event.video_id,
                        edit_id: event.edit_id,
                        version: event.version,
                        text_hash: None,
                        original: None,
                    };
                    self.record_fact(peer, sent_us, Fact::Shown(version));
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Random peers edit and read `videos` for `duration`. A refusal or a failed call is no violation.
    pub(super) async fn run_workload(
        &self,
        videos: Range<usize>,
        edits_per_second: u32,
        duration: Duration,
    ) {
        let started_at = Instant::now();
        let schedule_calls = |rate: u32| {
            let call_count = (duration * rate).as_secs() as u32;
            let calls = (0..call_count).map(|number| {
                let count =
                    [videos.len().min(HOT_VIDEO_COUNT), videos.len()][self.draw_number(0..2)];
                let video = format_video_id(videos.start + self.draw_number(0..count));
                let due_at = started_at + Duration::from_secs(1) * number / rate;
                (due_at, self.draw_number(self.list_peers()), video)
            });
            calls.collect::<Vec<_>>().into_iter()
        };
        let edits = schedule_calls(edits_per_second).map(async |(due_at, peer, video)| {
            tokio::time::sleep_until(due_at.into()).await;
            self.put_description(peer, &video, &self.generate_description())
                .await
                .is_ok()
        });
        let reads = schedule_calls(READS_PER_SECOND).map(async |(due_at, peer, video)| {
            tokio::time::sleep_until(due_at.into()).await;
            self.read_winner(peer, &video).await.is_ok()
        });
        let (edits, reads) = join(join_all(edits), join_all(reads)).await;
        let describe = |results: Vec<bool>| {
            format!(
                "{} of {}",
                results.iter().filter(|is_ok| **is_ok).count(),
                results.len()
            )
        };
        let summary = format!(
            "{} edits and {} reads succeeded",
            describe(edits),
            describe(reads)
        );
        self.record_marker(super::OWNER, summary);
    }
}
