//! Reduces the bytes that one torrent's connections delivered to those that the client kept.
//!
//! A connection's counter includes unrequested, duplicate and corrupt blocks. Only the torrent's
//! counters show how many were discarded, not whose. So each recent sender loses that amount, and
//! what remains is a lower bound for each of them. A connection's counter can show bytes long after
//! they were discarded, so an increment also loses what was discarded before it was read.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Instant;

/// The completed bytes may lead the received ones by this much, after blocks that were in flight
/// at the previous reading. A larger lead comes from a recheck, and must not excuse later waste.
const MAX_COMPLETION_LEAD_BYTES: i128 = 1 << 20;

#[derive(Default)]
pub(crate) struct KeptBytes {
    /// The increments that the torrent's counters may not include yet, oldest first.
    held_increments: BTreeMap<IpAddr, VecDeque<(Instant, u64)>>,
    /// The growth of the completed bytes that no sender has been given.
    unassigned_bytes: u64,
    completion_lead_bytes: i128,
    total_discarded_bytes: u64,
    /// For each sender of the last reading, the bytes discarded since beyond its held increments.
    uncharged_bytes: BTreeMap<IpAddr, u64>,
}

impl KeptBytes {
    /// Returns how much of the next increment of `sender` may have been discarded already. The
    /// restored counter of a new connection can include bytes from any earlier time.
    pub fn get_uncharged_bytes(&self, sender: IpAddr, is_new_connection: bool) -> u64 {
        let recent_bytes = self
            .uncharged_bytes
            .get(&sender)
            .filter(|_| !is_new_connection);
        recent_bytes.copied().unwrap_or(self.total_discarded_bytes)
    }

    /// Records that the increments of all connected `senders` are held.
    pub fn finish_reading(&mut self, senders: impl Iterator<Item = IpAddr>) {
        self.uncharged_bytes = senders.map(|sender| (sender, 0)).collect();
    }

    pub fn hold_increment(&mut self, sender: IpAddr, bytes: u64, release_at: Instant) {
        if bytes > 0 {
            (self.held_increments.entry(sender).or_default()).push_back((release_at, bytes));
        }
    }

    /// Takes the changes of the torrent's counters, and returns the kept part of `received_bytes`.
    pub fn add_progress(&mut self, received_bytes: u64, completed_change_bytes: i64) -> u64 {
        self.unassigned_bytes = self
            .unassigned_bytes
            .saturating_add_signed(completed_change_bytes);
        let balance_bytes = self.completion_lead_bytes + i128::from(completed_change_bytes)
            - i128::from(received_bytes);
        self.completion_lead_bytes =
            balance_bytes.clamp(0, MAX_COMPLETION_LEAD_BYTES.min(received_bytes.into()));
        let discarded_bytes = (-balance_bytes).clamp(0, u64::MAX.into()) as u64;
        self.total_discarded_bytes = self.total_discarded_bytes.saturating_add(discarded_bytes);
        for (sender, uncharged_bytes) in &mut self.uncharged_bytes {
            let increments = self.held_increments.get(sender).into_iter().flatten();
            let excess_bytes = increments.fold(discarded_bytes, |rest, (_, bytes)| {
                rest.saturating_sub(*bytes)
            });
            *uncharged_bytes = uncharged_bytes.saturating_add(excess_bytes);
        }
        for increments in self.held_increments.values_mut() {
            let mut remaining_bytes = discarded_bytes;
            for (_, bytes) in increments {
                let removed_bytes = remaining_bytes.min(*bytes);
                *bytes -= removed_bytes;
                remaining_bytes -= removed_bytes;
            }
        }
        received_bytes.saturating_sub(discarded_bytes)
    }

    /// Returns the kept bytes among the increments whose time has come.
    pub fn release_increments(&mut self, now: Instant) -> Vec<(IpAddr, u64)> {
        let mut released = Vec::new();
        self.held_increments.retain(|&sender, increments| {
            let due_count = increments.partition_point(|&(release_at, _)| release_at <= now);
            let due_bytes = increments.drain(..due_count).map(|(_, bytes)| bytes);
            let bytes = due_bytes
                .fold(0, u64::saturating_add)
                .min(self.unassigned_bytes);
            self.unassigned_bytes -= bytes;
            released.extend((bytes > 0).then_some((sender, bytes)));
            !increments.is_empty()
        });
        released
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each sender delivers `(kept, discarded)` bytes, after a recheck found `rechecked_bytes`.
        #[test]
        fn sender_gets_at_most_its_kept_bytes_and_all_of_them_if_no_other_wasted_any(
            deliveries in proptest::collection::vec((0..50_000_000_u64, prop_oneof![Just(0), 0..50_000_000_u64]), 1..4),
            rechecked_bytes in prop_oneof![Just(0), Just(1_i64 << 40)],
        ) {
            let (mut filter, now) = (KeptBytes::default(), Instant::now());
            filter.add_progress(0, rechecked_bytes);
            let get_sender = |index: usize| IpAddr::from([127, 0, 0, index as u8]);
            for (index, (kept, discarded)) in deliveries.iter().enumerate() {
                filter.hold_increment(get_sender(index), kept + discarded, now);
            }
            let kept_sum: u64 = deliveries.iter().map(|delivery| delivery.0).sum();
            let discarded_sum: u64 = deliveries.iter().map(|delivery| delivery.1).sum();
            let total_bytes = filter.add_progress(kept_sum + discarded_sum, kept_sum as i64);
            prop_assert_eq!(total_bytes, kept_sum);
            let released = BTreeMap::from_iter(filter.release_increments(now));
            for (index, &(kept, discarded)) in deliveries.iter().enumerate() {
                let bytes = released.get(&get_sender(index)).copied().unwrap_or(0);
                let min_bytes = kept.saturating_sub(discarded_sum - discarded);
                prop_assert!((min_bytes..=kept).contains(&bytes));
            }
        }
    }
}
