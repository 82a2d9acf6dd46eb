//! The random community, workload and faults of one seed.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_protocol::custody::{Change, EditRequest};
use bifrost_record::Role;
use bifrost_reputation::Transfer;
use bifrost_trace::network::SITE_COUNT;
use clap::ValueEnum;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::checker::format_edit;
use super::{Checker, Coverage, Violation};
use crate::blueprint::derive_seed;
use crate::store::Snapshot;
use crate::{Blueprint, Simulation, make_body, make_video};

/// The promised time until convergence.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(600);
const CONVERGENCE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The time for which the checks continue after convergence.
const COOL_DOWN_DURATION: Duration = Duration::from_secs(20);
/// Limits on the delay between two steps in milliseconds, with their weights. Short delays hit
/// handshakes and fsyncs; long ones outlast timeouts.
const STEP_DELAYS: [(u64, u32); 6] = [
    (0, 30),
    (20, 50),
    (300, 60),
    (3000, 40),
    (40_000, 16),
    (900_000, 1),
];
const DAY_MS: i64 = 86_400_000;

/// A family of faults. Each seed uses a random subset, so that rare ones are not crowded out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// Clean stops and crashes, some right after an edit
    Restart,
    Wipe,
    /// Restoring an older copy of a disk
    Restore,
    /// System sleep, sometimes with a new address afterwards
    Pause,
    /// Two-way and one-way partitions
    Partition,
    /// Packet loss, reordering and bandwidth caps
    Loss,
    ClockSkew,
    DiskFull,
    /// Granting, withdrawing and blocking memberships, and closing the guest allowance
    Membership,
    /// Appointing and removing moderators
    Roster,
    /// Accepting and rejecting pending edits and proposals
    Review,
    /// Rolling back a key or the guest allowance, with or without a block
    Rollback,
    /// Restarting a peer with an invite for members
    Invite,
}

pub(super) struct Scenario {
    pub simulation: Simulation,
    pub checker: Checker,
    pub rng: ChaCha8Rng,
    fault_kinds: Vec<FaultKind>,
    video_count: u64,
    snapshots: BTreeMap<usize, Snapshot>,
}

/// The phases.
impl Scenario {
    pub fn new(seed: u64, excluded_kinds: &[FaultKind]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(derive_seed(seed, "scenario", 0));
        let max_member_count = *[2, 6, 6, 20]
            .choose(&mut rng)
            .expect("the list is not empty");
        let mut blueprint = Blueprint::with_roles(
            seed,
            rng.random_range(1..=3),
            rng.random_range(1..=max_member_count),
            rng.random_range(0..=3),
        );
        blueprint =
            blueprint.with_catalog(*[0, 3, 300].choose(&mut rng).expect("the list is not empty"));
        blueprint.timing.fsync = draw_duration(&mut rng, 1..=200);
        blueprint.timing.job = draw_duration(&mut rng, 0..=50);
        let outbound_only_share = rng.random_range(0.0..0.8);
        for spec in &mut blueprint.peers[1..] {
            spec.site = rng.random_range(0..SITE_COUNT);
            spec.inbound = !rng.random_bool(outbound_only_share);
            spec.online = rng.random_bool(0.85);
        }
        let mut fault_kinds = FaultKind::value_variants().to_vec();
        fault_kinds.retain(|kind| rng.random_bool(0.5) && !excluded_kinds.contains(kind));
        tracing::info!(
            "{fault_kinds:?}, {:?}, {:?}",
            blueprint.timing,
            blueprint.peers
        );
        blueprint.lists_owner_in_tickets = true;
        let simulation = Simulation::new(blueprint);
        Self {
            checker: Checker::new(&simulation),
            video_count: rng.random_range(1..=12),
            snapshots: BTreeMap::new(),
            simulation,
            rng,
            fault_kinds,
        }
    }

    pub fn run(mut self) -> Result<Coverage, Violation> {
        self.advance(Duration::from_secs(3))?;
        for _ in 0..self.rng.random_range(20..=150) {
            let step = STEP_DELAYS.choose_weighted(&mut self.rng, |(_, weight)| *weight);
            let (max_delay_ms, _) = step.expect("the weights are positive");
            let delay = draw_duration(&mut self.rng, 0..=*max_delay_ms);
            self.advance(delay)?;
            self.run_step()?;
        }
        self.run_quiet_phase()?;
        self.checker.coverage.simulated_seconds = self.simulation.get_time().as_secs();
        self.checker.coverage.packet_count = (0..self.simulation.count_peers())
            .map(|index| self.simulation.get_traffic(index).received_packet_count)
            .sum();
        Ok(self.checker.coverage)
    }

    fn run_step(&mut self) -> Result<(), Violation> {
        let index = self.rng.random_range(0..self.simulation.count_peers());
        let fault_kind = self.fault_kinds.choose(&mut self.rng).copied();
        match (self.rng.random_range(0..100), fault_kind) {
            (..35, Some(kind)) => {
                self.checker.coverage.fault_count += 1;
                self.inject_fault(kind, index)?;
            }
            (35..55, _) => {
                let inactive_peers = (0..self.simulation.count_peers())
                    .filter(|index| !self.simulation.is_active(*index));
                if let Some(index) = inactive_peers.choose(&mut self.rng) {
                    self.activate_peer(index);
                }
            }
            (55..60, _) => self.record_transfer(index),
            _ => self.submit_edit(index),
        }
        self.checker.check_observations(&mut self.simulation)
    }

    fn run_quiet_phase(&mut self) -> Result<(), Violation> {
        self.log(format_args!("the quiet phase starts"));
        self.simulation.heal();
        for index in 0..self.simulation.count_peers() {
            self.simulation.set_loss(index, 0.0);
            self.simulation.set_bandwidth(index, 0);
            self.simulation.set_disk_full(index, false);
            self.activate_peer(index);
        }
        let start_time = self.simulation.get_time();
        while let Err(violation) = self.checker.check_final_state(&self.simulation) {
            if self.simulation.get_time() - start_time >= CONVERGENCE_TIMEOUT {
                return Err(violation);
            }
            self.advance(CONVERGENCE_CHECK_INTERVAL)?;
        }
        let convergence_time = self.simulation.get_time() - start_time;
        self.checker.coverage.max_convergence_ms = convergence_time.as_millis() as u64;
        self.advance(COOL_DOWN_DURATION)
    }

    fn advance(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.simulation.scheduler.now + duration;
        while self.simulation.scheduler.now < end {
            self.simulation
                .run_until(end - self.simulation.scheduler.now, |simulation| {
                    !simulation.get_observations().is_empty()
                        || Checker::check_traffic(simulation).is_err()
                });
            self.checker.check_observations(&mut self.simulation)?;
        }
        self.checker.check_observations(&mut self.simulation)
    }

    pub fn log(&self, text: std::fmt::Arguments) {
        tracing::info!("at {} ms: {text}", self.simulation.get_time().as_millis());
    }
}

/// The steps.
impl Scenario {
    fn activate_peer(&mut self, index: usize) {
        if !self.simulation.is_running(index) {
            self.log(format_args!("start peer {index}"));
            self.checker.record_start(&self.simulation, index);
            self.simulation.start(index);
        } else if !self.simulation.is_active(index) {
            self.log(format_args!("resume peer {index}"));
            self.simulation.resume(index);
        }
    }

    fn submit_edit(&mut self, index: usize) {
        let video = make_video(self.rng.random_range(0..self.video_count));
        let body = make_body(&format!("Title {}", self.rng.random::<u32>()));
        let change = match self.rng.random_range(0..20) {
            0 => Change::Delete,
            // Too large for a datagram, even when compressed.
            1..=3 => Change::Replace {
                synopsis: (0..4000)
                    .map(|_| self.rng.random_range('a'..='z'))
                    .collect(),
                title: body.title,
                tags: body.tags,
            },
            _ => Change::Replace {
                title: body.title,
                tags: body.tags,
                synopsis: body.synopsis,
            },
        };
        let protect = self.rng.random_bool(0.7).then_some(false);
        if !self.simulation.is_active(index) {
            return;
        }
        let request = EditRequest {
            protect,
            ..EditRequest::new(video, change)
        };
        if let Ok(edit) = self
            .simulation
            .call(index, |peer| peer.submit_edit(request))
        {
            self.log(format_args!(
                "submit {}",
                format_edit(&self.simulation, &edit)
            ));
            self.checker
                .record_submission(&self.simulation, index, edit);
        }
    }

    fn record_transfer(&mut self, downloader: usize) {
        let uploader = self.rng.random_range(0..self.simulation.count_peers());
        let size_bytes = self.rng.random_range(1..200_000_000);
        self.checker.record_download(downloader, size_bytes);
        for (index, partner, uploaded_bytes, downloaded_bytes) in [
            (downloader, uploader, 0, size_bytes),
            (uploader, downloader, size_bytes, 0),
        ] {
            if self.simulation.is_active(index) {
                let partner = self.simulation.get_peer_id(partner);
                let transfers = [Transfer {
                    partner,
                    uploaded_bytes,
                    downloaded_bytes,
                }];
                let result = self
                    .simulation
                    .call(index, |peer| peer.record_transfers(&transfers));
                self.log(format_args!("peer {index} logs {transfers:?}: {result:?}"));
            }
        }
    }

    fn inject_fault(&mut self, kind: FaultKind, index: usize) -> Result<(), Violation> {
        let variant = self.rng.random_range(0..4);
        self.log(format_args!("{kind:?} variant {variant} at peer {index}"));
        let (simulation, rng) = (&mut self.simulation, &mut self.rng);
        match (kind, variant) {
            (FaultKind::Restart, 0) => simulation.stop(index),
            (FaultKind::Restart, 1) => simulation.kill(index),
            (FaultKind::Restart, _) => {
                self.submit_edit(index);
                let delay = draw_duration(&mut self.rng, 0..=300);
                self.advance(delay)?;
                // A neighbor may be a custodian between its write and its fsync.
                let neighbors = match variant == 3 && self.simulation.is_running(index) {
                    true => self.simulation.list_neighbors(index),
                    false => Vec::new(),
                };
                for victim in neighbors.into_iter().take(3).chain([index]) {
                    self.log(format_args!("kill peer {victim}"));
                    self.simulation.kill(victim);
                }
            }
            (FaultKind::Wipe, _) => {
                simulation.wipe(index);
                self.checker.record_disk_loss(simulation, index);
            }
            (FaultKind::Restore, 0 | 1) => drop(
                self.snapshots
                    .insert(index, simulation.take_snapshot(index)),
            ),
            (FaultKind::Restore, _) => {
                if let Some((&index, snapshot)) = self.snapshots.iter().choose(rng) {
                    tracing::info!("restore peer {index}");
                    simulation.restore(index, snapshot);
                    self.checker.record_disk_loss(simulation, index);
                }
            }
            (FaultKind::Pause, _) => {
                simulation.pause(index);
                // The owner's address is in every ticket, and keeps the community connected.
                if variant == 0 && index != 0 {
                    simulation.change_address(index);
                }
            }
            (FaultKind::Partition, 0) => simulation.heal(),
            (FaultKind::Partition, _) => {
                let mut sides = vec![Vec::new(); rng.random_range(2..=3)];
                for index in 0..simulation.count_peers() {
                    let side = rng.random_range(0..sides.len());
                    sides[side].push(index);
                }
                tracing::info!("sides {sides:?}");
                match variant {
                    1 => simulation.partition_one_way(&sides),
                    _ => simulation.partition(&sides),
                }
            }
            (FaultKind::Loss, 0) => simulation.set_loss(index, rng.random_range(0.0..0.6)),
            (FaultKind::Loss, 1) => {
                let ratio = rng.random_range(-0.1..0.2);
                (0..simulation.count_peers()).for_each(|index| simulation.set_loss(index, ratio));
            }
            (FaultKind::Loss, 2) => simulation.set_jitter(draw_duration(rng, 0..=100)),
            (FaultKind::Loss, _) => {
                simulation.set_bandwidth(index, rng.random_range(64_000..2_000_000))
            }
            (FaultKind::ClockSkew, 0) => simulation.set_clock_offset(index, 0),
            (FaultKind::ClockSkew, 1) => {
                simulation.set_clock_offset(index, rng.random_range(-60_000..60_000))
            }
            (FaultKind::ClockSkew, _) => {
                simulation.set_clock_offset(index, rng.random_range(-400 * DAY_MS..400 * DAY_MS));
            }
            (FaultKind::DiskFull, 0 | 1) => simulation.set_disk_full(index, true),
            (FaultKind::DiskFull, _) => {
                (0..simulation.count_peers())
                    .for_each(|index| simulation.set_disk_full(index, false));
            }
            (FaultKind::Membership, 0) => self.toggle_guest_allowance(),
            (FaultKind::Membership, _) => {
                self.set_role(
                    false,
                    index,
                    [Role::Blocked, Role::Guest, Role::Member][variant - 1],
                );
            }
            (FaultKind::Review, _) => self.decide_review(variant > 0),
            (FaultKind::Rollback, _) => self.start_rollback(index, variant),
            (FaultKind::Invite, _) => self.invite_peer(index),
            (FaultKind::Roster, _) => {
                let roles = [
                    Role::Moderator,
                    Role::Moderator,
                    Role::Member,
                    Role::Blocked,
                ];
                // Mostly one of the first peers, which start as moderators.
                let target = if variant >= 2 { 1 + index % 2 } else { index };
                let target = target.min(simulation.count_peers() - 1);
                self.set_role(true, target, roles[variant]);
            }
        }
        Ok(())
    }
}

fn draw_duration(rng: &mut ChaCha8Rng, range_ms: std::ops::RangeInclusive<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range_ms))
}
