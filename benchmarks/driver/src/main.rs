//! Replays a bifrost trace on gossipsub or iroh-gossip, and prints result lines. `compare.sh`
//! runs it in a network namespace.

mod node;
mod overlay;
mod replay;
mod summary;

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bifrost_testbed::arguments::{parse_period_us, resolve_host};
use bifrost_testbed::emulator::{ShardLayout, assign_shards};
use bifrost_testbed::history::{History, HistoryWriter, RunInfo};
use bifrost_trace::network::NetworkKind;
use bifrost_trace::{Action, read_trace_file};
use clap::{Args, Parser};
use tokio::time::{Instant, sleep_until};

use crate::overlay::{Library, Overlay};
use crate::replay::Replay;
use crate::summary::Summary;

#[derive(Parser)]
enum Command {
    /// Replay a trace on a library, and write the history PAYLOAD.jsonl for each payload
    Replay(ReplayOptions),
    /// Print the result line of one run of any system, from the histories of all its shards
    Summarize {
        system: String,
        payload: String,
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// Measure only these seconds of the trace; repeatable
        #[arg(long, value_name = "START..END", value_parser = parse_period_us)]
        period_s: Vec<Range<u64>>,
    },
}

#[derive(Args)]
struct ReplayOptions {
    library: Library,
    trace: PathBuf,
    /// `description` or a byte count. Several share one overlay, so they need a trace without churn
    #[arg(long, value_delimiter = ',', default_value = "description")]
    payloads: Vec<String>,
    /// Multiplies delays, trace times and broadcast timers, and divides reported latencies
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100))]
    time_scale: u32,
    /// Seconds of unmeasured messages before the trace
    #[arg(long, default_value_t = 10)]
    warm_up_s: u64,
    /// The emulated network
    #[arg(long, value_enum, default_value_t)]
    network: NetworkKind,
    /// Where the histories are written
    #[arg(long)]
    output_directory: PathBuf,
    /// For a run on several machines, the UDP address of each, as HOST:PORT
    #[arg(long, value_delimiter = ',', value_parser = resolve_host, requires = "start_at")]
    hosts: Vec<SocketAddr>,
    /// The index of this machine in --hosts
    #[arg(long, default_value_t = 0, requires = "hosts")]
    shard: usize,
    /// Time 0 of the trace in Unix seconds, equal for all shards
    #[arg(long, requires = "hosts")]
    start_at: Option<u32>,
    /// Add no delay, loss or rate limit between shards, because the real network has the model's
    #[arg(long, requires = "hosts")]
    real_delays: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Replay(options) => replay_payloads(options).await,
        Command::Summarize {
            system,
            payload,
            histories,
            mut period_s,
        } => {
            let history = History::read_files(&histories)?;
            if period_s.is_empty() {
                period_s.push(0..history.run.header.duration_ms * 1000);
            }
            for period_us in period_s {
                let summary = Summary::measure_history(&system, &payload, &history, period_us)?;
                println!("{}", serde_json::to_string(&summary)?);
            }
            Ok(())
        }
    }
}

async fn replay_payloads(options: ReplayOptions) -> Result<()> {
    let trace = read_trace_file(&options.trace)?;
    let payloads =
        (options.payloads.iter().map(|name| name.parse())).collect::<Result<Vec<_>>>()?;
    let has_churn = (trace.events.iter())
        .any(|event| !matches!(event.action, Action::Edit { .. } | Action::Transfer { .. }));
    ensure!(
        payloads.len() == 1 || (!has_churn && options.hosts.is_empty()),
        "a run with churn or shards takes one payload, not {}",
        payloads.len()
    );
    let peers = &trace.header.peers;
    let run = RunInfo {
        header: trace.header.clone(),
        peer_ids: (0..peers.len()).map(|peer| peer.to_string()).collect(),
        time_scale: options.time_scale.into(),
        network: options.network,
        shard_index: options.shard,
        shard_count: options.hosts.len().max(1),
        sybil_shard_count: 0,
    };
    ensure!(
        run.shard_index < run.shard_count,
        "--shard is {}, but there are {} hosts",
        run.shard_index,
        run.shard_count
    );
    let warm_up = Duration::from_secs(options.warm_up_s);
    let (mut shard, mut origin) = (None, Instant::now());
    if let Some(start_at) = options.start_at {
        let setup_time = Overlay::estimate_setup_time(peers.len(), warm_up);
        let setup_at = UNIX_EPOCH + Duration::from_secs(start_at.into()) - setup_time;
        let delay = (setup_at.duration_since(SystemTime::now()))
            .with_context(|| format!("--start-at must be at least {setup_time:?} from now"))?;
        origin = Instant::now() + delay + setup_time;
        sleep_until(origin - setup_time).await;
        shard = Some(ShardLayout {
            index: options.shard,
            shard_by_peer: assign_shards(peers, run.shard_count, 0),
            hosts: options.hosts,
            cluster_id: u64::from(start_at) << 32,
            adds_model_delay: !options.real_delays,
        });
    }
    let mut overlay = Overlay::start(options.library, &run, shard).await?;
    overlay.warm_up(warm_up).await?;
    ensure!(
        options.start_at.is_none() || Instant::now() < origin,
        "the warm-up ended after --start-at"
    );
    std::fs::create_dir_all(&options.output_directory)?;
    for (index, (name, payload)) in options.payloads.iter().zip(payloads).enumerate() {
        let replay = Replay::new(
            &mut overlay,
            &trace,
            payload,
            index,
            origin.max(Instant::now()),
        );
        let entries = replay.record_history(&run).await?;
        let end_us = entries.last().map_or(0, |entry| entry.t_us);
        let writer = HistoryWriter::open(
            &options.output_directory.join(format!("{name}.jsonl")),
            false,
        )?;
        entries
            .into_iter()
            .for_each(|entry| writer.append_entry(entry));
        writer.finish(end_us)?;
    }
    Ok(())
}
