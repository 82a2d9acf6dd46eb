//! A ring floods through a leaked member invite, and a failing moderator rolls the invite back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bifrost_trace::{Role, StopMode};
use futures_util::future::{join_all, try_join_all};

use crate::client::MemberInvite;
use crate::cluster::poll_until;
use crate::stress::checks::list_kept_edits;
use crate::stress::history::{Fact, Version, get_string};
use crate::stress::hostile::HostileRing;
use crate::stress::{OWNER, Stress};

const MODERATOR: usize = 1;
/// Two members of different invites, each of which edits in bulk.
const BULK_EDITORS: [usize; 2] = [2, 3];
/// The last peers start as guests, and then redeem the leaked invite as honest members.
const INVITEE_COUNT: usize = 3;
const VIDEO_COUNT: usize = 1500;
/// The ring and the honest peers also edit videos that the catalog lacks.
const EDITED_VIDEOS: Range<usize> = 0..VIDEO_COUNT + 100;
/// Once the honest edits end, the ring leaves the other videos alone.
const LATE_SPAM_VIDEOS: Range<usize> = 10..VIDEO_COUNT / 2;
/// The honest peers edit these during the rollback.
const UNRELATED_VIDEOS: Range<usize> = 2 * VIDEO_COUNT..2 * VIDEO_COUNT + 100;
const KILL_COUNT: usize = 3;
const READY_TIMEOUT: Duration = Duration::from_secs(600);

impl Stress {
    pub(super) async fn run_leaked_invite(&self) -> Result<()> {
        self.import_catalog(&self.generate_rows(0..VIDEO_COUNT))
            .await?;
        for version in self.read_catalog(OWNER, false).await? {
            self.record_fact(OWNER, 0, Fact::Shown(version));
        }
        let owner = self.cluster.get_client(OWNER)?;
        let invite = owner.create_member_invite(1000).await?;
        for peer in self.list_invitees() {
            self.stop_peer(peer, StopMode::Wipe).await?;
            let arguments = [invite.ticket.as_str()];
            self.cluster
                .run_subcommand(peer, "join", &arguments)
                .await?;
            self.cluster.start_peer(peer).await?;
            (self.cluster)
                .wait_for_status(peer, |status| status.role == "member")
                .await?;
        }
        let behaviors = ["spam", "spam,discard-custody,withhold"][self.options.seed as usize % 2];
        let mut ring = self
            .start_ring(
                self.list_sybils(),
                &invite.ticket,
                &["--behaviors", behaviors],
            )
            .await?;
        self.require_success(OWNER, "invite_not_redeemed", || async {
            for peer_id in &ring.peer_ids {
                let path = format!("/v1/roles/{peer_id}");
                let reply = self.get_document(MODERATOR, &path).await?;
                ensure!(reply["role"] == "member", "{reply}");
            }
            Ok(())
        })
        .await;

        let (is_flooding, reporters) = (Cell::new(false), RefCell::default());
        let phases = async {
            self.edit_in_bulk().await?;
            is_flooding.set(true);
            self.send_spam_during(&mut ring, EDITED_VIDEOS, self.edit_during_faults())
                .await?;
            self.roll_back_invite(&mut ring, &invite).await
        };
        tokio::select! {
            result = phases => result?,
            () = self.poll_flooding_invites(&invite, &is_flooding, &reporters) => {}
        }
        let reporters = reporters.take();
        self.record_marker(OWNER, format!("{reporters:?} named the invite"));
        let is_reported = reporters.contains(&MODERATOR);
        self.record_comparison(
            MODERATOR,
            "flood_not_named",
            "the status",
            true,
            is_reported,
        );

        self.require_success(MODERATOR, "rollback_incomplete", || async {
            self.cluster.wait_for_convergence(Duration::ZERO).await?;
            let reply = self.get_document(MODERATOR, "/v1/rollbacks").await?;
            ensure!(reply["rollbacks"][0]["complete"] == true, "{reply}");
            let (_, other_count) = self.read_spared_winners(&ring).await?;
            ensure!(other_count == 0, "{other_count} winners are the invite's");
            Ok(())
        })
        .await;
        // A revert from an incomplete history may still be corrected.
        tokio::time::sleep(self.scale_duration(30)).await;
        self.check_ring_process(&mut ring)
    }

    fn list_invitees(&self) -> Range<usize> {
        self.list_peers().end - INVITEE_COUNT..self.list_peers().end
    }

    /// One member imports, another sends single edits as fast as it may, and then all peers edit at once.
    async fn edit_in_bulk(&self) -> Result<()> {
        let [importer, editor] = BULK_EDITORS;
        let rows = self.generate_rows(3 * VIDEO_COUNT..4 * VIDEO_COUNT);
        self.import_rows(importer, &rows).await?;
        for batch in 0..self.scale_count(30) {
            let rows = self.generate_rows(batch * 20..(batch + 1) * 20);
            let edits =
                (rows.iter()).map(|(video, text)| self.put_description(editor, video, text));
            let pause = tokio::time::sleep(Duration::from_millis(300));
            tokio::join!(try_join_all(edits), pause).0?;
        }
        self.run_workload(0..VIDEO_COUNT, 100, Duration::from_secs(2))
            .await;
        self.require_saved_edits().await;
        self.require_convergence().await;
        Ok(())
    }

    /// The moderator is stopped for the middle third, so its history has gaps.
    async fn edit_during_faults(&self) -> Result<()> {
        let duration = self.scale_duration(120);
        let end = Instant::now() + duration;
        let faults = (self.list_peers().filter(|&peer| peer != MODERATOR))
            .map(|peer| self.inject_faults(peer, end, Some(READY_TIMEOUT)));
        let restart_moderator = async {
            tokio::time::sleep(duration / 3).await;
            self.stop_peer(MODERATOR, StopMode::Kill).await?;
            tokio::time::sleep(duration / 3).await;
            self.start_until_ready(MODERATOR, READY_TIMEOUT).await
        };
        let workload = self.run_workload(EDITED_VIDEOS, 5, duration);
        let (fault_result, restart_result, ()) =
            tokio::join!(try_join_all(faults), restart_moderator, workload);
        fault_result.and(restart_result)
    }

    /// Runs the one command while the flood continues, and a third of all keys cannot reach the moderator.
    async fn roll_back_invite(&self, ring: &mut HostileRing, invite: &MemberInvite) -> Result<()> {
        self.send_spam_during(ring, LATE_SPAM_VIDEOS, async {
            self.require_saved_edits().await;
            self.require_delivery_to_moderator().await;
            Ok(())
        })
        .await?;
        let (spared_winners, other_count) = self.read_spared_winners(ring).await?;
        let specs = self.cluster.get_specs();
        let list_peers_of = |roles: &[Role]| {
            let peers = 0..self.list_invitees().start;
            peers
                .filter(|&peer| roles.contains(&specs[peer].role))
                .collect()
        };
        let fact = Fact::Rollback {
            members: list_peers_of(&[Role::Moderator, Role::Member]),
            guests: list_peers_of(&[Role::Guest]),
            spared_winners,
        };
        self.record_fact(MODERATOR, self.get_time_us(), fact);
        let sides: (Vec<_>, Vec<_>) =
            (0..specs.len()).partition(|&peer| peer != MODERATOR && self.draw_number(0..3) == 0);
        self.record_marker(
            MODERATOR,
            format!("rolling back {other_count} winners without {:?}", sides.0),
        );
        let emulator = self.cluster.get_emulator();
        emulator.set_partition(&[sides.0, sides.1], false);
        let interrupt_rollback = async {
            self.start_rollback_command(invite).await?;
            for _ in 0..KILL_COUNT {
                self.sleep_randomly(0..400).await;
                let reply = self.get_document(MODERATOR, "/v1/rollbacks").await?;
                let count = &reply["rollbacks"][0]["reverted_count"];
                self.record_marker(MODERATOR, format!("reverted_count {count}"));
                self.stop_peer(MODERATOR, StopMode::Kill).await?;
                self.start_until_ready(MODERATOR, READY_TIMEOUT).await?;
            }
            Ok(())
        };
        let workload = self.run_workload(UNRELATED_VIDEOS, 5, self.scale_duration(40));
        self.send_spam_during(ring, LATE_SPAM_VIDEOS, async {
            tokio::join!(interrupt_rollback, workload).0
        })
        .await?;
        emulator.heal_partition();
        self.record_marker(MODERATOR, "healed".into());
        Ok(())
    }

    /// The command waits for the rollback's end, so it is killed after the first reverts.
    async fn start_rollback_command(&self, invite: &MemberInvite) -> Result<()> {
        let arguments = [invite.invite_id.as_str(), "--block", "--yes"];
        let wait_for_revert = poll_until(READY_TIMEOUT, Duration::from_millis(20), || async {
            let reply = self.get_document(MODERATOR, "/v1/rollbacks").await?;
            ensure!(
                reply["rollbacks"][0]["reverted_count"].as_u64() > Some(0),
                "{reply}"
            );
            Ok(())
        });
        tokio::select! {
            result = self.cluster.run_subcommand(MODERATOR, "rollback", &arguments) => result.map(drop),
            result = wait_for_revert => result,
        }
    }

    /// A revert outranks an edit that it does not know, so the moderator first receives each
    /// member's saved edit, or a higher version.
    async fn require_delivery_to_moderator(&self) {
        let edits: Vec<_> = list_kept_edits(&self.entries.borrow())
            .map(|(_, version)| version.clone())
            .collect();
        self.require_success(MODERATOR, "edit_not_delivered", || async {
            let winners = self.read_catalog(MODERATOR, false).await?;
            for edit in &edits {
                let index = winners.binary_search_by_key(&&edit.video, |winner| &winner.video);
                let winner = index.ok().map(|index| &winners[index]);
                ensure!(
                    winner.is_some_and(|winner| winner.version >= edit.version),
                    "the winner {winner:?} is lower than {edit:?}"
                );
            }
            Ok(())
        })
        .await;
    }

    /// Returns the moderator's winners that no key of the invite wrote or endorsed, and the count of the others.
    async fn read_spared_winners(&self, ring: &HostileRing) -> Result<(Vec<Version>, usize)> {
        let invitee_ids = self
            .list_invitees()
            .map(|peer| self.cluster.get_peer_id(peer));
        let ring_ids = ring.peer_ids.iter().map(String::as_str);
        let keys: HashSet<_> = ring_ids.chain(invitee_ids).collect();
        let (other_winners, spared_winners): (Vec<_>, Vec<_>) =
            (self.read_changes(MODERATOR, false).await?.into_iter()).partition(|winner| {
                ["author", "endorser"]
                    .iter()
                    .any(|field| keys.contains(get_string(winner, field).as_str()))
            });
        let versions = (spared_winners.iter())
            .map(|winner| Version::parse_document(&get_string(winner, "video_id"), winner));
        Ok((versions.collect(), other_winners.len()))
    }

    /// Requires that only `invite` is ever named, only once `is_flooding`, and not by its own
    /// members. Adds the peers that name it to `reporters`. Does not return.
    async fn poll_flooding_invites(
        &self,
        invite: &MemberInvite,
        is_flooding: &Cell<bool>,
        reporters: &RefCell<BTreeSet<usize>>,
    ) {
        let poll_peer = async |peer| {
            loop {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let Ok(status) = self.get_document(peer, "/v1/status").await else {
                    continue;
                };
                let mut ids = status["flooding_invites"]
                    .as_array()
                    .cloned()
                    .unwrap_or_default();
                if is_flooding.get()
                    && !self.list_invitees().contains(&peer)
                    && let Some(index) = ids.iter().position(|id| *id == invite.invite_id)
                {
                    ids.remove(index);
                    reporters.borrow_mut().insert(peer);
                }
                self.record_comparison(peer, "wrong_invite_named", "the status", Vec::new(), ids);
            }
        };
        join_all(self.list_peers().map(poll_peer)).await;
    }
}
