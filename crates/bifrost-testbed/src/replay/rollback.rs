//! The leaked member invite: its creation, and its rollback at peer 0 after the trace.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::Instant;

use super::Replay;
use crate::client::{MemberInvite, Method};
use crate::cluster::{Cluster, poll_until};
use crate::history::{Phase, ReadPurpose, Record};

const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Has peer 0 create a member invite with one use for each sybil.
pub(super) async fn create_leaked_invite(cluster: &Cluster) -> Result<MemberInvite> {
    let sybil_count = cluster
        .get_specs()
        .iter()
        .filter(|spec| !spec.role.is_honest())
        .count();
    ensure!(
        sybil_count > 0,
        "the trace has no sybil to which an invite could leak"
    );
    cluster
        .get_client(0)?
        .create_member_invite(sybil_count)
        .await
}

impl Replay {
    /// If an invite has leaked, blocks and reverts it with one command at peer 0, and reads the
    /// digests until the peers agree. Every shard calls this at about the same time.
    pub(super) async fn roll_back_leaked_invite(self: &Arc<Self>) {
        let Some(invite) = &self.leaked_invite else {
            return;
        };
        eprintln!("rolling back the leaked invite");
        let deadline = Instant::now() + self.options.rollback_timeout;
        if self.cluster.is_in_shard(0) {
            let result = self.run_rollback(&invite.invite_id, deadline).await;
            let error = result.err().map(|error| format!("{error:#}"));
            self.record(Record::Rollback { error });
        }
        self.poll_digests(Phase::RolledBack, Instant::now(), deadline)
            .await;
    }

    /// Returns once peer 0 reports the rollback as complete.
    async fn run_rollback(self: &Arc<Self>, invite_id: &str, deadline: Instant) -> Result<()> {
        self.ensure_peer_running(0).await?;
        let owner = self.cluster.get_client(0)?;
        self.read_videos(
            0,
            &owner,
            &self.list_audited_videos(),
            ReadPurpose::BeforeRollback,
        )
        .await;
        self.record(Record::RollbackStart);
        self.cluster
            .run_subcommand(0, "rollback", &[invite_id, "--block", "--yes"])
            .await?;
        poll_until(
            deadline - Instant::now(),
            COMPLETION_POLL_INTERVAL,
            || async {
                let reply = owner.call_json(Method::GET, "/v1/rollbacks", None).await?;
                let rollback = &reply["rollbacks"][0];
                ensure!(
                    rollback["complete"] == true,
                    "the rollback is incomplete: {rollback}"
                );
                Ok(())
            },
        )
        .await
    }
}
