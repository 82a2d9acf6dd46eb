//! The audit's API clients. A failed call is no violation: its peer may have been killed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use eventsource_stream::Eventsource;
use futures_util::{StreamExt, future, stream};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::Audit;
use super::log::{Fact, Version, get_text, hash_fields, hash_words};
use super::plan::{
    REMOVED_MODERATOR, REMOVED_MODERATORS_GRANTEE, Request, VIDEO_COUNT, format_video_id,
};
use crate::client::{ApiClient, Method, StatusCode};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const READS_PER_PEER: usize = 4;
/// The reads of the community's state, other than those of one video.
const SHARED_RESOURCES: [&str; 13] = [
    "blocks",
    "changes",
    "edits",
    "export",
    "guests",
    "invites",
    "moderation-log",
    "policy",
    "review",
    "roles",
    "rollbacks",
    "search?q=harbor",
    "transfers",
];
/// Within this time, no peer can become ready and then be paused or restarted into `syncing`.
const MAX_PROBE_DURATION_US: u64 = 200_000;

impl Audit {
    pub(super) async fn send_request(&self, peer: usize, request: &Request) -> Result<()> {
        let client = self.cluster.get_client(peer)?;
        let call =
            async |method, path: &str, body| client.call_json(method, path, Some(&body)).await;
        match request {
            Request::Edit {
                video,
                method,
                path_suffix,
                body,
            } => {
                let sent_us = self.record_submission(peer, video, body);
                let path = format!("/v1/videos/{video}{path_suffix}?timeout_ms=3000");
                let status = call(method.clone(), &path, body.clone()).await?;
                let mut fields = hash_fields(body).into_iter().zip(hash_fields(&status));
                if fields.any(|(sent, returned)| sent.is_some() && sent != returned) {
                    self.record_violation(peer, "text_changed", get_text(&status, "edit_id"));
                }
                self.record_status(peer, sent_us, &status);
            }
            Request::AddTag {
                video,
                tag,
                is_protected,
            } => {
                let path = format!("/v1/videos/{video}");
                let mut winner = client.call_json(Method::GET, &path, None).await?;
                (winner["tags"].as_array_mut().context("no tags")?).push(json!(tag));
                let request = Request::Edit {
                    video: video.clone(),
                    method: Method::PATCH,
                    path_suffix: "",
                    body: json!({"tags": winner["tags"], "parent": winner["edit_id"], "protect": is_protected}),
                };
                Box::pin(self.send_request(peer, &request)).await?;
            }
            Request::Import(rows) => {
                for row in rows {
                    self.record_submission(peer, &row.video, &json!(row.description));
                }
                let rows = rows.iter().map(|row| (&*row.video, &row.description));
                client.import_videos(rows).await?;
            }
            Request::AcceptProposal => {
                let path = "/v1/review?kind=proposal&limit=1";
                let queue = client.call_json(Method::GET, path, None).await?;
                let id = queue["items"][0]["edit"]["edit_id"].as_str();
                let path = format!("/v1/review/{}/accept", id.context("no proposal")?);
                call(Method::POST, &path, json!({})).await?;
            }
            Request::Rollback { target } => {
                self.record_now(peer, Fact::Revocation { target: *target });
                let targets = [self.cluster.get_peer_id(*target)];
                let body = json!({"targets": targets, "block": true, "since_ms": 0});
                call(Method::POST, "/v1/rollbacks", body).await?;
            }
            Request::SetRole { target, role } => {
                if *target == REMOVED_MODERATOR {
                    for target in [REMOVED_MODERATOR, REMOVED_MODERATORS_GRANTEE] {
                        self.record_now(peer, Fact::Revocation { target });
                    }
                }
                let peer_id = self.cluster.get_peer_id(*target);
                client.set_role(peer_id, role).await?;
            }
            Request::Forge { video, seed } => self.post_forgeries(peer, video, *seed).await?,
            Request::Read { video } => drop(self.read_winner(peer, video).await?),
        }
        Ok(())
    }

    pub(super) fn record_submission(&self, peer: usize, video: &str, body: &Value) -> u64 {
        let (video, fields) = (video.to_owned(), hash_fields(body));
        let sent_us = self.get_time_us();
        self.record_fact(
            peer,
            sent_us,
            Fact::Submit {
                video,
                fields,
                word_hashes: hash_words(body),
            },
        );
        sent_us
    }

    pub(super) fn record_status(&self, peer: usize, submitted_us: u64, status: &Value) {
        let fact = Fact::Status {
            version: Version::parse_document(&get_text(status, "video_id"), status),
            is_saved: status["state"] == "saved",
            custodians: self.find_peers(status["acknowledged_by"].as_array().into_iter().flatten()),
            visibility: get_text(status, "visibility"),
        };
        self.record_fact(peer, submitted_us, fact);
    }

    /// Returns the winners of all videos at `peer`.
    pub(super) async fn read_catalog(&self, peer: usize) -> Result<Vec<Version>> {
        let reads = stream::iter(0..VIDEO_COUNT)
            .map(async |index| self.read_winner(peer, &format_video_id(index)).await);
        let results: Vec<_> = reads.buffered(READS_PER_PEER).collect().await;
        results.into_iter().collect()
    }

    /// Follows every run of `peer`: its events, and its whole catalog once it is ready.
    pub(super) async fn observe_peer(&self, peer: usize) {
        let mut resources = SHARED_RESOURCES.into_iter().cycle().skip(peer);
        loop {
            if let Ok(client) = self.cluster.get_client(peer) {
                let events = self.follow_events(peer, &client);
                let readiness = self.record_readiness(peer, &client);
                let probes = future::join_all((0..3).map(|_| {
                    self.read_while_syncing(peer, &client, resources.next().unwrap_or_default())
                }));
                let _ = future::join3(events, readiness, probes).await;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn read_winner(&self, peer: usize, video: &str) -> Result<Version> {
        let (client, sent_us) = (self.cluster.get_client(peer)?, self.get_time_us());
        let request = client.build_request(Method::GET, &format!("/v1/videos/{video}"));
        let response = request.send().await?;
        let status = response.status();
        let is_answer = matches!(status, StatusCode::OK | StatusCode::NOT_FOUND);
        ensure!(is_answer, "peer {peer} answered {status}");
        let version = Version::parse_document(video, &response.json().await?);
        let fact = Fact::Shown {
            version: version.clone(),
            is_event: false,
        };
        self.record_fact(peer, sent_us, fact);
        Ok(version)
    }

    async fn follow_events(&self, peer: usize, client: &ApiClient) -> Result<()> {
        let sent_us = self.get_time_us();
        let response = client
            .build_untimed_request(Method::GET, "/v1/events")
            .send()
            .await?;
        let mut events = response.error_for_status()?.bytes_stream().eventsource();
        while let Some(event) = events.next().await.transpose()? {
            if event.event == "shown" {
                let data: Value = serde_json::from_str(&event.data)?;
                let version = Version::parse_document(&get_text(&data, "video_id"), &data);
                let is_event = true;
                self.record_fact(peer, sent_us, Fact::Shown { version, is_event });
            }
        }
        Ok(())
    }

    async fn read_while_syncing(
        &self,
        peer: usize,
        client: &ApiClient,
        resource: &str,
    ) -> Result<()> {
        let (sent_us, path) = (self.get_time_us(), format!("/v1/{resource}"));
        if client.get_status().await?.is_ready() {
            return Ok(());
        }
        let response = client.build_request(Method::GET, &path).send().await?;
        let status = response.status().as_u16();
        if !client.get_status().await?.is_ready()
            && (status == 503 || self.get_time_us() - sent_us < MAX_PROBE_DURATION_US)
        {
            self.record_fact(peer, sent_us, Fact::ReadWhileSyncing { path, status });
        }
        Ok(())
    }

    async fn record_readiness(&self, peer: usize, client: &ApiClient) -> Result<()> {
        let sent_us = self.get_time_us();
        let status = loop {
            let status = client.call_json(Method::GET, "/v1/status", None).await?;
            if status["state"] == "ready" {
                break status;
            }
            tokio::time::sleep(POLL_INTERVAL * 4).await;
        };
        let reply = client.call_json(Method::GET, "/v1/neighbors", None).await?;
        let neighbors = reply["neighbors"].as_array().into_iter().flatten();
        let fact = Fact::Ready {
            partners: self.find_peers(status["sync"]["partners"].as_array().into_iter().flatten()),
            neighbors: self.find_peers(neighbors.map(|neighbor| &neighbor["peer_id"])),
        };
        self.record_fact(peer, sent_us, fact);
        self.read_catalog(peer).await.map(drop)
    }

    async fn post_forgeries(&self, peer: usize, video: &str, seed: u64) -> Result<()> {
        let (client, mut rng) = (self.cluster.get_client(peer)?, StdRng::seed_from_u64(seed));
        let winner = self.read_winner(peer, video).await?;
        let record = client.get_record(&winner.edit_id).await?;
        for kind in 0..7 {
            let (mut bytes, index) = (record.clone(), rng.random_range(0..record.len()));
            // The header, the signatures and the anchor lie near the two ends.
            let header_index = index % record.len().min(400);
            match kind {
                0 => {}
                1 => bytes[index] ^= 1 << rng.random_range(0..8),
                2 => bytes[header_index] ^= 1 << rng.random_range(0..8),
                3 => bytes[record.len() - 1 - header_index] ^= 1 << rng.random_range(0..8),
                4 => bytes.truncate(index),
                5 => bytes.push(0),
                _ => bytes[header_index..(header_index + 64).min(record.len())].fill(0),
            }
            let is_altered = bytes != record;
            let status = client.post_record(bytes).await?.as_u16();
            self.record_now(peer, Fact::PostedRecord { is_altered, status });
        }
        Ok(())
    }

    fn find_peers<'a>(&self, ids: impl Iterator<Item = &'a Value>) -> Vec<usize> {
        ids.filter_map(|id| self.cluster.find_peer(id.as_str()?))
            .collect()
    }
}
