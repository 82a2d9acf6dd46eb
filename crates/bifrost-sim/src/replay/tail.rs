//! The breakdown of the slowest deliveries, by following each back to its author.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_protocol::Instant;
use bifrost_protocol::broadcast::Tag;
use bifrost_record::VerifiedEdit;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::Simulation;
use crate::hops::{Hop, HopKind};

const EXAMPLE_COUNT: usize = 12;

/// Means over the slowest deliveries.
#[derive(Clone, Debug, Default, Serialize)]
pub struct TailBreakdown {
    pub delivery_count: usize,
    /// The distinct edits among them.
    pub edit_count: usize,
    pub mean_staleness_ms: f64,
    pub mean_hop_count: f64,
    /// These add up to `mean_staleness_ms`. `docs/development/simulator.md` defines them.
    pub mean_parts_ms: BTreeMap<&'static str, f64>,
    /// Paths at evenly spaced ranks, slowest first.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Delivery {
    staleness: Duration,
    tag: Tag,
    peer: usize,
}

/// Collects the deliveries to peers that were ready at the edit's submission.
#[derive(Default)]
pub(super) struct TailRecorder {
    /// The time and the author of each edit.
    submissions: FxHashMap<Tag, (Instant, usize)>,
    ready_times: FxHashMap<usize, Instant>,
    deliveries: Vec<Delivery>,
}

impl TailRecorder {
    pub fn record_submission(&mut self, time: Instant, author: usize, edit: &VerifiedEdit) {
        let tag = Tag::from_signature(&edit.header.signature);
        self.submissions.insert(tag, (time, author));
    }

    /// Edits from before `time` do not count at `peer`.
    pub fn set_ready_time(&mut self, time: Instant, peer: usize) {
        self.ready_times.insert(peer, time);
    }

    pub fn record_shown(&mut self, time: Instant, peer: usize, edit: &VerifiedEdit) {
        let tag = Tag::from_signature(&edit.header.signature);
        if let Some(&(submitted_at, author)) = self.submissions.get(&tag)
            && author != peer
            && self.ready_times.get(&peer) <= Some(&submitted_at)
        {
            let staleness = time - submitted_at;
            self.deliveries.push(Delivery {
                staleness,
                tag,
                peer,
            });
        }
    }

    /// Breaks down the deliveries above the p99, and those above the p99.9.
    pub fn summarize(mut self, simulation: &Simulation) -> BTreeMap<&'static str, TailBreakdown> {
        self.deliveries
            .sort_unstable_by(|first, second| second.cmp(first));
        let summarize_share = |(name, divisor)| {
            let count = self.deliveries.len().div_ceil(divisor);
            (
                name,
                self.compute_breakdown(simulation, &self.deliveries[..count]),
            )
        };
        [("above_p99", 100), ("above_p999", 1000)]
            .map(summarize_share)
            .into()
    }

    fn compute_breakdown(&self, simulation: &Simulation, deliveries: &[Delivery]) -> TailBreakdown {
        let tags: FxHashSet<_> = deliveries.iter().map(|delivery| delivery.tag).collect();
        let mut breakdown = TailBreakdown {
            delivery_count: deliveries.len(),
            edit_count: tags.len(),
            ..TailBreakdown::default()
        };
        let weight = 1.0 / deliveries.len() as f64;
        for (rank, delivery) in deliveries.iter().enumerate() {
            let path = DeliveryPath::trace(simulation, *delivery, self.submissions[&delivery.tag]);
            breakdown.mean_staleness_ms += weight * convert_to_ms(delivery.staleness);
            breakdown.mean_hop_count += weight * path.hops.len() as f64;
            for (name, part_ms) in path.list_parts_ms() {
                *breakdown.mean_parts_ms.entry(name).or_default() += weight * part_ms;
            }
            if rank.is_multiple_of(deliveries.len().div_ceil(EXAMPLE_COUNT)) {
                breakdown.examples.push(path.format_hops());
            }
        }
        breakdown
    }
}

struct DeliveryPath<'a> {
    simulation: &'a Simulation,
    delivery: Delivery,
    submitted_at: Instant,
    author: usize,
    /// The sender of the first hop: the author, its endorser, or a peer that used anti-entropy.
    origin: usize,
    /// Each with its receiver, in the order of travel.
    hops: Vec<(usize, Hop)>,
}

impl<'a> DeliveryPath<'a> {
    fn trace(
        simulation: &'a Simulation,
        delivery: Delivery,
        (submitted_at, author): (Instant, usize),
    ) -> Self {
        let (mut origin, mut time) = (delivery.peer, submitted_at + delivery.staleness);
        let mut hops = Vec::new();
        while origin != author
            && let Some(log) = &simulation.scheduler.get_node(origin).hop_log
            && let Some(hop) = log.get(&delivery.tag).filter(|hop| hop.received_at <= time)
        {
            hops.push((origin, *hop));
            (origin, time) = (hop.source, hop.sent_at);
        }
        hops.reverse();
        Self {
            simulation,
            delivery,
            submitted_at,
            author,
            origin,
            hops,
        }
    }

    fn get_delay_ms(&self, source: usize, destination: usize) -> f64 {
        let network = &self.simulation.scheduler.environment.network;
        network.get_delay_us(source, destination) as f64 / 1000.0 * f64::from(source != destination)
    }

    fn list_parts_ms(&self) -> Vec<(&'static str, f64)> {
        let get_remaining_ms = |peer| self.get_delay_ms(peer, self.delivery.peer);
        let shown_at = self.submitted_at + self.delivery.staleness;
        let mut time = self.hops.first().map_or(shown_at, |(_, hop)| hop.sent_at);
        let first_name = match self.hops.is_empty() {
            true => "anti_entropy",
            false if self.origin == self.author => "wait_at_author",
            false => "endorsement",
        };
        let progress_ms = get_remaining_ms(self.author) - get_remaining_ms(self.origin);
        let mut parts = vec![
            ("floor", get_remaining_ms(self.author)),
            (
                first_name,
                convert_to_ms(time - self.submitted_at) - progress_ms,
            ),
        ];
        for &(receiver, hop) in &self.hops {
            let (wait_name, detour_name) = match hop.kind {
                HopKind::ToRoot => ("retransmission", "detour_to_root"),
                HopKind::Push => ("retransmission", "detour_from_root"),
                HopKind::Repair | HopKind::Gossip => ("repair_wait", "repair_detour"),
            };
            let delay_ms = self.get_delay_ms(hop.source, receiver);
            let transit_ms = convert_to_ms(hop.received_at - hop.sent_at - hop.uplink_delay);
            let progress_ms = get_remaining_ms(hop.source) - get_remaining_ms(receiver);
            parts.extend([
                (wait_name, convert_to_ms(hop.sent_at - time)),
                (detour_name, delay_ms - progress_ms),
                ("serialization", convert_to_ms(hop.uplink_delay)),
                ("jitter_and_downlink", transit_ms - delay_ms),
            ]);
            time = hop.received_at;
        }
        parts.push(("unpacking_and_disk", convert_to_ms(shown_at - time)));
        parts
    }

    /// Writes each peer as index@region, and each hop with its wait, uplink and transit times in ms.
    fn format_hops(&self) -> String {
        let hosts = self.simulation.scheduler.environment.network.get_hosts();
        let format_peer = |peer: usize| format!("{peer}@{}", hosts[peer].region);
        let mut text = format!(
            "{} ms, floor {:.0}, at {:.1?}, {} B, by {}: {}",
            self.delivery.staleness.as_millis(),
            self.get_delay_ms(self.author, self.delivery.peer),
            self.submitted_at - Instant(0),
            self.hops.first().map_or(0, |(_, hop)| hop.size_bytes),
            format_peer(self.author),
            format_peer(self.origin),
        );
        let mut time = self.submitted_at;
        for &(receiver, hop) in &self.hops {
            text += &format!(
                " {:?}({}+{}+{}) {}",
                hop.kind,
                (hop.sent_at - time).as_millis(),
                hop.uplink_delay.as_millis(),
                (hop.received_at - hop.sent_at - hop.uplink_delay).as_millis(),
                format_peer(receiver),
            );
            time = hop.received_at;
        }
        text
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}
