//! Sums of the peers' counters, split into steady state and catch-up.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{Simulation, Traffic};

/// Values by counter name, then by kind.
pub type Counters<T> = BTreeMap<&'static str, BTreeMap<&'static str, T>>;

type TrafficField = fn(&Traffic) -> u64;
type CounterList = Vec<(&'static str, &'static str, u64)>;

/// The protocol's counter of message bytes, which the packet overhead completes to IP bytes.
const MESSAGE_BYTES: &str = "received_message_bytes";
const OVERHEAD_BYTES: &str = "received_overhead_bytes";

/// Sums over the honest peers, from time 0 to the end of the trace.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CounterTotals {
    /// Of peers that were ready.
    pub steady: Counters<u64>,
    /// Of peers that were syncing.
    pub catch_up: Counters<u64>,
}

/// Each peer's counters at its last reading.
pub(super) struct Accounting {
    readings: Vec<(CounterList, Traffic)>,
    pub totals: CounterTotals,
}

impl Accounting {
    /// Starts counting at the current values.
    pub fn new(simulation: &Simulation) -> Self {
        let read_peer = |index| {
            (
                list_counters(simulation, index),
                simulation.get_traffic(index),
            )
        };
        Self {
            readings: (0..simulation.count_peers()).map(read_peer).collect(),
            totals: CounterTotals::default(),
        }
    }

    /// Adds the increase since the peer's last reading to the totals.
    pub fn collect(&mut self, simulation: &Simulation, index: usize, is_steady: bool) {
        let reading = (
            list_counters(simulation, index),
            simulation.get_traffic(index),
        );
        let (old_counters, old) = std::mem::replace(&mut self.readings[index], reading);
        let (counters, new) = &self.readings[index];
        let totals = match is_steady {
            true => &mut self.totals.steady,
            false => &mut self.totals.catch_up,
        };
        let mut add = |name, kind, amount| {
            *totals.entry(name).or_default().entry(kind).or_default() += amount;
        };
        let mut unexplained_bytes = new.received_bytes - old.received_bytes;
        for &(name, kind, value) in counters {
            let old_counter = old_counters
                .iter()
                .find(|old| (old.0, old.1) == (name, kind));
            let increase = value - old_counter.map_or(0, |old| old.2);
            add(name, kind, increase);
            if name == MESSAGE_BYTES {
                unexplained_bytes = unexplained_bytes.saturating_sub(increase);
            }
        }
        let overheads: [(_, TrafficField); 4] = [
            ("datagram_headers", |traffic| {
                traffic.received_datagram_header_bytes
            }),
            ("handshakes", |traffic| traffic.received_handshake_bytes),
            ("probe_headers", |traffic| {
                traffic.received_probe_header_bytes
            }),
            ("stream_acknowledgements", |traffic| {
                traffic.received_acknowledgement_bytes
            }),
        ];
        for (kind, get_bytes) in overheads {
            let increase = get_bytes(new) - get_bytes(&old);
            add(OVERHEAD_BYTES, kind, increase);
            unexplained_bytes = unexplained_bytes.saturating_sub(increase);
        }
        add(
            OVERHEAD_BYTES,
            "stream_headers_and_retransmissions",
            unexplained_bytes,
        );
        add(
            "received_packets",
            "all",
            new.received_packet_count - old.received_packet_count,
        );
    }

    /// The peer's process ended, so its protocol counters restart at 0.
    pub fn reset_counters(&mut self, index: usize) {
        self.readings[index].0.clear();
    }
}

impl CounterTotals {
    /// Divides `bytes_per_edit` among the message kinds and overheads of the steady state.
    pub fn compute_breakdown(&self, bytes_per_edit: f64) -> Counters<f64> {
        let groups = [("messages", MESSAGE_BYTES), ("overhead", OVERHEAD_BYTES)];
        let list_bytes = |name| self.steady.get(name).into_iter().flatten();
        let total_bytes: u64 = (groups.iter().flat_map(|(_, name)| list_bytes(name)))
            .map(|(_, bytes)| bytes)
            .sum();
        let scale = bytes_per_edit / total_bytes.max(1) as f64;
        let compute_shares = |name| {
            let compute_share = |bytes: u64| (bytes as f64 * scale * 10.0).round() / 10.0;
            list_bytes(name)
                .map(|(kind, bytes)| (*kind, compute_share(*bytes)))
                .collect()
        };
        groups
            .iter()
            .map(|(label, name)| (*label, compute_shares(name)))
            .collect()
    }
}

fn list_counters(simulation: &Simulation, index: usize) -> CounterList {
    match simulation.is_running(index) {
        true => simulation
            .get_peer(index)
            .get_metrics()
            .list_counters()
            .collect(),
        false => Vec::new(),
    }
}
