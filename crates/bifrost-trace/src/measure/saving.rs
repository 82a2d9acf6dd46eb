//! How much longer each edit takes to be saved than the network requires.

use serde::{Deserialize, Serialize};

use super::{Distribution, LatencySummary};

/// The number of acknowledgements that save an edit.
const CUSTODIAN_COUNT: usize = 3;
/// The time that disks and processing may add to the round trip.
const MAX_OVERHEAD_US: u64 = 20_000;

/// Collects, for each saved edit, the time until it was saved minus one round trip from its author
/// to its third custodian.
#[derive(Default)]
pub struct SaveOverhead {
    distribution: Distribution,
    late_count: u64,
}

/// The result of [`SaveOverhead`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SaveOverheadSummary {
    #[serde(flatten)]
    pub latency: LatencySummary,
    /// The edits with an overhead above 20 ms.
    pub late_count: u64,
}

impl SaveOverhead {
    /// Adds an edit that was saved after `latency_us`, unless it has fewer than 3 custodians.
    /// `custodian_delays_us` are the one-way delays from its author.
    pub fn record_edit(&mut self, latency_us: u64, custodian_delays_us: impl Iterator<Item = u64>) {
        let mut delays_us: Vec<_> = custodian_delays_us.collect();
        delays_us.sort_unstable();
        if let Some(delay_us) = delays_us.get(CUSTODIAN_COUNT - 1) {
            let overhead_us = latency_us.saturating_sub(2 * delay_us);
            self.distribution.record_latency(overhead_us);
            self.late_count += u64::from(overhead_us > MAX_OVERHEAD_US);
        }
    }

    /// Returns the percentiles and the number of late edits.
    pub fn summarize(&self) -> SaveOverheadSummary {
        SaveOverheadSummary {
            latency: self.distribution.summarize(),
            late_count: self.late_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overhead_is_relative_to_the_third_nearest_custodian() {
        let mut overhead = SaveOverhead::default();
        for latency_us in [65_000, 80_000, 81_000] {
            overhead.record_edit(latency_us, [60_000, 10_000, 30_000, 10_000].into_iter());
        }
        let summary = overhead.summarize();
        assert_eq!(
            (summary.latency.p50_ms.floor(), summary.late_count),
            (20.0, 1)
        );
    }
}
