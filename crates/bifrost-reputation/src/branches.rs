//! The subtotals of a log by branch, and their form in a report.
//!
//! A branch is what one disk logs until it is lost, copied or restored. Its counters only grow, so
//! two states of a log merge exactly: by the maximum within each branch, and the sum over branches.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bifrost_record::PeerId;
use serde::{Deserialize, Serialize};

use crate::{CLIENT_TOTALS_ID, Counters, MAX_PAIRS_PER_DIRECTION, Pair, TransferReport};

/// Limit on the subtotals that a report lists. The largest report has space for one for each partner.
pub(crate) const MAX_SUBTOTAL_COUNT: usize = 2 * MAX_PAIRS_PER_DIRECTION + 512;

/// The partner under which [`Subtotals`] has the totals over all partners. It is no valid key.
pub const TOTALS_ID: PeerId = PeerId(*b"bifrost transfer log: the totals");

/// The partner of the pair that has a report's default branch as `uploaded_bytes`, and its version
/// offset as `spent_bytes`. Both are 0 in a report without that pair.
pub(crate) const HEADER_ID: PeerId = PeerId(*b"bifrost transfer log: the header");

/// A report lists a subtotal under the partner's digest, this tag, and the branch id.
const SUBTOTAL_TAG: [u8; 12] = *b" in branch: ";

/// The random id of a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BranchId(pub u32);

impl BranchId {
    /// The branch of all bytes that were logged before logs had branches.
    pub const LEGACY: Self = Self(0);

    /// Stands for the sum over all branches.
    pub const ALL: Self = Self(u32::MAX);
}

/// Lower bounds on the counters for each partner in each branch.
#[derive(Clone, Debug, Default)]
pub struct Subtotals(pub BTreeMap<(PeerId, BranchId), Counters>);

impl Subtotals {
    pub fn get_counters(&self, partner: &PeerId, branch_id: BranchId) -> Counters {
        let counters = self.0.get(&(*partner, branch_id));
        counters.copied().unwrap_or_default()
    }

    /// Returns the subtotals of `partner`, without [`BranchId::ALL`].
    pub fn iter_branches(
        &self,
        partner: &PeerId,
    ) -> impl Iterator<Item = (BranchId, Counters)> + use<'_> {
        let range = (*partner, BranchId::LEGACY)..(*partner, BranchId::ALL);
        (self.0.range(range)).map(|(&(_, branch_id), &counters)| (branch_id, counters))
    }

    /// Returns the sum of [`Self::iter_branches`].
    pub fn sum_branches(&self, partner: &PeerId) -> Counters {
        self.iter_branches(partner)
            .map(|(_, counters)| counters)
            .sum()
    }

    /// Adds `pair` to its partner's subtotal and to the totals of `branch_id`.
    pub(crate) fn add_pair(&mut self, branch_id: BranchId, pair: Pair) {
        let totals_id = (pair.partner != CLIENT_TOTALS_ID).then_some(TOTALS_ID);
        for partner in totals_id.into_iter().chain([pair.partner]) {
            let sum = self.0.entry((partner, branch_id)).or_default();
            *sum = sum.saturating_add(pair.counters);
        }
    }

    /// Returns what a version has on top of its bytes. It differs between two logs that have
    /// equally many bytes in different branches, and each new branch raises it.
    pub(crate) fn compute_version_offset(&self) -> u64 {
        ([TOTALS_ID, CLIENT_TOTALS_ID].iter())
            .flat_map(|partner| self.iter_branches(partner))
            .map(|(branch_id, _)| u64::from(branch_id.0 as u16))
            .sum()
    }

    /// Returns the branch that has the most of the partners of `pairs`.
    fn choose_default_branch(&self, pairs: &[Pair]) -> BranchId {
        let mut partner_counts = BTreeMap::<_, usize>::new();
        for (branch_id, _) in pairs
            .iter()
            .flat_map(|pair| self.iter_branches(&pair.partner))
        {
            *partner_counts.entry(branch_id).or_default() += 1;
        }
        let largest = partner_counts.into_iter().max_by_key(|(_, count)| *count);
        largest.map_or(BranchId::LEGACY, |(branch_id, _)| branch_id)
    }
}

/// The first byte is that of `partner`, so that a delta has both pairs in one group.
fn make_subtotal_id(partner: &PeerId, branch_id: BranchId) -> PeerId {
    let mut id: [u8; 32] = blake3::hash(&partner.0).into();
    id[0] = partner.0[0];
    id[16..28].copy_from_slice(&SUBTOTAL_TAG);
    id[28..].copy_from_slice(&branch_id.0.to_be_bytes());
    PeerId(id)
}

/// Returns the partner's digest and the branch, if `id` is that of a subtotal.
pub(crate) fn parse_subtotal_id(id: &PeerId) -> Option<([u8; 16], BranchId)> {
    let (digest, rest) = id.0.split_first_chunk()?;
    let suffix = rest.strip_prefix(&SUBTOTAL_TAG)?;
    Some((
        *digest,
        BranchId(u32::from_be_bytes(suffix.try_into().ok()?)),
    ))
}

impl TransferReport {
    /// Lists the `subtotals` of the totals and of each listed partner.
    ///
    /// That of the default branch is implied: it is the rest of the partner's counters. It is listed
    /// only if other subtotals are unknown or do not fit, so that no byte moves to another branch.
    pub(crate) fn insert_subtotals(&mut self, subtotals: &Subtotals) {
        let mut pairs = Vec::from_iter(self.iter_summed_pairs());
        pairs.sort_by_key(|Pair { partner, counters }| {
            let is_total = [TOTALS_ID, CLIENT_TOTALS_ID].contains(partner);
            Reverse((is_total, counters.spent_bytes, counters.sum_bytes()))
        });
        let default_id = subtotals.choose_default_branch(&pairs);
        pairs.retain(|pair| subtotals.get_counters(&pair.partner, default_id) != pair.counters);
        let mut spare_count = MAX_SUBTOTAL_COUNT - pairs.len();
        for Pair { partner, counters } in pairs {
            let mut listed = Vec::from_iter(subtotals.iter_branches(&partner));
            listed.retain(|(branch_id, _)| *branch_id != default_id);
            if subtotals.sum_branches(&partner) != counters || listed.len() > 1 + spare_count {
                listed.insert(
                    0,
                    (default_id, subtotals.get_counters(&partner, default_id)),
                );
                listed.truncate(1 + spare_count);
            }
            spare_count -= listed.len() - 1;
            self.pairs
                .extend(listed.into_iter().map(|(branch_id, counters)| Pair {
                    partner: make_subtotal_id(&partner, branch_id),
                    counters,
                }));
        }
        let counters = Counters {
            uploaded_bytes: default_id.0.into(),
            downloaded_bytes: 0,
            spent_bytes: subtotals.compute_version_offset(),
        };
        self.pairs
            .extend((counters != Counters::default()).then_some(Pair {
                partner: HEADER_ID,
                counters,
            }));
        self.pairs.sort_by_key(|pair| pair.partner);
    }

    /// Returns the subtotals, and under [`BranchId::ALL`] the counters themselves.
    pub(crate) fn list_subtotals(&self) -> Subtotals {
        let mut listed = BTreeMap::<_, Vec<_>>::new();
        for pair in &self.pairs {
            if let Some((digest, branch_id)) = parse_subtotal_id(&pair.partner) {
                listed
                    .entry(digest)
                    .or_default()
                    .push((branch_id, pair.counters));
            }
        }
        let default_id = BranchId(self.get_header().uploaded_bytes as u32);
        let mut subtotals = Subtotals::default();
        for Pair { partner, counters } in self.iter_summed_pairs() {
            let branches = listed.get(&make_subtotal_id(&partner, default_id).0[..16]);
            for &(branch_id, subtotal) in branches.into_iter().flatten() {
                subtotals.0.insert((partner, branch_id), subtotal);
            }
            let rest = counters.saturating_sub(subtotals.sum_branches(&partner));
            subtotals.0.entry((partner, default_id)).or_insert(rest);
            subtotals.0.insert((partner, BranchId::ALL), counters);
        }
        subtotals
    }

    /// Returns whether no branch has more bytes in `earlier`.
    pub(crate) fn includes_branches_of(&self, earlier: &Self) -> bool {
        let (subtotals, earlier_subtotals) = (self.list_subtotals(), earlier.list_subtotals());
        [TOTALS_ID, CLIENT_TOTALS_ID].iter().all(|partner| {
            (earlier_subtotals.iter_branches(partner)).all(|(branch_id, counters)| {
                subtotals
                    .get_counters(partner, branch_id)
                    .is_at_least(counters)
            })
        })
    }

    pub(crate) fn get_version_offset(&self) -> u64 {
        self.get_header().spent_bytes
    }

    fn get_header(&self) -> Counters {
        self.find_counters(&HEADER_ID).unwrap_or_default()
    }

    /// Returns the counters that are sums over the branches.
    fn iter_summed_pairs(&self) -> impl Iterator<Item = Pair> {
        let totals = [
            (TOTALS_ID, self.totals),
            (CLIENT_TOTALS_ID, self.get_client_totals()),
        ];
        (self.iter_partner_pairs())
            .chain(totals.map(|(partner, counters)| Pair { partner, counters }))
    }
}
