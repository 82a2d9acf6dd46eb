//! Counts how often a peer with a wiped disk goes back, by the time of its start relative to a heal.
//!
//! In each round the community splits, one side edits, and peers of that side lose their disks.

use std::time::Duration;

use bifrost_protocol::authoring::{Change, EditRequest};
use bifrost_sim::{Simulation, SimulationConfig, make_video};
use clap::Parser;

/// When a wiped peer starts, in milliseconds after the heal.
const START_OFFSETS_MS: [i64; 8] = [-10_000, -2000, -500, 0, 500, 1000, 2000, 5000];
const STEP: Duration = Duration::from_millis(50);

#[derive(Parser)]
struct Arguments {
    /// Online peers; a third accept inbound connections
    #[arg(long, default_value_t = 200)]
    peers: usize,
    #[arg(long, default_value_t = 30)]
    rounds: usize,
    /// The side that edits has one in this many peers
    #[arg(long, default_value_t = 4)]
    side_divisor: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Default)]
struct Outcomes {
    regression_count: usize,
    /// Regressions of a peer that became ready after the heal.
    after_heal_count: usize,
    /// Regressions although a neighbor showed the version.
    current_neighbor_count: usize,
    syncing_duration: Duration,
}

fn main() {
    let arguments = Arguments::parse();
    let mut config =
        SimulationConfig::with_members(arguments.seed, arguments.peers).with_catalog(100);
    for (index, spec) in config.peers.iter_mut().enumerate() {
        spec.inbound = index % 3 == 0;
    }
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = Simulation::new(config);
    simulation.wait_until_ready();
    let mut outcomes = [Outcomes::default(); START_OFFSETS_MS.len()];
    for round in 0..arguments.rounds {
        simulation.run_for(Duration::from_secs(40));
        simulation.take_observations();
        run_round(
            &mut simulation,
            round,
            arguments.side_divisor,
            &mut outcomes,
        );
    }
    println!("simulated, of {} starts each", arguments.rounds);
    println!("start_ms regressions ready_after_heal current_neighbor mean_syncing");
    for (offset_ms, outcome) in START_OFFSETS_MS.iter().zip(outcomes) {
        println!(
            "{offset_ms:8} {:11} {:16} {:16} {:.1?}",
            outcome.regression_count,
            outcome.after_heal_count,
            outcome.current_neighbor_count,
            outcome.syncing_duration / arguments.rounds as u32
        );
    }
}

fn run_round(simulation: &mut Simulation, round: usize, divisor: usize, outcomes: &mut [Outcomes]) {
    let is_editing = |index: &usize| {
        let hash = blake3::hash(format!("{round} {index}").as_bytes());
        usize::from(hash.as_bytes()[0]) % divisor == 0
    };
    let (side, others): (Vec<_>, Vec<_>) = (0..simulation.count_peers()).partition(is_editing);
    simulation.partition(&[side.clone(), others]);
    simulation.run_for(Duration::from_secs(15));
    let change = Change::Patch {
        title: Some(format!("Round {round}")),
        tags: None,
        synopsis: None,
    };
    let request = EditRequest::new(make_video(round as u64), change);
    let edit = simulation.call(side[0], |peer| peer.submit_edit(request));
    let edit = edit.expect("the author is ready");
    simulation.run_for(Duration::from_secs(10));
    let wiped_peers: Vec<_> = side.iter().rev().copied().take(outcomes.len()).collect();
    wiped_peers.iter().for_each(|index| simulation.wipe(*index));
    let mut is_pending = vec![true; wiped_peers.len()];
    for time_ms in (START_OFFSETS_MS[0]..60_000).step_by(STEP.as_millis() as usize) {
        if time_ms == 0 {
            simulation.heal();
        }
        for (slot, &index) in wiped_peers.iter().enumerate() {
            let outcome = &mut outcomes[slot];
            if time_ms == START_OFFSETS_MS[slot] {
                simulation.start(index);
            }
            if !is_pending[slot] || !simulation.is_running(index) {
                continue;
            }
            outcome.syncing_duration += STEP;
            is_pending[slot] = !simulation.is_ready(index);
            if !is_pending[slot] && !simulation.is_showing(index, &edit) {
                let mut neighbors = simulation.list_neighbors(index).into_iter();
                let is_current = |neighbor| simulation.is_showing(neighbor, &edit);
                outcome.regression_count += 1;
                outcome.after_heal_count += usize::from(time_ms > 0);
                outcome.current_neighbor_count += usize::from(neighbors.any(is_current));
            }
        }
        if !is_pending.contains(&true) {
            return;
        }
        simulation.run_for(STEP);
    }
}
