//! Measures the bytes and the coverage of the gossip of transfer reports.
//!
//! Usage: `report_gossip PEER_COUNT UPLOADERS_PER_PEER TRANSFERS_PER_PEER_PER_HOUR STEADY_MINUTES [SEED]`
//!
//! All peers log their whole history at once. After 5 minutes follows the steady phase, in which
//! each restarts every 40 minutes on average, and trades at the given rate.
//! The IP bytes are the difference from a run without any transfers,
//! plus the message bytes of that run.

use std::time::Duration;

use bifrost_reputation::{ReportVersion, Transfer};
use bifrost_sim::{Blueprint, Simulation};
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MEAN_SESSION_SECONDS: f64 = 2400.0;
const EDITS_PER_SECOND: f64 = 5.0;

struct Run {
    simulation: Simulation,
    /// `(uploader, downloader)`, in the order of their transfers.
    pairs: Vec<(usize, usize)>,
    /// The message bytes of processes that have stopped.
    retired_message_bytes: u64,
}

impl Run {
    fn record_transfer(&mut self, uploader: usize, downloader: usize, bytes: u64) {
        if uploader == downloader {
            return;
        }
        self.pairs.push((uploader, downloader));
        for (index, partner, uploaded_bytes, downloaded_bytes) in [
            (uploader, downloader, bytes, 0),
            (downloader, uploader, 0, bytes),
        ] {
            let transfer = Transfer {
                partner: self.simulation.get_peer_id(partner),
                uploaded_bytes,
                downloaded_bytes,
            };
            self.simulation
                .call(index, |peer| peer.record_transfers(&[transfer]))
                .expect("valid transfer");
        }
    }

    fn get_message_bytes(&self, index: usize) -> u64 {
        self.simulation
            .get_counter(index, "received_message_bytes", "transfers")
    }

    /// Returns the mean received message bytes and IP bytes per peer.
    fn get_mean_bytes(&self) -> [f64; 2] {
        let indexes = 0..self.simulation.count_peers();
        let message_bytes = self.retired_message_bytes
            + indexes
                .clone()
                .map(|index| self.get_message_bytes(index))
                .sum::<u64>();
        let ip_bytes = indexes
            .clone()
            .map(|index| self.simulation.get_traffic(index).received_bytes)
            .sum();
        [message_bytes, ip_bytes].map(|bytes| bytes as f64 / indexes.len() as f64)
    }

    fn print_coverage(&self, label: &str) {
        let get_reputation = |index| self.simulation.get_peer(index).get_reputation();
        let (mut held_count, mut current_count) = (0, 0);
        for &(uploader, downloader) in &self.pairs {
            let version = get_reputation(downloader)
                .get_report_version(&self.simulation.get_peer_id(uploader));
            held_count += usize::from(version.is_some());
            current_count += usize::from(
                version
                    == Some(ReportVersion::from(
                        get_reputation(uploader).get_log().get_totals(),
                    )),
            );
        }
        let [held, current] =
            [held_count, current_count].map(|count| 100.0 * count as f64 / self.pairs.len() as f64);
        if !self.pairs.is_empty() {
            println!(
                "{label}: viewers hold {held:.1}% of their uploaders' reports, {current:.1}% current"
            );
        }
    }
}

/// Returns the mean bytes per peer in the initial phase and in the steady phase.
fn measure_run(
    peer_count: usize,
    uploader_count: usize,
    hourly_rate: f64,
    steady_seconds: u64,
    seed: u64,
) -> [[f64; 2]; 2] {
    let mut blueprint = Blueprint::with_members(seed, peer_count);
    blueprint.thread_count = peer_count.div_ceil(1000).min(8);
    for (index, peer) in blueprint.peers.iter_mut().enumerate() {
        peer.inbound = index % 3 == 0;
    }
    let mut run = Run {
        simulation: Simulation::new(blueprint),
        pairs: Vec::new(),
        retired_message_bytes: 0,
    };
    run.simulation.run_for(Duration::from_secs(60));
    let [mut rng, mut restart_rng] = [seed, !seed].map(ChaCha8Rng::seed_from_u64);
    // The sum of 12 uniform variates is close to normal, so the activity is log-normal.
    let mut draw_activity =
        |_| (1.2 * ((0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0)).exp();
    let activity =
        WeightedIndex::new((0..peer_count).map(&mut draw_activity)).expect("positive weights");
    let start_bytes = run.get_mean_bytes();
    for downloader in (0..peer_count).flat_map(|index| std::iter::repeat_n(index, uploader_count)) {
        run.record_transfer(
            rng.sample(&activity),
            downloader,
            rng.random_range(1 << 24..1 << 30),
        );
    }
    for (label, seconds) in [("after 5 s", 5), ("after 30 s", 25), ("after 5 min", 270)] {
        run.simulation.run_for(Duration::from_secs(seconds));
        run.print_coverage(label);
    }
    let initial_bytes = run.get_mean_bytes();
    for _ in 0..steady_seconds {
        for index in 0..peer_count {
            if restart_rng.random_bool(1.0 / MEAN_SESSION_SECONDS) {
                run.retired_message_bytes += run.get_message_bytes(index);
                run.simulation.stop(index);
                run.simulation.start(index);
            }
            if rng.random_bool(hourly_rate / 3600.0) {
                run.record_transfer(
                    rng.sample(&activity),
                    index,
                    rng.random_range(1 << 24..1 << 30),
                );
            }
        }
        run.simulation.run_for(Duration::from_secs(1));
        run.simulation.take_observations();
    }
    run.print_coverage("at the end");
    let subtract = |end: [f64; 2], start: [f64; 2]| [end[0] - start[0], end[1] - start[1]];
    [
        subtract(initial_bytes, start_bytes),
        subtract(run.get_mean_bytes(), initial_bytes),
    ]
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [
        peer_count,
        uploader_count,
        hourly_rate,
        steady_minutes,
        rest @ ..,
    ] = &arguments[..]
    else {
        return Err(
            "usage: report_gossip PEER_COUNT UPLOADERS_PER_PEER TRANSFERS_PER_PEER_PER_HOUR STEADY_MINUTES [SEED]"
                .into(),
        );
    };
    let steady_seconds = 60 * steady_minutes.parse::<u64>()?;
    let seed = rest.first().map_or(Ok(1), |text| text.parse())?;
    let [initial, steady] = measure_run(
        peer_count.parse()?,
        uploader_count.parse()?,
        hourly_rate.parse()?,
        steady_seconds,
        seed,
    );
    let [idle_initial, idle_steady] =
        measure_run(peer_count.parse()?, 0, 0.0, steady_seconds, seed);
    println!(
        "initial phase, per peer: {:.1} kB of messages, {:.1} kB of IP",
        initial[0] / 1e3,
        (initial[1] - idle_initial[1] + idle_initial[0]) / 1e3
    );
    let edit_count = EDITS_PER_SECOND * steady_seconds as f64;
    println!(
        "steady phase, per peer and edit: {:.1} B of messages, {:.1} B of IP",
        steady[0] / edit_count,
        (steady[1] - idle_steady[1] + idle_steady[0]) / edit_count,
    );
    Ok(())
}
