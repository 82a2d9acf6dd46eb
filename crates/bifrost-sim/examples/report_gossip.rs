//! Measures the coverage and the bytes of the gossip of transfer reports.
//!
//! 40% of the peers are online, a third accept inbound links, and a fifth are guests. The phases:
//!
//! 1. Each peer logs its whole history. The offline ones start once to do so.
//! 2. The set of online peers is redrawn, as after many hours of churn.
//! 3. Each online peer logs a download from an offline peer.
//! 4. Peers trade, and stop after 40 minutes on average.
//!
//! The IP bytes of phase 4 are the difference from a run without any transfers, plus the message
//! bytes of that run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bifrost_protocol::store::{Store, Table};
use bifrost_protocol::transfers::{HostIdentity, TorrentConnection};
use bifrost_reputation::{ReportVersion, Transfer};
use bifrost_sim::{Simulation, SimulationConfig};
use bifrost_trace::Role;
use clap::Parser;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ONLINE_SHARE: f64 = 0.4;
const MEAN_SESSION_SECONDS: f64 = 2400.0;
const MEAN_ABSENCE_SECONDS: f64 = MEAN_SESSION_SECONDS * (1.0 - ONLINE_SHARE) / ONLINE_SHARE;
const EDITS_PER_SECOND: f64 = 5.0;

/// The counters that are summed over all processes. The first is that of all received messages.
const COUNTERS: [(&str, &str); 6] = [
    ("received_message_bytes", "transfers"),
    ("report_bytes", "walk"),
    ("report_bytes", "routed"),
    ("report_bytes", "relayed_answer"),
    ("report_bytes", "direct_answer"),
    ("report_dials", "started"),
];

/// The value of each of [`COUNTERS`], and then the received IP bytes.
type Totals = [f64; COUNTERS.len() + 1];

/// Phases 1 and 2 start the peers in this many groups, each for `STEP_SECONDS`.
const GROUP_COUNT: usize = 4;
const STEP_SECONDS: u64 = 20;

#[derive(Clone, Copy, Parser)]
struct Options {
    #[arg(long, default_value_t = 1000)]
    peers: usize,
    /// Downloads in each peer's history
    #[arg(long, default_value_t = 10)]
    uploaders: usize,
    /// Gives a history only to the peers that are online at the start, which shortens phase 1
    #[arg(long)]
    skip_offline_history: bool,
    /// Downloads of each online peer in phase 4
    #[arg(long, default_value_t = 6.0)]
    downloads_per_hour: f64,
    /// The first part of phase 4, whose bytes are not counted: returning peers fetch their history
    #[arg(long, default_value_t = 60)]
    settling_minutes: u64,
    /// The second part of phase 4; 0 replaces the phase by the identification of torrent partners
    #[arg(long, default_value_t = 30)]
    steady_minutes: u64,
    /// Leaves out the run without transfers, and so the IP bytes
    #[arg(long)]
    skip_idle_run: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

/// The indexes of an uploader and its downloader.
type Pair = (usize, usize);

struct Run {
    simulation: Simulation,
    /// Transfers draw from their own generator, so that a run without any has the same churn.
    trade_rng: ChaCha8Rng,
    churn_rng: ChaCha8Rng,
    activity: WeightedIndex<f64>,
    /// The transfers that each peer logs when it next runs.
    pending_transfers: Vec<Vec<Transfer>>,
    /// The version of each peer's log.
    versions: Vec<u64>,
    /// The counters of processes that have stopped.
    retired_totals: Totals,
}

impl Run {
    fn new(options: Options) -> Self {
        let [mut trade_rng, mut churn_rng] =
            [options.seed, !options.seed].map(ChaCha8Rng::seed_from_u64);
        let mut config = SimulationConfig::with_members(options.seed, options.peers);
        config.thread_count = options.threads;
        for peer in config.peers.iter_mut().skip(1) {
            peer.inbound = churn_rng.random_ratio(1, 3);
            peer.online = churn_rng.random_bool(ONLINE_SHARE);
            if churn_rng.random_ratio(1, 5) {
                peer.role = Role::Guest;
            }
        }
        // The sum of 12 uniform variates is close to normal, so the activity is log-normal.
        let draw_activity =
            |_| (1.2 * ((0..12).map(|_| trade_rng.random::<f64>()).sum::<f64>() - 6.0)).exp();
        let activity =
            WeightedIndex::new((0..options.peers).map(draw_activity)).expect("positive weights");
        Self {
            simulation: Simulation::new(config),
            trade_rng,
            churn_rng,
            activity,
            pending_transfers: vec![Vec::new(); options.peers],
            versions: vec![0; options.peers],
            retired_totals: Totals::default(),
        }
    }

    fn advance_time(&mut self, seconds: u64) {
        self.simulation.run_for(Duration::from_secs(seconds));
        self.simulation.take_observations();
    }

    fn set_online(&mut self, index: usize, is_online: bool) {
        match (self.simulation.is_running(index), is_online) {
            (false, true) => {
                self.simulation.start(index);
                self.log_pending_transfers(index);
            }
            (true, false) => {
                self.retired_totals = self.add_counters(self.retired_totals, index);
                self.simulation.stop(index);
            }
            _ => {}
        }
    }

    fn log_pending_transfers(&mut self, index: usize) {
        if self.simulation.is_running(index) && !self.pending_transfers[index].is_empty() {
            let transfers = std::mem::take(&mut self.pending_transfers[index]);
            (self.simulation)
                .call(index, |peer| peer.record_transfers(&transfers))
                .expect("valid transfers");
        }
    }

    /// Draws an uploader that `is_eligible` accepts, and adds a transfer to the pending ones of
    /// `downloader` and, if `is_mutual`, of the uploader.
    fn add_transfer(
        &mut self,
        downloader: usize,
        is_mutual: bool,
        is_eligible: impl Fn(&Simulation, usize) -> bool,
    ) -> Pair {
        let uploader = std::iter::repeat_with(|| self.trade_rng.sample(&self.activity))
            .find(|&index| index != downloader && is_eligible(&self.simulation, index))
            .expect("the iterator is infinite");
        let bytes = self.trade_rng.random_range(1 << 24..1 << 30);
        let sides = [
            (downloader, uploader, 0, bytes),
            (uploader, downloader, bytes, 0),
        ];
        for &(index, partner, uploaded_bytes, downloaded_bytes) in
            &sides[..1 + usize::from(is_mutual)]
        {
            self.versions[index] += bytes;
            self.pending_transfers[index].push(Transfer {
                partner: self.simulation.get_peer_id(partner),
                uploaded_bytes,
                downloaded_bytes,
            });
        }
        (uploader, downloader)
    }

    fn add_counters(&self, mut totals: Totals, index: usize) -> Totals {
        for (total, (name, kind)) in totals.iter_mut().zip(COUNTERS) {
            *total += self.simulation.get_counter(index, name, kind) as f64;
        }
        totals
    }

    fn sum_totals(&self) -> Totals {
        let mut totals = (self.simulation.list_active_peers())
            .fold(self.retired_totals, |totals, peer| {
                self.add_counters(totals, peer)
            });
        totals[COUNTERS.len()] = (0..self.simulation.count_peers())
            .map(|index| self.simulation.get_traffic(index).received_bytes as f64)
            .sum();
        totals
    }

    /// Prints the share of `pairs` with an online downloader that holds the uploader's report, and
    /// the mean share of the uploader's traded bytes that such a report covers.
    fn print_coverage(&self, label: &str, pairs: &BTreeSet<Pair>) {
        let (mut pair_count, mut held_count, mut freshness_sum) = (0, 0, 0.0);
        for &(uploader, downloader) in pairs {
            if self.simulation.is_running(downloader) {
                pair_count += 1;
                let reputation = self.simulation.get_peer(downloader).get_reputation();
                let reporter = self.simulation.get_peer_id(uploader);
                if let Some(ReportVersion(version)) = reputation.get_report_version(&reporter) {
                    held_count += 1;
                    freshness_sum += version as f64 / self.versions[uploader] as f64;
                }
            }
        }
        if pair_count > 0 {
            println!(
                "{label}: {:.1}% of {pair_count} reports held, which cover {:.1}% of their reporters' bytes",
                100.0 * f64::from(held_count) / f64::from(pair_count),
                100.0 * freshness_sum / f64::from(held_count),
            );
        }
    }

    /// Prints the failed lookups of `pairs` by the number of online copies, up to 10.
    fn print_miss_causes(&self, pairs: &BTreeSet<Pair>) {
        let simulation = &self.simulation;
        let mut holders = BTreeMap::<Vec<u8>, Vec<usize>>::new();
        for index in 0..simulation.count_peers() {
            let reader = simulation.get_store(index).get_reader();
            let entries = reader.list_metadata(Table::TransferReports, &[], usize::MAX);
            for (reporter, _) in entries.expect("the simulated disk works") {
                holders.entry(reporter).or_default().push(index);
            }
        }
        // By the number of online replicas: the lookups, the misses, and all their replicas.
        let mut rows = BTreeMap::<usize, [usize; 3]>::new();
        for &(uploader, downloader) in pairs {
            let reporter = simulation.get_peer_id(uploader);
            let replicas = (holders.get(&reporter.0[..]).into_iter().flatten())
                .filter(|&&holder| holder != uploader);
            let online_replicas =
                (replicas.clone()).filter(|&&holder| simulation.is_running(holder));
            let reputation = simulation.get_peer(downloader).get_reputation();
            let row = rows.entry(online_replicas.count().min(10)).or_default();
            row[0] += 1;
            row[1] += usize::from(reputation.get_report_version(&reporter).is_none());
            row[2] += replicas.count();
        }
        for (online_count, [lookup_count, miss_count, copy_count]) in rows {
            println!(
                "  {online_count} of {} copies online: {miss_count} of {lookup_count} lookups failed",
                copy_count / lookup_count
            );
        }
    }

    /// Returns the part of the overlay with the best-linked peer. A peer whose known addresses are
    /// all offline is outside it.
    fn find_connected_peers(&self) -> BTreeSet<usize> {
        let count_neighbors = |&peer: &usize| self.simulation.list_neighbors(peer).len();
        let mut stack = Vec::from_iter(
            self.simulation
                .list_active_peers()
                .max_by_key(count_neighbors),
        );
        let mut connected_peers = BTreeSet::new();
        while let Some(peer) = stack.pop() {
            if self.simulation.is_running(peer) && connected_peers.insert(peer) {
                stack.extend(self.simulation.list_neighbors(peer));
            }
        }
        connected_peers
    }

    fn log_history(&mut self, options: Options) -> BTreeSet<Pair> {
        let peers = 0..self.simulation.count_peers();
        let has_history = |simulation: &Simulation, peer| {
            !options.skip_offline_history || simulation.is_running(peer)
        };
        let downloaders: Vec<_> = (peers
            .clone()
            .filter(|&peer| has_history(&self.simulation, peer)))
        .flat_map(|peer| std::iter::repeat_n(peer, options.uploaders))
        .collect();
        let pairs = (downloaders.into_iter())
            .map(|downloader| self.add_transfer(downloader, true, has_history))
            .collect();
        self.advance_time(STEP_SECONDS);
        (peers.clone()).for_each(|peer| self.log_pending_transfers(peer));
        if options.skip_offline_history {
            self.advance_time(STEP_SECONDS);
            return pairs;
        }
        for group in 0..GROUP_COUNT {
            let visitors: Vec<_> = (peers.clone().skip(group).step_by(GROUP_COUNT))
                .filter(|&peer| !self.simulation.is_running(peer))
                .collect();
            for is_online in [true, false] {
                (visitors.iter()).for_each(|&peer| self.set_online(peer, is_online));
                self.advance_time(if is_online { STEP_SECONDS } else { 0 });
            }
        }
        pairs
    }

    fn redraw_online_peers(&mut self) {
        for group in 0..GROUP_COUNT {
            for peer in (group..self.simulation.count_peers()).step_by(GROUP_COUNT) {
                let is_online = self.churn_rng.random_bool(ONLINE_SHARE);
                self.set_online(peer, is_online);
            }
            self.advance_time(STEP_SECONDS);
        }
    }

    fn download_from_offline_peers(&mut self) -> BTreeSet<Pair> {
        let downloaders: Vec<_> = self.simulation.list_active_peers().collect();
        let versions = self.versions.clone();
        let download = |downloader| {
            let pair = self.add_transfer(downloader, false, |simulation, uploader| {
                !simulation.is_running(uploader) && versions[uploader] > 0
            });
            self.log_pending_transfers(downloader);
            pair
        };
        downloaders.into_iter().map(download).collect()
    }

    /// Connects the torrent clients of up to 500 pairs of online peers, and prints how many of their
    /// peers identify each other.
    fn measure_attribution(&mut self) {
        let peers: Vec<_> = self.find_connected_peers().into_iter().take(1000).collect();
        let ends: Vec<_> = (peers.chunks_exact(2))
            .flat_map(|pair| [(pair[0], pair[1]), (pair[1], pair[0])])
            .collect();
        let mut elapsed_seconds = 0;
        for seconds in [0, 5, 10, 5] {
            self.advance_time(seconds);
            elapsed_seconds += seconds;
            let is_identified = |&&(own, partner): &&(usize, usize)| {
                let connection = TorrentConnection {
                    infohash: String::new(),
                    remote_ip: self.simulation.get_address(partner).ip(),
                    local_ip: self.simulation.get_address(own).ip(),
                    pending_bytes: u64::MAX,
                };
                self.simulation
                    .call(own, |peer| peer.identify_partners(&[connection], &[]))
                    == [HostIdentity::Partner(self.simulation.get_peer_id(partner))]
            };
            let identified_count = ends.iter().filter(is_identified).count();
            println!(
                "torrent partners, after {elapsed_seconds} s: {identified_count} of {} identified",
                ends.len()
            );
        }
    }

    fn trade_with_churn(&mut self, options: Options, minutes: u64) -> BTreeSet<Pair> {
        let mut pairs = BTreeSet::new();
        for _ in 0..60 * minutes {
            for peer in 0..options.peers {
                let is_online = self.simulation.is_running(peer);
                let mean_seconds = [MEAN_ABSENCE_SECONDS, MEAN_SESSION_SECONDS];
                if (self.churn_rng).random_bool(1.0 / mean_seconds[usize::from(is_online)]) {
                    self.set_online(peer, !is_online);
                } else if is_online
                    && (self.trade_rng).random_bool(options.downloads_per_hour / 3600.0)
                {
                    let (uploader, _) = self.add_transfer(peer, true, Simulation::is_running);
                    self.log_pending_transfers(uploader);
                    self.log_pending_transfers(peer);
                    pairs.insert((uploader, peer));
                }
            }
            self.advance_time(1);
        }
        pairs
    }
}

/// Returns the totals of the measured part of phase 4, per online peer and edit.
fn measure_run(options: Options) -> Option<Totals> {
    let mut run = Run::new(options);
    let history = run.log_history(options);
    run.print_coverage("history, after phase 1", &history);
    run.redraw_online_peers();
    let late_pairs = match options.uploaders {
        0 => BTreeSet::new(),
        _ => run.download_from_offline_peers(),
    };
    for (label, seconds) in [("5 s", 5), ("30 s", 25)] {
        run.advance_time(seconds);
        run.print_coverage(&format!("offline reporters, after {label}"), &late_pairs);
        let (connected_peers, mut pairs) = (run.find_connected_peers(), late_pairs.clone());
        pairs.retain(|(_, downloader)| connected_peers.contains(downloader));
        run.print_coverage("  at viewers that have reached the overlay", &pairs);
    }
    run.print_miss_causes(&late_pairs);
    run.print_coverage("history, after phase 3", &history);
    if options.uploaders > 0 {
        let kilobytes = run.sum_totals()[0] / options.peers as f64 / 1e3;
        println!("phases 1 to 3: {kilobytes:.0} kB of messages per peer");
    }
    if options.steady_minutes == 0 {
        run.measure_attribution();
        return None;
    }
    let mut new_pairs = run.trade_with_churn(options, options.settling_minutes);
    let start_totals = run.sum_totals();
    new_pairs.extend(run.trade_with_churn(options, options.steady_minutes));
    run.print_coverage("history, after phase 4", &history);
    run.print_coverage("downloads of phase 4", &new_pairs);
    let end_totals = run.sum_totals();
    let online_seconds = ONLINE_SHARE * options.peers as f64 * 60.0 * options.steady_minutes as f64;
    let edit_count = online_seconds * EDITS_PER_SECOND;
    Some(std::array::from_fn(|index| {
        (end_totals[index] - start_totals[index]) / edit_count
    }))
}

fn main() {
    let options = Options::parse();
    let idle_options = Options {
        uploaders: 0,
        downloads_per_hour: 0.0,
        ..options
    };
    let idle_run = (options.steady_minutes > 0 && !options.skip_idle_run)
        .then(|| std::thread::spawn(move || measure_run(idle_options)));
    let Some(totals) = measure_run(options) else {
        return;
    };
    println!("phase 4, per online peer and edit:");
    for (total, (name, kind)) in totals.iter().zip(COUNTERS) {
        println!("  {name} {kind}: {total:.4}");
    }
    if let Some(idle_totals) = idle_run.and_then(|run| run.join().expect("it does not panic")) {
        let ip_bytes = totals[COUNTERS.len()] - idle_totals[COUNTERS.len()] + idle_totals[0];
        println!("  IP bytes: {ip_bytes:.1}");
    }
}
