//! A community of the previous release is killed, and continues with the executable under test.

use std::collections::BTreeMap;

use anyhow::Result;
use bifrost_trace::StopMode;
use serde_json::{Value, json};

use crate::client::Method;
use crate::stress::checks::list_required_copies;
use crate::stress::history::get_string;
use crate::stress::text::format_video_id;
use crate::stress::{OWNER, Stress};

const BLOCKED_MEMBER: usize = 6;
const GUEST: usize = 7;
const EDITED_VIDEO_COUNT: usize = 300;

impl Stress {
    pub(super) async fn run_upgrade(&self) -> Result<()> {
        let rows = self.generate_rows(0..self.scale_count(55_000) + EDITED_VIDEO_COUNT);
        self.import_catalog(&rows).await?;
        let ticket = self
            .cluster
            .get_client(OWNER)?
            .create_invite("member", 1)
            .await?;
        self.run_workload(0..EDITED_VIDEO_COUNT, 100, self.scale_duration(30))
            .await;
        self.write_metadata().await?;
        self.require_saved_edits().await;
        self.require_convergence().await;

        // No peer can fetch again what its disk has lost.
        let sides: Vec<_> = self.list_peers().map(|peer| vec![peer]).collect();
        self.cluster.get_emulator().set_partition(&sides, false);
        // Releases differ in whether a blocked partner's report counts, so no other peer gets this one.
        self.log_transfers_with_all_peers(BLOCKED_MEMBER).await?;
        let video = format_video_id(0);
        self.put_description(2, &video, &self.generate_description())
            .await?;
        for peer in self.list_peers() {
            let expected_state = self.read_local_state(peer).await?;
            self.stop_peer(peer, StopMode::Kill).await?;
            self.cluster.set_binary(peer, &self.binary);
            for _ in 0..peer {
                // Dropping the future leaves the process running, so the kill can hit the migration.
                tokio::select! {
                    result = self.cluster.start_peer(peer) => drop(result?),
                    () = self.sleep_randomly(5..150) => {}
                }
                self.stop_peer(peer, StopMode::Kill).await?;
            }
            self.cluster.start_peer(peer).await?;
            let mut actual_state = self.read_local_state(peer).await?;
            for (path, expected) in expected_state {
                let actual = actual_state
                    .remove(&path)
                    .map(|actual| select_known_fields(actual, &expected));
                self.record_comparison(
                    peer,
                    "state_changed_by_upgrade",
                    &path,
                    Some(expected),
                    actual,
                );
            }
        }
        self.outcomes_since_us.set(self.get_time_us());
        self.cluster.get_emulator().heal_partition();
        self.require_convergence().await;

        self.stop_peer(GUEST, StopMode::Wipe).await?;
        self.cluster
            .run_subcommand(GUEST, "join", &[&ticket])
            .await?;
        self.cluster.start_peer(GUEST).await?;
        self.cluster
            .wait_for_status(GUEST, |status| status.role == "member")
            .await?;
        self.run_workload(0..EDITED_VIDEO_COUNT, 100, self.scale_duration(30))
            .await;
        for peer in self.list_peers() {
            self.kill_and_start_peer(peer).await?;
            self.cluster.wait_for_status(peer, |_| true).await?;
            self.compare_export(peer, "imported_row_lost", &rows[EDITED_VIDEO_COUNT..])
                .await?;
        }
        Ok(())
    }

    async fn log_transfers_with_all_peers(&self, peer: usize) -> Result<()> {
        let partners = self.list_peers().filter(|&partner| partner != peer);
        let draw_bytes = || self.draw_number(1_000_000..2_000_000_000) as u64;
        let transfers = partners.map(|partner| {
            (
                self.cluster.get_peer_id(partner),
                draw_bytes(),
                draw_bytes(),
            )
        });
        self.cluster
            .get_client(peer)?
            .post_transfers(&transfers.collect::<Vec<_>>())
            .await?;
        Ok(())
    }

    /// Writes transfers, watchlists, a role, a block, the policy, a fix and a proposal.
    async fn write_metadata(&self) -> Result<()> {
        for peer in self.list_peers() {
            if peer != BLOCKED_MEMBER {
                self.log_transfers_with_all_peers(peer).await?;
            }
            let path = format!("/v1/watchlist/{}", format_video_id(peer));
            self.call_api(peer, Method::PUT, &path, json!({})).await?;
        }
        let owner = self.cluster.get_client(OWNER)?;
        owner
            .set_role(self.cluster.get_peer_id(1), "moderator")
            .await?;
        owner
            .set_role(self.cluster.get_peer_id(BLOCKED_MEMBER), "blocked")
            .await?;
        self.call_api(
            OWNER,
            Method::PATCH,
            "/v1/policy",
            json!({"endorsement_price_bytes": 7_000_000}),
        )
        .await?;
        let video = format_video_id(EDITED_VIDEO_COUNT - 1);
        self.call_api(
            OWNER,
            Method::PATCH,
            &format!("/v1/videos/{video}"),
            json!({"protect": true}),
        )
        .await?;
        self.require_convergence().await;
        self.put_description(3, &video, &self.generate_description())
            .await
            .map(drop)
    }

    /// Returns, by path, everything that `peer` answers from its own disk.
    async fn read_local_state(&self, peer: usize) -> Result<BTreeMap<String, Value>> {
        let lists = ["roles", "blocks", "invites", "transfers", "moderation-log"];
        let mut paths = lists
            .map(|name| format!("/v1/{name}?local=true&limit=1000"))
            .to_vec();
        paths.extend([
            "/v1/policy?local=true".into(),
            "/v1/watchlist?local=true".into(),
        ]);
        paths.extend((peer == OWNER).then(|| "/v1/review?local=true".into()));
        paths.extend((0..EDITED_VIDEO_COUNT).map(|index| {
            format!(
                "/v1/videos/{}/history?local=true&limit=1000",
                format_video_id(index)
            )
        }));
        paths.extend(self.list_peers().map(|other| {
            format!(
                "/v1/reputation/{}?local=true",
                self.cluster.get_peer_id(other)
            )
        }));
        let copies = list_required_copies(&self.entries.borrow()).into_keys();
        let copies = copies.filter(|(holder, _)| *holder == peer);
        paths.extend(copies.map(|(_, edit_id)| format!("/v1/edits/{edit_id}?local=true")));
        let mut state = BTreeMap::new();
        for path in paths {
            let (_, mut document) = self.send_request(peer, Method::GET, &path, None).await?;
            // The use of the allowance is kept in memory only, and a verdict is not stored.
            for name in ["allowance_status", "score", "verdict"] {
                document.as_object_mut().map(|members| members.remove(name));
            }
            state.insert(path, document);
        }
        let catalog = json!(self.read_catalog(peer, true).await?).to_string();
        state.insert(
            "catalog hash".into(),
            blake3::hash(catalog.as_bytes()).to_string().into(),
        );
        let status = self.get_document(peer, "/v1/status").await?;
        state.insert("role".into(), get_string(&status, "role").into());
        Ok(state)
    }
}

/// Removes the members of `actual` that `expected` lacks, since a release may add fields.
fn select_known_fields(actual: Value, expected: &Value) -> Value {
    match actual {
        Value::Object(members) => (members.into_iter())
            .filter_map(|(name, value)| {
                Some((
                    name.clone(),
                    select_known_fields(value, expected.get(name)?),
                ))
            })
            .collect(),
        Value::Array(items) => (items.into_iter().enumerate())
            .map(|(index, item)| select_known_fields(item, &expected[index]))
            .collect(),
        scalar => scalar,
    }
}
