//! Replays a trace on an overlay, and measures it with the testbed's definitions.

use std::collections::{BTreeMap, HashMap};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bifrost_testbed::cluster::ProcessUsage;
use bifrost_trace::measure::{Arrival, DELIVERY_GRACE_US, Meter, RESUME_GRACE_US};
use bifrost_trace::network::get_one_way_delay_us;
use bifrost_trace::{Action, Trace};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until, timeout};

use crate::node::Delivery;
use crate::overlay::Overlay;

/// Neither library says when it is ready, so a started node gets the time of a resumed one.
const JOIN_TIME_US: u64 = RESUME_GRACE_US;
/// After the trace, the run ends once no node has received a message for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// What a message carries.
#[derive(Clone, Copy)]
pub enum Payload {
    /// As many bytes as the edit's video id and whole description.
    Description,
    FixedBytes(usize),
}

impl FromStr for Payload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match (text, text.parse()) {
            ("description", _) => Ok(Self::Description),
            (_, Ok(byte_count @ 8..=60_000)) => Ok(Self::FixedBytes(byte_count)),
            _ => {
                bail!("payload must be `description` or a byte count from 8 to 60000, not {text:?}")
            }
        }
    }
}

enum Step<'a> {
    Apply(&'a Action),
    MarkReady(usize),
}

struct Message<'a> {
    video: &'a str,
    author: usize,
    published_us: u64,
}

struct Replay<'a> {
    overlay: &'a mut Overlay,
    trace: &'a Trace,
    payload: Payload,
    origin: Instant,
    /// The message id serves as the version.
    meter: Meter<&'a str, u64>,
    messages: HashMap<u64, Message<'a>>,
    /// The trace time of the latest arrival of each node that is online but not yet ready.
    joining_peers: HashMap<usize, u64>,
}

/// Returns a report with the fields of the testbed's that [`crate::summary::Summary`] reads.
pub async fn replay_trace(overlay: &mut Overlay, trace: &Trace, payload: Payload) -> Result<Value> {
    let mut steps = Vec::new();
    for event in &trace.events {
        steps.push((event.t_ms * 1000, Step::Apply(&event.action)));
        if let Action::Start { peer } | Action::Resume { peer } = event.action {
            steps.push((event.t_ms * 1000 + JOIN_TIME_US, Step::MarkReady(peer)));
        }
    }
    let duration_us = trace.header.duration_ms * 1000;
    steps.retain(|(t_us, _)| *t_us <= duration_us);
    steps.sort_by_key(|(t_us, _)| *t_us);

    let mut initial_usage = overlay.read_usage()?;
    overlay.emulator.take_statistics();
    for peer in 0..trace.header.peers.len() {
        overlay.emulator.take_byte_counts(peer);
    }
    let mut replay = Replay {
        overlay,
        trace,
        payload,
        origin: Instant::now(),
        meter: Meter::new(&trace.header),
        messages: HashMap::new(),
        joining_peers: HashMap::new(),
    };
    for (t_us, step) in steps {
        replay.record_deliveries_until(t_us).await?;
        match step {
            Step::Apply(action) => {
                if let Action::Stop { peer, .. } | Action::Pause { peer } = action {
                    initial_usage.remove(peer);
                }
                replay.apply_action(t_us, action).await?;
            }
            Step::MarkReady(peer) => replay.mark_ready(t_us, peer),
        }
    }
    replay.record_deliveries_until(duration_us).await?;
    for peer in replay.overlay.list_online_peers() {
        replay.record_bytes(duration_us, peer);
    }
    let statistics = replay.overlay.emulator.take_statistics();
    ensure!(
        statistics.overflow_count == 0,
        "the emulator lost {} packets; raise --time-scale",
        statistics.overflow_count
    );
    let elapsed = replay.origin.elapsed();
    let resources = measure_resources(&initial_usage, &replay.overlay.read_usage()?, elapsed);
    while let Ok(Some(delivery)) = timeout(IDLE_TIMEOUT, replay.overlay.deliveries.recv()).await {
        replay.record_delivery(delivery)?;
    }

    let end_us = replay.get_trace_time_us(Instant::now()) + DELIVERY_GRACE_US;
    let mut measurements = replay.meter.finish(end_us);
    // Neither library catches up, so the meter books all bytes of a returned node as catch-up.
    let traffic = &measurements.traffic;
    measurements.received_bytes_per_edit *=
        1.0 + traffic.catch_up_received_bytes as f64 / traffic.steady_received_bytes as f64;
    let mut report = serde_json::to_value(measurements)?;
    report["time_scale"] = json!(replay.overlay.time_scale);
    report["resources"] = resources;
    report["emulator"] = json!({ "lag_p99_ms": statistics.lag.get_quantile_ms(0.99) });
    Ok(report)
}

impl<'a> Replay<'a> {
    async fn apply_action(&mut self, t_us: u64, action: &'a Action) -> Result<()> {
        match *action {
            Action::Edit {
                peer,
                ref video,
                ref description,
                ..
            } => {
                let payload_bytes = match self.payload {
                    Payload::Description => video.len() / 2 + description.count_bytes(),
                    Payload::FixedBytes(byte_count) => byte_count,
                };
                let published_us = self.get_trace_time_us(Instant::now());
                let message_id = self.overlay.publish_message(peer, payload_bytes).await?;
                let class = self.trace.header.peers[peer].role.into();
                self.meter
                    .record_edit(published_us, peer, video, message_id, class);
                self.messages.insert(
                    message_id,
                    Message {
                        video,
                        author: peer,
                        published_us,
                    },
                );
            }
            Action::Start { peer } => {
                self.overlay.start_node(peer).await?;
                self.joining_peers.insert(peer, t_us);
            }
            Action::Resume { peer } => {
                self.overlay.set_paused(peer, false)?;
                self.joining_peers.insert(peer, t_us);
            }
            Action::Stop { peer, .. } => {
                self.record_departure(t_us, peer);
                self.overlay.kill_node(peer);
            }
            Action::Pause { peer } => {
                self.record_departure(t_us, peer);
                self.overlay.set_paused(peer, true)?;
            }
            // The libraries have no reputation.
            Action::Transfer { .. } => {}
            _ => bail!("the comparison does not support the event {action:?}"),
        }
        Ok(())
    }

    /// Starts to measure `peer`, unless it has left since its arrival. Its join bytes are dropped.
    fn mark_ready(&mut self, t_us: u64, peer: usize) {
        if self.joining_peers.get(&peer) == Some(&(t_us - JOIN_TIME_US)) {
            self.joining_peers.remove(&peer);
            self.overlay.emulator.take_byte_counts(peer);
            self.meter.record_arrival(t_us, peer, Arrival::Start);
            self.meter.record_ready(t_us, peer);
        }
    }

    fn record_departure(&mut self, t_us: u64, peer: usize) {
        self.record_bytes(t_us, peer);
        self.meter.record_departure(t_us, peer);
        self.joining_peers.remove(&peer);
    }

    fn record_bytes(&mut self, t_us: u64, peer: usize) {
        let counts = self.overlay.emulator.take_byte_counts(peer);
        self.meter
            .record_bytes(t_us, peer, counts.received, counts.sent);
    }

    async fn record_deliveries_until(&mut self, t_us: u64) -> Result<()> {
        let deadline = self.origin + Duration::from_micros(t_us) * self.overlay.time_scale;
        loop {
            tokio::select! {
                Some(delivery) = self.overlay.deliveries.recv() => self.record_delivery(delivery)?,
                () = sleep_until(deadline) => return Ok(()),
            }
        }
    }

    /// Ignores messages from before this replay. Fails on one that bypassed the emulator.
    fn record_delivery(&mut self, delivery: Delivery) -> Result<()> {
        let Delivery {
            peer,
            message_id,
            received_at,
        } = delivery;
        let Some(message) = self.messages.get(&message_id) else {
            return Ok(());
        };
        let t_us = self.get_trace_time_us(received_at);
        let peers = &self.trace.header.peers;
        let latency_us = t_us.saturating_sub(message.published_us);
        let delay_us = get_one_way_delay_us(peers[message.author].site, peers[peer].site);
        ensure!(
            latency_us >= delay_us || peer == message.author,
            "message {message_id} reached peer {peer} in {latency_us} us, below the link delay of {delay_us} us"
        );
        self.meter
            .record_shown(t_us, peer, &message.video, &message_id);
        Ok(())
    }

    fn get_trace_time_us(&self, instant: Instant) -> u64 {
        ((instant - self.origin) / self.overlay.time_scale).as_micros() as u64
    }
}

/// Returns the means over the nodes in `initial_usage`, which ran for all of `elapsed`.
fn measure_resources(
    initial_usage: &BTreeMap<usize, ProcessUsage>,
    final_usage: &BTreeMap<usize, ProcessUsage>,
    elapsed: Duration,
) -> Value {
    let (mut cpu_us, mut run_queue_us, mut private_bytes) = (0, 0, 0);
    for (peer, initial) in initial_usage {
        let usage = final_usage[peer];
        cpu_us += usage.cpu_us.saturating_sub(initial.cpu_us);
        run_queue_us += usage.run_queue_us.saturating_sub(initial.run_queue_us);
        private_bytes += usage.private_bytes;
    }
    let node_count = initial_usage.len() as f64;
    let total_us = node_count * elapsed.as_micros() as f64;
    json!({
        "cpu_percent": 100.0 * cpu_us as f64 / total_us,
        "run_queue_percent": 100.0 * run_queue_us as f64 / total_us,
        "private_mib_mean": private_bytes as f64 / node_count / f64::from(1 << 20),
    })
}
