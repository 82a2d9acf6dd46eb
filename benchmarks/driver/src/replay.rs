//! Replays a trace on an overlay, and records a history in the testbed's format.

use std::collections::{BTreeMap, HashMap};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, bail};
use bifrost_testbed::client::{EditStatus, VideoVersion};
use bifrost_testbed::cluster::ProcessUsage;
use bifrost_testbed::history::{Entry, Record, RunInfo};
use bifrost_testbed::report::PERIOD_STEP_MS;
use bifrost_trace::measure::{DELIVERY_GRACE_US, RESUME_GRACE_US};
use bifrost_trace::{Action, Trace};
use tokio::time::{Instant, sleep_until, timeout};

use crate::node::Delivery;
use crate::overlay::Overlay;

/// Bytes are sampled this long before the end of a period, which exceeds any clock difference.
const BYTE_SAMPLE_LEAD_US: u64 = 100_000;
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

enum Step {
    /// Applies the trace event with this index.
    Apply(usize),
    MarkReady(usize),
    SampleBytes,
}

/// One replay of a trace by one shard.
pub struct Replay<'a> {
    overlay: &'a mut Overlay,
    trace: &'a Trace,
    payload: Payload,
    /// Time 0 of the trace.
    origin: Instant,
    /// The id of a message is this plus the index of its trace event.
    first_message_id: u64,
    entries: Vec<Entry>,
    /// The trace time of the latest arrival of each node that is online but not yet ready.
    joining_peers: HashMap<usize, u64>,
    /// Of the nodes that have been running since time 0.
    initial_usage: BTreeMap<usize, ProcessUsage>,
}

fn list_steps(trace: &Trace) -> Vec<(u64, Step)> {
    let mut steps = Vec::new();
    for (request, event) in trace.events.iter().enumerate() {
        steps.push((event.t_ms * 1000, Step::Apply(request)));
        if let Action::Start { peer } | Action::Resume { peer } = event.action {
            steps.push((event.t_ms * 1000 + JOIN_TIME_US, Step::MarkReady(peer)));
        }
    }
    let duration_ms = trace.header.duration_ms;
    let period_ends_ms = (PERIOD_STEP_MS..duration_ms).step_by(PERIOD_STEP_MS as usize);
    for end_ms in period_ends_ms.chain([duration_ms]) {
        steps.push((
            (end_ms * 1000).saturating_sub(BYTE_SAMPLE_LEAD_US),
            Step::SampleBytes,
        ));
    }
    steps.retain(|(t_us, _)| *t_us <= duration_ms * 1000);
    steps.sort_by_key(|(t_us, _)| *t_us);
    steps
}

impl<'a> Replay<'a> {
    /// `replay_index` counts the earlier replays on `overlay`.
    pub fn new(
        overlay: &'a mut Overlay,
        trace: &'a Trace,
        payload: Payload,
        replay_index: usize,
        origin: Instant,
    ) -> Self {
        Self {
            overlay,
            trace,
            payload,
            origin,
            first_message_id: (replay_index as u64) << 32,
            entries: Vec::new(),
            joining_peers: HashMap::new(),
            initial_usage: BTreeMap::new(),
        }
    }

    /// Returns the history of the shard `run`.
    pub async fn record_history(mut self, run: &RunInfo) -> Result<Vec<Entry>> {
        sleep_until(self.origin).await;
        self.record(Record::Run(Box::new(run.clone())));
        self.initial_usage = self.overlay.read_usage()?;
        self.overlay.emulator.take_statistics();
        for peer in 0..self.trace.header.peers.len() {
            self.overlay.emulator.take_byte_counts(peer);
        }
        for (t_us, step) in list_steps(self.trace) {
            self.record_deliveries_until(t_us).await;
            match step {
                Step::Apply(request) => self.apply_event(t_us, request).await?,
                Step::MarkReady(peer) => self.mark_ready(t_us, peer),
                Step::SampleBytes => {
                    for peer in self.overlay.list_online_peers() {
                        self.record_bytes(peer);
                    }
                }
            }
        }
        self.record(self.overlay.emulator.take_statistics().into());
        self.record_usage()?;
        let duration_us = self.trace.header.duration_ms * 1000;
        self.record_deliveries_until(duration_us + DELIVERY_GRACE_US)
            .await;
        while let Ok(Some(delivery)) = timeout(IDLE_TIMEOUT, self.overlay.deliveries.recv()).await {
            self.record_delivery(delivery);
        }
        self.record(Record::MeasurementEnd);
        Ok(self.entries)
    }

    async fn apply_event(&mut self, t_us: u64, request: usize) -> Result<()> {
        match self.trace.events[request].action {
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
                let message_id = self.first_message_id + request as u64;
                self.record_submission(peer, request, video, message_id);
                self.overlay
                    .publish_message(peer, message_id, payload_bytes)
                    .await?;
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
                self.record_departure(peer);
                self.overlay.kill_node(peer);
            }
            Action::Pause { peer } => {
                self.record_departure(peer);
                self.overlay.set_paused(peer, true)?;
            }
            // The libraries have no reputation.
            Action::Transfer { .. } => {}
            ref action => bail!("the comparison does not support the event {action:?}"),
        }
        Ok(())
    }

    /// The message id serves as the edit id and as the version.
    fn record_submission(&mut self, peer: usize, request: usize, video: &str, message_id: u64) {
        let id = Box::new(VideoVersion {
            video_id: video.to_owned(),
            edit_id: format!("{message_id:016x}"),
            version: format!("{message_id:016x}"),
        });
        let status = Box::new(EditStatus {
            edit_id: id.edit_id.clone(),
            version: id.version.clone(),
            ..EditStatus::default()
        });
        for record in [
            Record::Submit {
                peer,
                request,
                video: video.to_owned(),
                fingerprint: 0,
                protect: None,
            },
            Record::Reply { request, status },
            Record::Version {
                key: message_id,
                id,
            },
        ] {
            self.record_if_local(peer, record);
        }
    }

    /// Starts to measure `peer`, unless it has left since its arrival. Its join bytes are dropped.
    fn mark_ready(&mut self, t_us: u64, peer: usize) {
        if self.joining_peers.get(&peer) == Some(&(t_us - JOIN_TIME_US)) {
            self.joining_peers.remove(&peer);
            self.overlay.emulator.take_byte_counts(peer);
            self.record_if_local(peer, Record::Start { peer });
            self.record_if_local(
                peer,
                Record::Ready {
                    peer,
                    partners: Vec::new(),
                },
            );
        }
    }

    fn record_departure(&mut self, peer: usize) {
        self.record_bytes(peer);
        self.record_if_local(peer, Record::Stop { peer });
        self.joining_peers.remove(&peer);
        self.initial_usage.remove(&peer);
    }

    fn record_bytes(&mut self, peer: usize) {
        let counts = self.overlay.emulator.take_byte_counts(peer);
        self.record_if_local(
            peer,
            Record::Bytes {
                peer,
                received: counts.received,
                sent: counts.sent,
            },
        );
    }

    fn record_usage(&mut self) -> Result<()> {
        let elapsed_us = self.origin.elapsed().as_micros() as u64;
        for (peer, mut usage) in self.overlay.read_usage()? {
            if let Some(initial) = self.initial_usage.get(&peer) {
                usage.cpu_us = usage.cpu_us.saturating_sub(initial.cpu_us);
                usage.run_queue_us = usage.run_queue_us.saturating_sub(initial.run_queue_us);
                self.record(Record::Usage {
                    peer,
                    elapsed_us,
                    usage,
                });
            }
        }
        Ok(())
    }

    async fn record_deliveries_until(&mut self, t_us: u64) {
        let deadline = self.origin + Duration::from_micros(t_us) * self.overlay.time_scale;
        loop {
            tokio::select! {
                Some(delivery) = self.overlay.deliveries.recv() => self.record_delivery(delivery),
                () = sleep_until(deadline) => return,
            }
        }
    }

    /// Ignores messages from before this replay.
    fn record_delivery(&mut self, delivery: Delivery) {
        if delivery.message_id >> 32 == self.first_message_id >> 32 {
            self.entries.push(Entry {
                t_us: (delivery.received_at - self.origin).as_micros() as i64,
                record: Record::Shown {
                    peer: delivery.peer,
                    key: delivery.message_id,
                },
            });
        }
    }

    fn record_if_local(&mut self, peer: usize, record: Record) {
        if self.overlay.is_local(peer) {
            self.record(record);
        }
    }

    fn record(&mut self, record: Record) {
        let t_us = self.origin.elapsed().as_micros() as i64;
        self.entries.push(Entry { t_us, record });
    }
}
