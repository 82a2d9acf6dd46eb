//! The moderator is killed repeatedly while it rolls back a member's vandalism.

use anyhow::{Result, ensure};
use bifrost_trace::{Role, StopMode};
use futures_util::future::join;
use serde_json::json;

use crate::client::Method;
use crate::stress::history::Fact;
use crate::stress::{OWNER, Stress};

const VANDAL: usize = 4;
const MEMBER: usize = 2;
const KILL_COUNT: usize = 6;

impl Stress {
    pub(super) async fn run_rollback(&self) -> Result<()> {
        let video_count = self.scale_count(4000);
        let mut rows = self.generate_rows(0..video_count);
        self.import_catalog(&rows).await?;
        // The moderator misses these versions, so it must fetch them as parents of the vandal's.
        self.stop_peer(OWNER, StopMode::Kill).await?;
        let missed_rows = self.generate_rows(0..self.scale_count(200));
        self.import_rows(MEMBER, &missed_rows).await?;
        rows[..missed_rows.len()].clone_from_slice(&missed_rows);
        self.require_convergence().await;
        let vandalized_rows = self.generate_rows(0..video_count + self.scale_count(200));
        self.import_rows(VANDAL, &vandalized_rows).await?;
        self.import_rows(VANDAL, &self.generate_rows(0..self.scale_count(400)))
            .await?;
        self.require_convergence().await;
        // Later edits by others stay.
        for (video, description) in rows.iter_mut().rev().take(20) {
            *description = self.generate_description();
            self.put_description(MEMBER, video, description).await?;
        }
        self.cluster.start_peer(OWNER).await?;
        self.require_convergence().await;

        let (guests, members) = (self.list_peers().filter(|peer| *peer != VANDAL))
            .partition(|&peer| self.cluster.get_specs()[peer].role == Role::Guest);
        let fact = Fact::Rollback {
            members,
            guests,
            spared_winners: Vec::new(),
        };
        self.record_fact(OWNER, self.get_time_us(), fact);
        let vandal_id = self.cluster.get_peer_id(VANDAL);
        self.call_api(
            OWNER,
            Method::POST,
            "/v1/rollbacks",
            json!({"targets": [vandal_id], "block": true, "confirm": true}),
        )
        .await?;
        let interrupt = async {
            for _ in 0..KILL_COUNT {
                self.kill_and_start_peer(OWNER).await?;
                self.cluster.wait_for_status(OWNER, |_| true).await?;
                self.sleep_randomly(0..self.scale_count(3000)).await;
            }
            anyhow::Ok(())
        };
        let other_videos = vandalized_rows.len()..vandalized_rows.len() + 100;
        join(
            interrupt,
            self.run_workload(other_videos, 10, self.scale_duration(20)),
        )
        .await
        .0?;
        self.require_success(OWNER, "rollback_incomplete", || async {
            for (index, (video, _)) in vandalized_rows.iter().enumerate() {
                let expected = rows.get(index).map(|(_, description)| description);
                let actual = self
                    .cluster
                    .get_client(OWNER)?
                    .get_video(video)
                    .await?
                    .map(|winner| winner.description);
                ensure!(
                    actual.as_ref() == expected,
                    "video {index} is {actual:?}; expected {expected:?}"
                );
            }
            Ok(())
        })
        .await;
        self.require_convergence().await;
        for peer in self.list_peers() {
            self.compare_export(peer, "rollback_incomplete", &rows)
                .await?;
        }
        Ok(())
    }
}
