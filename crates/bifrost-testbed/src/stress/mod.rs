//! Long scenarios on real processes, each around one situation that a random workload rarely
//! reaches: bad links, large stores, upgrades, interrupted jobs, caps and a hostile ring.

mod checks;
mod clients;
mod ending;
mod faults;
pub mod history;
mod hostile;
mod rollback_checks;
mod scenarios;
#[cfg(test)]
mod tests;
mod text;

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use bifrost_trace::Role;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde_json::json;

use crate::cluster::{Cluster, ClusterOptions, describe_peers, poll_until};
pub use checks::{StressReport, check_history};
use history::{Entry, Fact};
use text::TextGenerator;

const OWNER: usize = 0;
/// Stands for a key of the hostile ring.
const UNKNOWN_PEER: usize = usize::MAX;
/// The promised time to convergence, which also bounds every other wait.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What happens in a run.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// Heavy loss and slow links, with partitions and failing peers
    BadLinks,
    /// Kills during a large import and during first downloads
    FirstDownload,
    /// Data directories of --previous-binary are killed, and opened without a network
    Upgrade,
    /// The moderator is killed repeatedly during a rollback
    Rollback,
    /// Honest members and guests restart and edit next to a hostile ring
    Ring,
    /// A ring floods through a leaked member invite, which a failing moderator rolls back
    LeakedInvite,
    /// Most peers return at once, and one of them alone reaches a current peer
    MassReturn,
    /// Honest newcomers start on addresses that a ring has made suspects
    Suspects,
    /// Disk and download caps that are too small
    Caps,
    /// Searches, edits and kills while the search index is built
    Search,
}

/// The parameters of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct StressOptions {
    pub scenario: Scenario,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Size of the catalog and length of the workload, in percent of the scenario's default
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..))]
    pub scale_percent: u16,
    /// JSON Lines with real descriptions [default: synthetic text]
    #[arg(long)]
    pub corpus: Option<PathBuf>,
    /// The release that `upgrade` starts from [default: the executable under test]
    #[arg(long)]
    pub previous_binary: Option<PathBuf>,
}

/// One run. All its clients share one task.
struct Stress {
    cluster: Cluster,
    options: StressOptions,
    /// The executable under test.
    binary: PathBuf,
    text: TextGenerator,
    rng: RefCell<StdRng>,
    started_at: Instant,
    /// Earlier edits were signed by a release that reapplies none, and tracks no outcomes.
    outcomes_since_us: Cell<u64>,
    entries: RefCell<Vec<Entry>>,
}

/// Runs a scenario, and writes its history to `stress.jsonl` in the work directory.
pub async fn run_stress(
    mut cluster: ClusterOptions,
    options: StressOptions,
) -> Result<StressReport> {
    let binary = cluster.binary.clone();
    let (member_count, guest_count, sybil_count) = match options.scenario {
        Scenario::BadLinks => (17, 6, 0),
        Scenario::Ring => (9, 6, 200),
        Scenario::LeakedInvite => (20, 8, 150),
        Scenario::MassReturn => (15, 4, 0),
        Scenario::Suspects => (7, 0, 100),
        Scenario::Upgrade | Scenario::Caps => (6, 1, 0),
        Scenario::FirstDownload | Scenario::Rollback | Scenario::Search => (4, 1, 0),
    };
    let is_invite_leaked = options.scenario == Scenario::LeakedInvite;
    let mut specs = describe_peers(&[
        (Role::Moderator, 1 + usize::from(is_invite_leaked)),
        (Role::Member, member_count),
        (Role::Guest, guest_count),
        (Role::Sybil, sybil_count),
    ]);
    for (peer, spec) in specs.iter_mut().enumerate() {
        spec.inbound = spec.role.is_honest() && (peer < 5 || peer % 2 == 0);
    }
    cluster.has_external_sybils = true;
    if let (Scenario::Upgrade, Some(path)) = (options.scenario, &options.previous_binary) {
        cluster.binary = std::path::absolute(path)?;
    }
    let stress = Stress {
        text: TextGenerator::load_words(options.corpus.as_deref(), options.seed)?,
        cluster: Cluster::launch(cluster, &specs, &[]).await?,
        rng: StdRng::seed_from_u64(options.seed).into(),
        options,
        binary,
        started_at: Instant::now(),
        outcomes_since_us: Cell::default(),
        entries: RefCell::default(),
    };
    let observers = stress.list_peers().map(|peer| stress.observe_events(peer));
    let result = tokio::select! {
        result = stress.run_scenario() => result,
        _ = join_all(observers) => unreachable!("observers do not return"),
    };
    stress.record_outcome(OWNER, "scenario_failed", "the scenario", result);
    let entries = stress.entries.take();
    let path = stress.cluster.get_work_directory().join("stress.jsonl");
    let mut writer = BufWriter::new(File::create(path)?);
    for entry in &entries {
        serde_json::to_writer(&mut writer, entry)?;
        writeln!(writer)?;
    }
    writer.flush()?;
    Ok(check_history(&entries))
}

impl Stress {
    /// Returns the honest peers.
    fn list_peers(&self) -> Range<usize> {
        0..self.cluster.list_managed_peers().len()
    }

    fn scale_count(&self, count: usize) -> usize {
        (count * usize::from(self.options.scale_percent)).div_ceil(100)
    }

    fn scale_duration(&self, duration_s: u64) -> Duration {
        Duration::from_secs(duration_s) * self.options.scale_percent.into() / 100
    }

    fn draw_number(&self, range: Range<usize>) -> usize {
        self.rng.borrow_mut().random_range(range)
    }

    async fn sleep_randomly(&self, range_ms: Range<usize>) {
        tokio::time::sleep(Duration::from_millis(self.draw_number(range_ms) as u64)).await;
    }

    fn get_time_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    fn record_fact(&self, peer: usize, sent_us: u64, fact: Fact) {
        let received_us = self.get_time_us();
        self.entries.borrow_mut().push(Entry {
            peer,
            sent_us,
            received_us,
            fact,
        });
    }

    fn record_marker(&self, peer: usize, text: String) {
        eprintln!(
            "{:.1} s, peer {peer}: {text}",
            self.started_at.elapsed().as_secs_f64()
        );
        self.record_fact(peer, self.get_time_us(), Fact::Marker(text));
    }

    fn record_comparison<T: Serialize>(
        &self,
        peer: usize,
        rule: &str,
        subject: &str,
        expected: T,
        actual: T,
    ) {
        let fact = Fact::Comparison {
            rule: rule.into(),
            subject: subject.into(),
            expected: json!(expected),
            actual: json!(actual),
        };
        self.record_fact(peer, self.get_time_us(), fact);
    }

    /// Records a violation of `rule` if `result` is an error.
    fn record_outcome<T>(&self, peer: usize, rule: &str, subject: &str, result: Result<T>) {
        let error = result.err().map(|error| format!("{error:#}"));
        self.record_comparison(peer, rule, subject, None, error);
    }

    /// Records a violation of `rule` unless `attempt` succeeds within the promised time.
    async fn require_success<F: Future<Output = Result<()>>>(
        &self,
        peer: usize,
        rule: &str,
        attempt: impl FnMut() -> F,
    ) {
        let started_at = Instant::now();
        let result = poll_until(CONVERGENCE_TIMEOUT, POLL_INTERVAL, attempt).await;
        self.record_marker(
            peer,
            format!("checked {rule} in {:.1?}", started_at.elapsed()),
        );
        self.record_outcome(peer, rule, "polling", result);
    }
}
