//! The difference between two reports of one reporter.

use bifrost_record::{Signature, Signed};
use serde::{Deserialize, Serialize};

use crate::{Counters, Pair, ReportVersion, TransferReport};

/// Rebuilds a signed report from an earlier one. One changed pair costs about 100 bytes, whatever
/// the size of the report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportDelta {
    base_version: ReportVersion,
    run_id: u32,
    totals: Counters,
    /// Indexes into the base's pairs, each with new counters, or `None` if no longer listed.
    changed_pairs: Vec<(u16, Option<Counters>)>,
    added_pairs: Vec<Pair>,
    signature: Signature,
}

impl ReportDelta {
    /// Returns the delta that turns `base` into `target`.
    pub fn compute(base: &TransferReport, target: &Signed<TransferReport>) -> Self {
        let report = &target.payload;
        let changed_pairs = (0..=u16::MAX).zip(&base.pairs).filter_map(|(index, pair)| {
            let counters = report
                .find_pair_index(&pair.partner)
                .map(|index| report.pairs[index].counters);
            (counters != Some(pair.counters)).then_some((index, counters))
        });
        let added_pairs = report
            .pairs
            .iter()
            .filter(|pair| base.find_pair_index(&pair.partner).is_none());
        Self {
            base_version: base.get_version(),
            run_id: report.run_id,
            totals: report.totals,
            changed_pairs: changed_pairs.collect(),
            added_pairs: added_pairs.copied().collect(),
            signature: target.signature,
        }
    }

    /// Returns the version of the report that this delta applies to.
    pub fn get_base_version(&self) -> ReportVersion {
        self.base_version
    }

    /// Returns the unverified target report, or `None` if the delta does not fit `base`.
    pub fn apply(&self, base: &TransferReport) -> Option<Signed<TransferReport>> {
        if base.get_version() != self.base_version {
            return None;
        }
        let mut slots: Vec<Option<Pair>> = base.pairs.iter().copied().map(Some).collect();
        for &(index, counters) in &self.changed_pairs {
            let partner = base.pairs.get(usize::from(index))?.partner;
            slots[usize::from(index)] = counters.map(|counters| Pair { partner, counters });
        }
        let mut pairs: Vec<Pair> = slots
            .iter()
            .flatten()
            .chain(&self.added_pairs)
            .copied()
            .collect();
        pairs.sort_by_key(|pair| pair.partner);
        let payload = TransferReport {
            reporter: base.reporter,
            run_id: self.run_id,
            totals: self.totals,
            pairs,
        };
        Some(Signed {
            payload,
            signature: self.signature,
        })
    }
}
