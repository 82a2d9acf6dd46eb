//! Measures how long stale peers take to be current when they all return at once to a few others.

mod common;

use std::time::Duration;

use bifrost_protocol::store::Store;
use bifrost_sim::Simulation;
use clap::Parser;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;

use common::{start_community, write_edits};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(600);
/// With this much changed text, a delta has the mean size of the public workload's.
const CHANGED_TEXT_BYTES: usize = 140;

#[derive(Parser)]
struct Arguments {
    /// All peers; a third accept inbound connections
    #[arg(long, default_value_t = 400)]
    peers: usize,
    /// Peers that stay online
    #[arg(long, default_value_t = 40)]
    current: usize,
    /// Missed edits, of distinct videos
    #[arg(long, default_value_t = 14_400)]
    edits: u64,
    #[arg(long, default_value_t = 200_000)]
    videos: u64,
    /// Cap on every link, in each direction
    #[arg(long, default_value_t = 20)]
    mbit_s: u64,
    /// The stale peers start evenly over this time
    #[arg(long, default_value_t = 0)]
    spread_ms: u64,
    /// Restart the current peers too, so that no peer is ready
    #[arg(long)]
    cold_start: bool,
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
    let all_peers = Vec::from_iter(0..arguments.peers);
    let (current_peers, stale_peers) = all_peers.split_at(arguments.current);
    for &index in &all_peers {
        simulation.set_bandwidth(index, arguments.mbit_s * 1_000_000);
    }
    stale_peers.iter().for_each(|index| simulation.stop(*index));
    simulation.run_for(Duration::from_secs(60));
    write_edits(&simulation, current_peers, 0..arguments.edits, |number| {
        Alphanumeric.sample_string(&mut ChaCha8Rng::seed_from_u64(number), CHANGED_TEXT_BYTES)
    });
    simulation.run_for(Duration::from_secs(60));

    let get_fingerprint = |simulation: &Simulation, index| {
        (simulation.get_store(index).get_reader()).get_fingerprint(0, 0)
    };
    let sum_bytes = |simulation: &Simulation| -> u64 {
        let traffic = stale_peers
            .iter()
            .map(|index| simulation.get_traffic(*index));
        traffic.map(|traffic| traffic.received_bytes).sum()
    };
    let expected = get_fingerprint(&simulation, 0);
    let (started_at, initial_bytes) = (simulation.get_time(), sum_bytes(&simulation));
    if arguments.cold_start {
        (current_peers.iter()).for_each(|index| simulation.stop(*index));
        (current_peers.iter()).for_each(|index| simulation.start(*index));
    }
    let start_interval = Duration::from_millis(arguments.spread_ms) / stale_peers.len() as u32;
    let mut stopped_peers = (0..).zip(stale_peers).peekable();
    let (mut remaining, mut durations) = (stale_peers.to_vec(), Vec::new());
    let mut early_peers = std::collections::BTreeSet::new();
    while !remaining.is_empty() && simulation.get_time() - started_at < TIMEOUT {
        let elapsed = simulation.get_time() - started_at;
        while let Some((_, index)) =
            stopped_peers.next_if(|(rank, _)| start_interval * *rank <= elapsed)
        {
            simulation.start(*index);
        }
        simulation.run_for(POLL_INTERVAL);
        simulation.take_observations();
        remaining.retain(|index| {
            let is_ready = simulation.is_ready(*index);
            let is_done = is_ready && get_fingerprint(&simulation, *index) == expected;
            if is_done {
                durations.push(simulation.get_time() - started_at);
            } else if is_ready {
                early_peers.insert(*index);
            }
            !is_done
        });
    }
    durations.resize(stale_peers.len(), TIMEOUT);
    let get_percentile = |percent: usize| durations[(durations.len() - 1) * percent / 100];
    println!(
        "simulated: ready and current after {:?} at p50, {:?} at p99 and {:?} at most; \
         {} were ready before they were current; {} bytes received per peer",
        get_percentile(50),
        get_percentile(99),
        get_percentile(100),
        early_peers.len(),
        (sum_bytes(&simulation) - initial_bytes) / stale_peers.len() as u64
    );
}
