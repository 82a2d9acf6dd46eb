//! Measures how long a returning peer takes to make one video current during its catch-up.

mod common;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bifrost_sim::{Simulation, make_video};
use bifrost_trace::network::NetworkKind;
use clap::Parser;

use common::{start_community, write_edits};

/// The API's pause between two attempts.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const READ_INTERVAL: Duration = Duration::from_secs(1);
/// The first read comes this long after the start, when the peer has its links.
const FIRST_READ_DELAY: Duration = Duration::from_secs(3);
const READS_PER_RETURN: u64 = 3;
const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100)]
    peers: usize,
    /// Peers that return, one at a time
    #[arg(long, default_value_t = 20)]
    returning: usize,
    /// Missed edits, of distinct videos
    #[arg(long, default_value_t = 30_000)]
    edits: u64,
    #[arg(long, value_enum, default_value = "internet")]
    network: NetworkKind,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn measure_read(simulation: &mut Simulation, index: usize, video_number: u64) -> Duration {
    let started_at = simulation.get_time();
    loop {
        let result = Arc::new(OnceLock::new());
        let (key, shared_result) = (make_video(video_number).compute_key(), result.clone());
        simulation.call(index, |peer| {
            peer.fetch_video(key, move |_, is_current| {
                shared_result.get_or_init(|| is_current);
            });
        });
        simulation.run_until(TIMEOUT, |s| result.get().is_some() || s.is_ready(index));
        if result.get() == Some(&true) || simulation.is_ready(index) {
            let get_id = |index| Some(simulation.get_store(index).get_durable_winner(key)?.id());
            assert_eq!(
                get_id(index),
                get_id(0),
                "peer {index} would show an older version"
            );
            return simulation.get_time() - started_at;
        }
        simulation.run_for(RETRY_INTERVAL);
    }
}

fn main() {
    let Arguments {
        peers,
        returning,
        edits,
        network,
        seed,
    } = Arguments::parse();
    let mut simulation = start_community(network, seed, peers, edits, 4);
    let (current_peers, returning_peers) = (
        Vec::from_iter(0..peers - returning),
        peers - returning..peers,
    );
    returning_peers
        .clone()
        .for_each(|index| simulation.stop(index));
    write_edits(&simulation, &current_peers, 0..edits, |number| {
        (0..6)
            .map(|part| blake3::hash(format!("{number} {part}").as_bytes()).to_string())
            .collect()
    });
    let mut durations = Vec::new();
    for index in returning_peers {
        simulation.start(index);
        simulation.run_for(FIRST_READ_DELAY);
        for number in 1..=READS_PER_RETURN {
            if !simulation.is_ready(index) {
                durations.push(measure_read(&mut simulation, index, edits - number));
                simulation.run_for(READ_INTERVAL);
            }
        }
        simulation.stop(index);
    }
    durations.sort_unstable();
    let get_percentile = |percent: usize| durations[(durations.len() - 1) * percent / 100];
    println!(
        "simulated: {} reads took {:?} at p50, {:?} at p90 and {:?} at most",
        durations.len(),
        get_percentile(50),
        get_percentile(90),
        get_percentile(100),
    );
}
