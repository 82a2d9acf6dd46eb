//! Aggregates over the log: winner counts, fingerprints, and the use of each segment's space.

use std::collections::BTreeMap;

use bifrost_catalog::store::{CatalogChecksum, Fingerprint, MAX_FINGERPRINT_PREFIX_BITS};
use bifrost_record::VideoKey;
use serde::{Deserialize, Serialize};

use crate::log::{Address, Location};

/// The epoch of a pack whose versions are all retained. It does not count as history, and never expires.
pub(crate) const RETAINED_EPOCH: u64 = u64::MAX;

/// Everything that each commit updates, except the fingerprints.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// The address after the last frame that is included.
    pub log_end: Address,
    pub video_count: u64,
    pub last_position: u64,
    pub last_winner_position: u64,
    pub segments: BTreeMap<u64, SegmentUsage>,
    /// Counts up whenever a fixed amount of history has been added.
    pub epoch: u64,
    epoch_bytes: u64,
    /// The checkpoint file holds this after all else, where release 0.1.0 has nothing.
    #[serde(skip)]
    pub checksum: CatalogChecksum,
}

/// How a segment's bytes are used. The rest are winners, retained edits and metadata.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SegmentUsage {
    pub total_bytes: u64,
    /// Frames that nothing refers to.
    pub garbage_bytes: u64,
    /// History that is not recent, and that the budget may evict.
    pub old_history_bytes: u64,
    /// History of the current and the previous epoch, indexed by the epoch's parity.
    recent_history_bytes: [u64; 2],
    /// History that the cleaner has not yet tried to pack. The checkpoint file holds this last.
    #[serde(skip)]
    pub packable_bytes: u64,
}

/// The fingerprints of all key prefixes, or differences between such fingerprints.
#[derive(Clone, Default)]
pub(crate) struct Fingerprints {
    /// The non-zero fingerprints of the longest prefixes.
    buckets: BTreeMap<u16, Fingerprint>,
    pub total: Fingerprint,
}

/// A change of one video's winner.
#[derive(Clone, Copy)]
pub(crate) struct Replacement {
    pub key: VideoKey,
    pub previous_short_id: Option<u128>,
    pub short_id: Option<u128>,
}

impl Totals {
    pub fn add_frame(&mut self, location: Location) {
        self.log_end = location.address.advance(location.length);
        let usage = self.segments.entry(location.address.segment).or_default();
        usage.total_bytes = self.log_end.offset;
    }

    pub fn add_garbage(&mut self, location: Location) {
        if let Some(usage) = self.segments.get_mut(&location.address.segment) {
            usage.garbage_bytes += location.length;
        }
    }

    /// Counts all of `segment` as needed, so that the cleaner does not select it again.
    pub fn mark_segment_live(&mut self, segment: u64) {
        if let Some(usage) = self.segments.get_mut(&segment) {
            *usage = SegmentUsage {
                total_bytes: usage.total_bytes,
                ..SegmentUsage::default()
            };
        }
    }

    /// Counts a frame as history that was superseded in `epoch`.
    pub fn add_history(&mut self, location: Location, epoch: u64) {
        if let Some(history_bytes) = self.get_history_bytes(location, epoch) {
            *history_bytes += location.length;
        }
    }

    /// Undoes [`Self::add_history`] for a frame that a pack replaces.
    pub fn convert_history_to_garbage(&mut self, location: Location, epoch: u64) {
        if let Some(history_bytes) = self.get_history_bytes(location, epoch) {
            *history_bytes = history_bytes.saturating_sub(location.length);
        }
        self.add_garbage(location);
    }

    pub fn add_packable(&mut self, location: Location) {
        if let Some(usage) = self.segments.get_mut(&location.address.segment) {
            usage.packable_bytes += location.length;
        }
    }

    fn get_history_bytes(&mut self, location: Location, epoch: u64) -> Option<&mut u64> {
        let is_recent = self.is_recent(epoch);
        let usage = (self.segments.get_mut(&location.address.segment))
            .filter(|_| epoch != RETAINED_EPOCH)?;
        Some(match is_recent {
            true => &mut usage.recent_history_bytes[epoch as usize % 2],
            false => &mut usage.old_history_bytes,
        })
    }

    /// Returns the epoch of a version of `length` bytes that is superseded now.
    pub fn assign_epoch(&mut self, length: u64, max_epoch_bytes: u64) -> u64 {
        if self.epoch_bytes >= max_epoch_bytes {
            self.start_epoch();
        }
        self.epoch_bytes += length;
        self.epoch
    }

    pub fn start_epoch(&mut self) {
        self.epoch += 1;
        self.epoch_bytes = 0;
        for usage in self.segments.values_mut() {
            let expired_bytes = &mut usage.recent_history_bytes[self.epoch as usize % 2];
            usage.old_history_bytes += std::mem::take(expired_bytes);
        }
    }

    pub fn is_recent(&self, epoch: u64) -> bool {
        epoch.saturating_add(1) >= self.epoch
    }

    pub fn sum_recent_bytes(&self) -> u64 {
        (self.segments.values())
            .flat_map(|usage| usage.recent_history_bytes)
            .sum()
    }

    /// Returns the bytes that count against the history budget.
    pub fn sum_obsolete_bytes(&self) -> u64 {
        let sum_usage = |usage: &SegmentUsage| {
            let recent_bytes: u64 = usage.recent_history_bytes.iter().sum();
            usage.garbage_bytes + usage.old_history_bytes + recent_bytes
        };
        self.segments.values().map(sum_usage).sum()
    }

    pub fn sum_log_bytes(&self) -> u64 {
        self.segments.values().map(|usage| usage.total_bytes).sum()
    }
}

impl Fingerprints {
    pub fn add_replacement(&mut self, replacement: Replacement) {
        self.add_difference(replacement.get_bucket(), replacement.get_difference());
    }

    pub fn subtract_replacement(&mut self, replacement: Replacement) {
        let Fingerprint { sum, count } = replacement.get_difference();
        let (sum, count) = (sum.wrapping_neg(), count.wrapping_neg());
        self.add_difference(replacement.get_bucket(), Fingerprint { sum, count });
    }

    /// Returns the fingerprint of the keys whose top `prefix_bits` bits equal `prefix`.
    pub fn sum_prefix(&self, prefix_bits: u32, prefix: u32) -> Fingerprint {
        if prefix_bits == 0 {
            return self.total;
        }
        let shift = MAX_FINGERPRINT_PREFIX_BITS.saturating_sub(prefix_bits);
        let Ok(first_bucket) = u16::try_from(u64::from(prefix) << shift) else {
            return Fingerprint::default();
        };
        (self
            .buckets
            .range(first_bucket..=first_bucket | ((1 << shift) - 1)))
        .fold(Fingerprint::default(), |sum, (_, part)| sum.merge(*part))
    }

    fn add_difference(&mut self, bucket: u16, difference: Fingerprint) {
        let fingerprint = self.buckets.entry(bucket).or_default();
        for target in [&mut self.total, fingerprint] {
            target.sum = target.sum.wrapping_add(difference.sum);
            target.count = target.count.wrapping_add(difference.count);
        }
        if self.buckets[&bucket] == Fingerprint::default() {
            self.buckets.remove(&bucket);
        }
    }
}

impl Serialize for Fingerprints {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets = self.buckets.iter();
        serializer.collect_seq(buckets.map(|(bucket, part)| (bucket, part.sum, part.count)))
    }
}

impl<'de> Deserialize<'de> for Fingerprints {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let buckets: BTreeMap<_, _> = (Vec::deserialize(deserializer)?.into_iter())
            .map(|(bucket, sum, count)| (bucket, Fingerprint { sum, count }))
            .collect();
        let total = (buckets.values().copied()).fold(Fingerprint::default(), Fingerprint::merge);
        Ok(Self { buckets, total })
    }
}

impl Replacement {
    fn get_bucket(&self) -> u16 {
        (self.key.0 >> (u128::BITS - MAX_FINGERPRINT_PREFIX_BITS)) as u16
    }

    fn get_difference(&self) -> Fingerprint {
        let mut difference = Fingerprint::default();
        difference.replace_winner(self.previous_short_id, self.short_id);
        difference
    }
}
