//! Measures the catch-up of one peer behind a slow or lossy link, while edits continue.

use std::time::Duration;

use bifrost_protocol::authoring::{Change, EditRequest};
use bifrost_sim::{Simulation, SimulationConfig, make_video};
use clap::Parser;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand_chacha::ChaCha8Rng;

const PEER_COUNT: usize = 120;
const RETURNING_PEER: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Arguments {
    /// Cap on the link of the returning peer, in each direction
    #[arg(long, default_value_t = 116)]
    kbit_s: u64,
    /// Share of the packets on that link that are lost
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Missed edits, each of a new video with 600 random characters
    #[arg(long, default_value_t = 300)]
    edits: u64,
    #[arg(long, default_value_t = 11)]
    first_seed: u64,
    /// Each further run adds 100 to the seed
    #[arg(long, default_value_t = 48)]
    runs: u64,
}

fn main() {
    let arguments = Arguments::parse();
    let seeds = (0..arguments.runs).map(|run| arguments.first_seed + 100 * run);
    let mut results = Vec::from_iter(seeds.map(|seed| (measure_catch_up(&arguments, seed), seed)));
    results.sort();
    for percent in [50, 90, 100] {
        let ((duration, byte_count), seed) = results[(results.len() - 1) * percent / 100];
        println!(
            "simulated p{percent}: ready after {duration:.1?} and {byte_count} bytes (seed {seed})"
        );
    }
}

/// Returns the time until the returning peer is ready, and the bytes that it received.
fn measure_catch_up(arguments: &Arguments, seed: u64) -> (Duration, u64) {
    let mut config = SimulationConfig::with_members(seed, PEER_COUNT).with_catalog(50);
    for (index, peer) in config.peers.iter_mut().enumerate() {
        peer.inbound = index % 3 == 0;
    }
    let mut simulation = Simulation::new(config);
    simulation.wait_until_ready();
    simulation.run_for(Duration::from_secs(60));
    simulation.stop(RETURNING_PEER);
    simulation.set_bandwidth(RETURNING_PEER, arguments.kbit_s * 1000);
    simulation.set_loss(RETURNING_PEER, arguments.loss);

    let (mut rng, mut edit_count) = (ChaCha8Rng::seed_from_u64(1), 0);
    let mut submit_edit = |simulation: &mut Simulation, interval_ms| {
        let change = Change::Replace {
            title: "A new video".to_owned(),
            tags: Vec::new(),
            synopsis: Alphanumeric.sample_string(&mut rng, 600),
        };
        let request = EditRequest::new(make_video(1000 + edit_count), change);
        let result = simulation.call(4 + edit_count as usize % 100, |peer| {
            peer.submit_edit(request)
        });
        result.expect("the author is a ready member");
        edit_count += 1;
        simulation.run_for(Duration::from_millis(interval_ms));
        simulation.take_observations();
    };
    (0..arguments.edits).for_each(|_| submit_edit(&mut simulation, 20));
    let get_totals = |simulation: &Simulation| {
        let traffic = simulation.get_traffic(RETURNING_PEER);
        (simulation.get_time(), traffic.received_bytes)
    };
    let (started_at, initial_bytes) = get_totals(&simulation);
    simulation.start(RETURNING_PEER);
    while !simulation.is_ready(RETURNING_PEER) && simulation.get_time() - started_at < TIMEOUT {
        match (simulation.get_time() - started_at).as_millis() % 400 {
            0 => submit_edit(&mut simulation, 10),
            _ => simulation.run_for(Duration::from_millis(10)),
        }
    }
    let (ended_at, final_bytes) = get_totals(&simulation);
    (ended_at - started_at, final_bytes - initial_bytes)
}
