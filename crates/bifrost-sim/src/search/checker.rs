//! Checks the promises against what clients see: shown versions and the status of their edits.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bifrost_protocol::Event;
use bifrost_protocol::custody::SaveState;
use bifrost_protocol::store::{StoreReader, WinnerVersion};
use bifrost_record::{Edit, EditId, PeerId, Role, RoleTable, Validity, VerifiedEdit, VideoId};
use serde::Serialize;

use super::Coverage;
use crate::{Observation, ObservationKind, Simulation};

/// The acknowledgements that make an edit saved.
const CUSTODIAN_COUNT: usize = 3;

/// Limits on the packets that one peer receives in a run, which has 150 steps at most.
const MAX_PACKET_BURST: u64 = 50_000;
const MAX_PACKETS_PER_SECOND: u64 = 50;

/// A property that must hold in every run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// A saved edit is on the disks of its author and 3 other peers.
    SavedIsDurable,
    /// While one of those disks survives, all peers end with that edit or a higher version.
    SavedIsNeverLost,
    /// With enough peers online, every edit becomes saved.
    QueuedBecomesSaved,
    /// A version is on disk before it is shown.
    ShownIsDurable,
    /// A shown version is authentic, is no proposal, and has a member's signature.
    ShownIsValid,
    /// No peer shows an older version after a newer one.
    NoRegression,
    /// The same after a wipe or a restore, for versions that every other peer has.
    NoRegressionAfterDiskLoss,
    /// All peers agree within 10 minutes of the last fault.
    Convergence,
    /// The credit of all keys together is at most the bytes that the viewer received.
    CreditBound,
    /// No honest peer treats another as a protocol violator.
    NoFalseBan,
    /// Traffic stays far below that of a message loop.
    BoundedTraffic,
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

struct Submission {
    edit: VerifiedEdit,
    author: usize,
    time: Duration,
    /// The author and the custodians, once the edit is saved.
    holders: Option<Vec<usize>>,
}

#[derive(Clone, Default)]
struct PeerHistory {
    /// The highest version shown since the disk was last replaced.
    shown: BTreeMap<VideoId, VerifiedEdit>,
    /// The highest version ever shown.
    ever_shown: BTreeMap<VideoId, VerifiedEdit>,
    /// Versions that were shown before a disk loss, and that all other peers had at the start.
    recoverable: Vec<VerifiedEdit>,
    disk_lost_at: Option<Duration>,
    received_transfer_bytes: u64,
}

/// The history of one run. Its owner reports commands and disk losses, and calls
/// [`Self::check_observations`] before each of them.
pub struct Checker {
    peers: Vec<PeerHistory>,
    videos: BTreeSet<VideoId>,
    submissions: BTreeMap<EditId, Submission>,
    /// Keys that were a member at any time.
    members: BTreeSet<PeerId>,
    /// Keys whose role changed. Peers may disagree on the validity of their edits.
    reassigned_keys: BTreeSet<PeerId>,
    /// The role tables that running peers had at any check, by digest.
    role_tables: BTreeMap<u128, Arc<RoleTable>>,
    pub coverage: Coverage,
}

type CheckResult = Result<(), Violation>;

macro_rules! require {
    ($condition:expr, $promise:ident, $($detail:tt)+) => {
        if !$condition {
            return Err(Violation { promise: Promise::$promise, detail: format!($($detail)+) });
        }
    };
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.detail)
    }
}

/// Reports of the owner.
impl Checker {
    /// Starts a history. Peer 0 must be running.
    pub fn new(simulation: &Simulation) -> Self {
        let roles = simulation.get_peer(0).get_roles();
        let keys = (0..simulation.count_peers()).map(|index| simulation.get_peer_id(index));
        Self {
            peers: vec![PeerHistory::default(); simulation.count_peers()],
            videos: BTreeSet::new(),
            submissions: BTreeMap::new(),
            members: keys.filter(|key| roles.is_member(key)).collect(),
            reassigned_keys: BTreeSet::new(),
            role_tables: BTreeMap::new(),
            coverage: Coverage::default(),
        }
    }

    /// Peer `author` accepted `edit` from its user.
    pub fn record_submission(
        &mut self,
        simulation: &Simulation,
        author: usize,
        edit: VerifiedEdit,
    ) {
        self.coverage.edit_count += 1;
        self.videos.insert(edit.video());
        let time = simulation.get_time();
        self.submissions.insert(
            edit.id(),
            Submission {
                edit,
                author,
                time,
                holders: None,
            },
        );
    }

    /// A moderator changed the role of `key`.
    pub fn record_role_change(&mut self, key: PeerId, is_member: bool) {
        self.reassigned_keys.insert(key);
        if is_member {
            self.members.insert(key);
        }
    }

    /// Peer `index` logged a download.
    pub fn record_download(&mut self, index: usize, size_bytes: u64) {
        self.peers[index].received_transfer_bytes += size_bytes;
    }

    /// The disk of peer `index` was wiped or restored.
    pub fn record_disk_loss(&mut self, simulation: &Simulation, index: usize) {
        self.peers
            .iter_mut()
            .for_each(|peer| peer.recoverable.clear());
        self.peers[index].shown.clear();
        self.peers[index].disk_lost_at = Some(simulation.get_time());
    }

    /// Peer `index` is about to start.
    pub fn record_start(&mut self, simulation: &Simulation, index: usize) {
        let is_on_all_other_disks = |edit: &&VerifiedEdit| {
            (0..simulation.count_peers())
                .filter(|other| *other != index)
                .all(|other| {
                    let winner = simulation.get_store(other).get_durable_winner(edit.key());
                    winner.is_some_and(|winner| winner.version() >= edit.version())
                })
        };
        let peer = &mut self.peers[index];
        peer.recoverable = peer
            .ever_shown
            .values()
            .filter(is_on_all_other_disks)
            .cloned()
            .collect();
    }
}

/// Checks.
impl Checker {
    /// Consumes the simulation's log, and checks the promises that hold at all times.
    pub fn check_observations(&mut self, simulation: &mut Simulation) -> CheckResult {
        for index in (0..self.peers.len()).filter(|index| simulation.is_running(*index)) {
            let roles = simulation.get_peer(index).get_roles();
            self.role_tables.insert(roles.get_digest(), roles.clone());
        }
        for Observation { peer, kind, time } in simulation.take_observations() {
            let _span =
                tracing::info_span!("peer", index = peer, time_ms = time.as_millis()).entered();
            match kind {
                ObservationKind::Event(Event::Shown(edit)) => {
                    self.check_shown(simulation, peer, edit)?
                }
                ObservationKind::Event(Event::EditStatusChanged(id)) => {
                    self.check_status(simulation, peer, id)?;
                }
                ObservationKind::Event(event) => tracing::info!("{event:?}"),
                ObservationKind::CaughtUp { .. } => self.check_catch_up(simulation, peer)?,
            }
        }
        Self::check_traffic(simulation)?;
        for index in simulation.list_active_peers() {
            let ban_count = simulation.get_counter(index, "links", "violation");
            require!(ban_count == 0, NoFalseBan, "peer {index} banned a neighbor");
        }
        Ok(())
    }

    /// Detects a message loop, which can exhaust the memory within a simulated second.
    pub fn check_traffic(simulation: &Simulation) -> CheckResult {
        for index in simulation.list_active_peers() {
            let packet_count = simulation.get_traffic(index).received_packet_count;
            require!(
                packet_count
                    <= MAX_PACKET_BURST + MAX_PACKETS_PER_SECOND * simulation.get_time().as_secs(),
                BoundedTraffic,
                "peer {index} received {packet_count} packets; its counters are {:?}",
                Vec::from_iter(simulation.get_peer(index).get_metrics().list_counters())
            );
        }
        Ok(())
    }

    /// Checks the state that the quiet phase must reach. All peers must be running.
    pub fn check_final_state(&mut self, simulation: &Simulation) -> CheckResult {
        require!(
            simulation.is_converged(),
            Convergence,
            "{}",
            self.format_disagreement(simulation)
        );
        let own_edits: Vec<_> = self
            .submissions
            .iter()
            .map(|(id, own)| (own.author, *id))
            .collect();
        for (author, id) in own_edits {
            self.check_status(simulation, author, id)?;
        }
        for submission in self.submissions.values() {
            self.check_submission(simulation, submission)?;
        }
        for (index, history) in self.peers.iter().enumerate() {
            let reputation = simulation.get_peer(index).get_reputation();
            let credit_bytes: u64 = (0..self.peers.len())
                .map(|other| reputation.get_credit_bytes(&simulation.get_peer_id(other)))
                .sum();
            let received_bytes = history.received_transfer_bytes;
            require!(
                credit_bytes <= received_bytes,
                CreditBound,
                "peer {index} gives {credit_bytes} bytes of credit, and received {received_bytes}"
            );
        }
        Ok(())
    }

    fn check_shown(
        &mut self,
        simulation: &Simulation,
        index: usize,
        edit: VerifiedEdit,
    ) -> CheckResult {
        tracing::info!("shows {}", format_edit(simulation, &edit));
        self.coverage.shown_version_count += 1;
        let describe = || format!("peer {index} shows {}", format_edit(simulation, &edit));
        require!(
            simulation.get_store(index).has_durable_edit(&edit),
            ShownIsDurable,
            "{}",
            describe()
        );
        let is_valid = Edit::clone(&edit)
            .verify(&simulation.get_community())
            .is_ok()
            && (edit.is_fix() || !edit.is_protected())
            && (self.members.contains(&edit.author())
                || self.members.contains(&get_last_signer(&edit)));
        require!(is_valid, ShownIsValid, "{}", describe());
        if let Some(previous) = self.peers[index].shown.insert(edit.video(), edit.clone()) {
            let is_monotonic = self.may_follow(&previous, WinnerVersion::from_edit(&edit));
            require!(
                is_monotonic,
                NoRegression,
                "{} after {}",
                describe(),
                format_edit(simulation, &previous)
            );
        }
        let highest = self.peers[index]
            .ever_shown
            .entry(edit.video())
            .or_insert(edit.clone());
        if highest.version() < edit.version() {
            *highest = edit;
        }
        Ok(())
    }

    /// Reads every video at a peer that just became ready.
    fn check_catch_up(&mut self, simulation: &Simulation, index: usize) -> CheckResult {
        let recoverable = std::mem::take(&mut self.peers[index].recoverable);
        let store = simulation.get_store(index);
        let is_regression = |edit: &VerifiedEdit| {
            let durable = store.get_durable_winner(edit.key());
            let version = durable.map(|winner| Ok(WinnerVersion::from_edit(&winner)));
            !(version.unwrap_or_else(|| store.get_winner_version(edit.key())))
                .is_ok_and(|version| self.may_follow(edit, version))
        };
        for edit in self.peers[index].shown.values() {
            let edit_text = || format_edit(simulation, edit);
            require!(
                !is_regression(edit),
                NoRegression,
                "peer {index} lost {}",
                edit_text()
            );
        }
        for edit in recoverable {
            let is_disputed = (0..self.peers.len())
                .filter_map(|other| simulation.get_store(other).get_durable_winner(edit.key()))
                .any(|winner| self.has_reassigned_signer(&winner));
            // The generation of a video without a valid edit is local, and was lost with the disk.
            let is_removed =
                store.get_durable_winner(edit.key()).is_none() && self.was_revoked(&edit);
            require!(
                is_disputed || is_removed || !is_regression(&edit),
                NoRegressionAfterDiskLoss,
                "peer {index} is ready without {}",
                format_edit(simulation, &edit)
            );
        }
        Ok(())
    }

    fn check_status(&mut self, simulation: &Simulation, index: usize, id: EditId) -> CheckResult {
        let Some(submission) = self.submissions.get(&id) else {
            return Ok(());
        };
        if submission.author != index
            || submission.holders.is_some()
            || !simulation.is_running(index)
        {
            return Ok(());
        }
        let status = simulation
            .get_peer(index)
            .get_edit_status(&id)
            .ok()
            .flatten();
        let Some(status) = status.filter(|status| status.custody.state == SaveState::Saved) else {
            return Ok(());
        };
        let custodians = status.custody.acknowledged_by.iter();
        let holders: BTreeSet<_> = custodians
            .filter_map(|key| simulation.find_index(key))
            .chain([index])
            .collect();
        let edit_text = || format_edit(simulation, &submission.edit);
        tracing::info!("saved {} at {holders:?}", edit_text());
        require!(
            holders.len() > CUSTODIAN_COUNT,
            SavedIsDurable,
            "{} is saved at {holders:?}",
            edit_text()
        );
        for &holder in holders
            .iter()
            .filter(|holder| self.is_disk_intact(**holder, submission))
        {
            let is_durable = simulation
                .get_store(holder)
                .has_durable_edit(&submission.edit);
            require!(
                is_durable,
                SavedIsDurable,
                "peer {holder} lacks the saved {}",
                edit_text()
            );
        }
        self.coverage.saved_edit_count += 1;
        self.submissions
            .entry(id)
            .and_modify(|own| own.holders = Some(Vec::from_iter(holders)));
        Ok(())
    }

    fn check_submission(&self, simulation: &Simulation, submission: &Submission) -> CheckResult {
        let Submission {
            edit,
            author,
            holders,
            ..
        } = submission;
        let edit_text = || format_edit(simulation, edit);
        let Some(holders) = holders else {
            // A crash may have lost the author's record of the edit, which ends its retries.
            let is_queued = simulation.get_peer(*author).has_queued_edits();
            let roles = simulation.get_peer(*author).get_roles();
            let unblocked_peers = (0..self.peers.len())
                .filter(|index| roles.get_role(&simulation.get_peer_id(*index)) != Role::Blocked);
            let can_be_saved =
                unblocked_peers.count() > CUSTODIAN_COUNT && !self.has_reassigned_signer(edit);
            let is_stored = simulation.get_store(*author).has_durable_edit(edit);
            require!(
                !(is_queued && is_stored && can_be_saved),
                QueuedBecomesSaved,
                "{} is still queued",
                edit_text()
            );
            return Ok(());
        };
        for &holder in holders
            .iter()
            .filter(|holder| self.is_disk_intact(**holder, submission))
        {
            let copy = simulation.get_store(holder).get_edit(&edit.id());
            require!(
                matches!(copy, Ok(Some(_))),
                SavedIsNeverLost,
                "peer {holder} dropped {}",
                edit_text()
            );
            let is_valid =
                simulation.get_peer(holder).get_roles().check_edit(edit) == Validity::Valid;
            let winner = simulation.get_shown(holder, edit.video());
            require!(
                !is_valid
                    || winner
                        .as_ref()
                        .is_some_and(|winner| winner.rank() >= edit.rank()),
                SavedIsNeverLost,
                "peer {holder} holds the saved {}, but all show {:?}",
                edit_text(),
                winner.map(|winner| format_edit(simulation, &winner))
            );
        }
        Ok(())
    }

    /// The version never falls. The rank falls only if `previous` was revoked.
    fn may_follow(&self, previous: &VerifiedEdit, version: WinnerVersion) -> bool {
        let previous_version = WinnerVersion::from_edit(previous);
        previous_version <= version
            && (previous_version.rank <= version.rank || self.was_revoked(previous))
    }

    fn was_revoked(&self, edit: &VerifiedEdit) -> bool {
        (self.role_tables.values()).any(|roles| roles.check_edit(edit) == Validity::Revoked)
    }

    fn is_disk_intact(&self, index: usize, submission: &Submission) -> bool {
        self.peers[index]
            .disk_lost_at
            .is_none_or(|time| time < submission.time)
    }

    fn has_reassigned_signer(&self, edit: &VerifiedEdit) -> bool {
        let fix_author = edit.get_fix_header().map(|fix| fix.payload.author);
        ([edit.author(), get_last_signer(edit)]
            .into_iter()
            .chain(fix_author))
        .any(|key| self.reassigned_keys.contains(&key))
    }

    fn format_disagreement(&self, simulation: &Simulation) -> String {
        let mut text = simulation.format_state();
        for video in &self.videos {
            let mut holders_by_winner = BTreeMap::<_, Vec<_>>::new();
            for index in 0..self.peers.len() {
                let winner = simulation
                    .get_store(index)
                    .get_durable_winner(video.compute_key());
                let label = winner.map(|winner| {
                    let validity = simulation.get_peer(index).get_roles().check_edit(&winner);
                    format!("{} {validity:?}", format_edit(simulation, &winner))
                });
                holders_by_winner.entry(label).or_default().push(index);
            }
            if holders_by_winner.len() > 1 {
                text += &format!("\n{holders_by_winner:?}");
            }
        }
        text
    }
}

fn get_last_signer(edit: &VerifiedEdit) -> PeerId {
    let endorsement = edit.get_headers().get_endorsement_part();
    endorsement.map_or(edit.author(), |part| part.signer)
}

pub(super) fn format_edit(simulation: &Simulation, edit: &VerifiedEdit) -> String {
    let find_index = |key: PeerId| simulation.find_index(&key).map_or(-1, |index| index as i64);
    let version = edit.rank();
    let anchor = edit.get_fix_header().map_or(String::new(), |fix| {
        format!(
            "{:?} by {}, ",
            fix.payload.basis,
            find_index(fix.payload.author)
        )
    });
    format!(
        "edit {:?} (video {}, generation {}, {anchor}number {}, author {}, sponsor {})",
        edit.id(),
        edit.video().as_bytes()[19],
        edit.generation(),
        version.edit_number,
        find_index(edit.author()),
        find_index(get_last_signer(edit)),
    )
}
