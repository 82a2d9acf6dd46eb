//! Measures how long two halves of a community take to converge after a partition heals.
//!
//! Each half's edits are written straight to its stores, which leaves out the cost of simulating
//! their push, so that thousands of peers are practical.

mod common;

use std::time::Duration;

use bifrost_sim::Simulation;
use clap::Parser;

use common::{start_community, write_edits};

#[derive(Parser)]
struct Arguments {
    /// Online peers; a third accept inbound connections
    #[arg(long, default_value_t = 400)]
    peers: usize,
    /// Length of the partition in seconds
    #[arg(long, default_value_t = 1800)]
    duration_s: u64,
    /// Edits of distinct videos, in both halves together
    #[arg(long, default_value_t = 9000)]
    edits: u64,
    #[arg(long, default_value_t = 200_000)]
    videos: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() {
    let arguments = Arguments::parse();
    let mut simulation = start_community(
        Default::default(),
        arguments.seed,
        arguments.peers,
        arguments.videos,
        arguments.threads,
    );
    (0..arguments.peers).for_each(|index| simulation.set_bandwidth(index, 20_000_000));

    // Sites 0 to 3 against sites 4 to 7.
    let sides: (Vec<_>, Vec<_>) = (0..arguments.peers).partition(|index| index % 8 < 4);
    let sides = [sides.0, sides.1];
    simulation.partition(&sides);
    let half_duration = Duration::from_secs(arguments.duration_s) / 2;
    simulation.run_for(half_duration);
    for (side_index, side) in sides.iter().enumerate() {
        let numbers = (side_index as u64..arguments.edits).step_by(2);
        write_edits(&simulation, side, numbers, |number| {
            format!("Video {number}, corrected")
        });
    }
    simulation.run_for(half_duration);

    let sum_bytes = |simulation: &Simulation| -> u64 {
        (0..arguments.peers)
            .map(|index| simulation.get_traffic(index).received_bytes)
            .sum()
    };
    let has_crossed = |simulation: &Simulation| {
        (0..arguments.peers).any(|index| simulation.get_counter(index, "pulled_edits", "won") > 0)
    };
    let initial_bytes = sum_bytes(&simulation);
    simulation.heal();
    let timeout = Duration::from_secs(600);
    let crossing = simulation.wait_until(timeout, "the first crossing", has_crossed);
    let spreading = simulation.wait_until(timeout, "convergence", Simulation::is_converged);
    simulation.run_for(Duration::from_secs(5));
    println!(
        "simulated: first crossing after {crossing:?}, converged after {:?}, {} bytes received per peer",
        crossing + spreading,
        (sum_bytes(&simulation) - initial_bytes) / arguments.peers as u64
    );
}
