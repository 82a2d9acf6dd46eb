//! The difference between any two reports of one reporter.
//!
//! Pairs are grouped by the first byte of the partner's id. The peer with the older report sends a
//! hash of each group, and receives the groups that differ. Neither side keeps old versions.

use bifrost_record::{Signature, Signed, encode};
use serde::{Deserialize, Serialize};

use crate::{Counters, Pair, TransferReport};

/// A smaller group makes the digest longer, and a larger one makes each change cost more.
const PAIRS_PER_GROUP: usize = 3;

/// One byte of a partner's id selects its group.
const MAX_GROUP_COUNT: usize = 256;

/// A 2-byte hash of each group of a report's pairs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportDigest(Vec<[u8; 2]>);

/// Rebuilds a signed report from the report of a [`ReportDigest`]. A changed group is missed once
/// in 65,536 times; the signature of the result is then invalid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportDelta {
    run_id: u32,
    totals: Counters,
    /// Ascending.
    changed_groups: Vec<u8>,
    /// All pairs of `changed_groups`.
    pairs: Vec<Pair>,
    signature: Signature,
}

fn get_group(pair: &Pair, group_count: usize) -> u8 {
    (usize::from(pair.partner.0[0]) * group_count / MAX_GROUP_COUNT) as u8
}

fn choose_group_count(report: &TransferReport) -> usize {
    (report.pairs.len() / PAIRS_PER_GROUP).clamp(1, MAX_GROUP_COUNT)
}

impl ReportDigest {
    /// Returns the digest of `report`: about 2% of its size, and at most 514 bytes.
    pub fn compute(report: &TransferReport) -> Self {
        Self::hash_groups(report, choose_group_count(report))
    }

    fn hash_groups(report: &TransferReport, group_count: usize) -> Self {
        let mut hashes = vec![[0; 2]; group_count];
        let is_same_group = |left: &Pair, right: &Pair| {
            get_group(left, group_count) == get_group(right, group_count)
        };
        for group in report.pairs.chunk_by(is_same_group) {
            let hash = blake3::hash(&encode(&group));
            hashes[usize::from(get_group(&group[0], group_count))] =
                [hash.as_bytes()[0], hash.as_bytes()[1]];
        }
        Self(hashes)
    }
}

impl ReportDelta {
    /// Returns the delta from the report of `base` to `target`, or `None` if `base` does not have
    /// 1 to 256 groups.
    pub fn compute(base: &ReportDigest, target: &Signed<TransferReport>) -> Option<Self> {
        let (report, group_count) = (&target.payload, base.0.len());
        if !(1..=MAX_GROUP_COUNT).contains(&group_count) {
            return None;
        }
        let hashes = ReportDigest::hash_groups(report, group_count).0;
        let is_changed = |group: u8| hashes[usize::from(group)] != base.0[usize::from(group)];
        let groups = (0..=u8::MAX).take(group_count);
        let pairs = report.pairs.iter().copied();
        Some(Self {
            run_id: report.run_id,
            totals: report.totals,
            changed_groups: groups.filter(|&group| is_changed(group)).collect(),
            pairs: (pairs.filter(|pair| is_changed(get_group(pair, group_count)))).collect(),
            signature: target.signature,
        })
    }

    /// Returns the unverified target report. With another `base`, its signature is invalid.
    pub fn apply(self, base: &TransferReport) -> Signed<TransferReport> {
        let group_count = choose_group_count(base);
        let unchanged_pairs = base.pairs.iter().filter(|pair| {
            let group = get_group(pair, group_count);
            self.changed_groups.binary_search(&group).is_err()
        });
        let mut pairs = self.pairs;
        pairs.extend(unchanged_pairs);
        pairs.sort_by_key(|pair| pair.partner);
        let payload = TransferReport {
            reporter: base.reporter,
            run_id: self.run_id,
            totals: self.totals,
            pairs,
        };
        Signed {
            payload,
            signature: self.signature,
        }
    }
}
