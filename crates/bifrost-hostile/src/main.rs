//! The `bifrost-hostile` command. `bifrost-testbed` documents its JSON Lines protocol.

use std::collections::HashMap;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use bifrost_hostile::{Behavior, IdentitySpec, Ring, RingOptions};
use bifrost_record::PeerId;
use bifrost_reputation::Transfer;
use bifrost_trace::{Action, Event};
use clap::Parser;
use serde::Deserialize;
use serde_json::json;

/// The ring's counters go to stderr once per this many trace events.
const EVENTS_PER_REPORT: usize = 5000;
/// A request waits for its identity's thread, which takes tens of milliseconds on a busy machine. One
/// at a time would then fall far below the requested rate. Each identity's requests stay in order.
const DISPATCH_THREAD_COUNT: usize = 64;
const MAX_QUEUED_REQUEST_COUNT: usize = 2;

/// Runs the sybil identities of `bifrost-testbed replay --hostile-command`, on loopback only.
///
/// It ends when stdin closes.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The rules to break, separated by commas [default: none]
    #[arg(long, value_delimiter = ',')]
    behaviors: Vec<Behavior>,
    /// Mean lifetime of a key with rotate-identities, in seconds
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    rotation_interval_s: u32,
    /// Threads that drive the identities
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
}

#[derive(Deserialize)]
struct Configuration {
    ticket: String,
    peer_ids: Vec<String>,
    identities: Vec<IdentitySpec>,
}

#[derive(Deserialize)]
struct Request {
    request: usize,
    #[serde(flatten)]
    event: Event,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    bifrost_record::enable_signature_cache();
    let (mut lines, mut output) = (std::io::stdin().lines(), std::io::stdout());
    let first_line = lines.next().context("stdin has no configuration line")??;
    let configuration: Configuration =
        serde_json::from_str(&first_line).context("the configuration line is invalid")?;
    let mut peer_ids: HashMap<usize, PeerId> = (configuration.peer_ids.iter().enumerate())
        .filter(|(_, id)| !id.is_empty())
        .map(|(peer, id)| Ok((peer, id.parse()?)))
        .collect::<Result<_>>()?;
    let ring = Ring::start(RingOptions {
        ticket: configuration.ticket.parse()?,
        identities: configuration.identities.clone(),
        honest_ids: peer_ids.values().copied().collect(),
        behaviors: arguments.behaviors,
        rotation_interval: Duration::from_secs(arguments.rotation_interval_s.into()),
        thread_count: arguments.threads.into(),
    })?;
    let mut indexes = HashMap::new();
    for (index, spec) in configuration.identities.iter().enumerate() {
        let id = ring.get_first_ids()[index];
        indexes.insert(spec.peer, index);
        peer_ids.insert(spec.peer, id);
        writeln!(
            output,
            "{}",
            json!({"peer": spec.peer, "peer_id": id.to_string()})
        )?;
    }
    let run_request = |(request, index, action): (usize, usize, Action)| {
        let result = match action {
            Action::Edit {
                video, description, ..
            } => ring.submit_edit(index, &video, description).and_then(|id| {
                let line = json!({"request": request, "edit_id": id.to_string()});
                Ok(writeln!(&output, "{line}")?)
            }),
            Action::Transfer {
                partner,
                uploaded_bytes,
                downloaded_bytes,
                ..
            } => (peer_ids.get(&partner))
                .with_context(|| format!("the id of partner {partner} is unknown"))
                .and_then(|&partner| {
                    ring.record_transfer(
                        index,
                        Transfer {
                            partner,
                            uploaded_bytes,
                            downloaded_bytes,
                        },
                    )
                }),
            action => Err(anyhow::anyhow!("the ring does not support {action:?}")),
        };
        if let Err(error) = result {
            eprintln!("request {request} failed: {error:#}");
        }
    };
    std::thread::scope(|scope| {
        let senders = [(); DISPATCH_THREAD_COUNT].map(|()| {
            let (sender, receiver) = std::sync::mpsc::sync_channel(MAX_QUEUED_REQUEST_COUNT);
            scope.spawn(|| receiver.into_iter().for_each(run_request));
            sender
        });
        for (event_index, line) in lines.enumerate() {
            let Request { request, event } = serde_json::from_str(&line?)?;
            let index = (event.action.get_peer())
                .and_then(|peer| indexes.get(&peer).copied())
                .with_context(|| format!("request {request} names no identity of the ring"))?;
            senders[index % DISPATCH_THREAD_COUNT].send((request, index, event.action))?;
            if (event_index + 1) % EVENTS_PER_REPORT == 0 {
                eprintln!(
                    "{}",
                    json!({"t_ms": event.t_ms, "counts": ring.get_counts()})
                );
            }
        }
        Ok(())
    })
}
