//! Replays a bifrost trace on gossipsub or iroh-gossip, and prints result lines. `compare.sh`
//! runs it in a network namespace.

mod node;
mod overlay;
mod replay;
mod summary;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bifrost_trace::{Action, read_trace_file};
use clap::{Args, Parser};

use crate::overlay::{Library, Overlay};
use crate::replay::replay_trace;
use crate::summary::Summary;

#[derive(Parser)]
enum Command {
    /// Replay a trace on a library, once per payload
    Replay(ReplayOptions),
    /// Turn the report of `bifrost-testbed replay` on stdin into a result line
    Summarize { system: String, payload: String },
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
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Replay(options) => replay_payloads(options).await,
        Command::Summarize { system, payload } => {
            let report = serde_json::from_reader(std::io::stdin())?;
            Summary::extract_from_report(&system, &payload, &report)?.print_line()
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
        payloads.len() == 1 || !has_churn,
        "a trace with churn takes one payload, not {}",
        payloads.len()
    );
    let header = &trace.header;
    let mut overlay = Overlay::start(
        options.library,
        &header.peers,
        options.time_scale,
        header.seed,
    )
    .await?;
    overlay
        .warm_up(Duration::from_secs(options.warm_up_s))
        .await?;
    for (name, payload) in options.payloads.iter().zip(payloads) {
        let report = replay_trace(&mut overlay, &trace, payload).await?;
        Summary::extract_from_report(options.library.get_name(), name, &report)?.print_line()?;
    }
    Ok(())
}
