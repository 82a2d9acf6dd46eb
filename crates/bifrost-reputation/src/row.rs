//! The pairs of one report in one direction, packed for binary search.

use std::hint::select_unpredictable;

/// The rows that one call of [`Row::find_amounts`] searches.
pub(crate) const SEARCH_LANE_COUNT: usize = 32;

/// A packed pair is a peer index above a rounded byte count of this many bits.
const AMOUNT_BITS: u32 = 14;

/// Rounding keeps the leading bit and this many more, so it loses under 0.4% of a byte count.
const MANTISSA_BITS: u32 = 8;

/// Peer indexes must be below this.
pub(crate) const INDEX_LIMIT: usize = 1 << (u32::BITS - AMOUNT_BITS);

/// Takes 12 bytes per pair while exact, and 4 once rounded.
#[derive(Clone, Debug, Default)]
pub(crate) struct Row {
    /// The reporter's total in this direction, fixed before any pruning so that pruning one pair
    /// never raises the flow of another.
    total_bytes: u128,
    smallest_amount: u64,
    /// Ascending.
    packed_pairs: Box<[u32]>,
    /// Parallel to `packed_pairs`, or empty once rounded.
    exact_amounts: Box<[u64]>,
}

impl Row {
    /// Builds a row from `(peer index, bytes)` pairs.
    pub fn new(total_bytes: u128, mut pairs: Vec<(u32, u64)>) -> Self {
        pairs.sort_unstable();
        let mut row = Self::pack(total_bytes, &pairs);
        row.exact_amounts = pairs.iter().map(|&(_, amount)| amount).collect();
        row.update_smallest_amount();
        row
    }

    pub fn get_pair_count(&self) -> usize {
        self.packed_pairs.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.packed_pairs) + size_of_val(&*self.exact_amounts)
    }

    pub fn is_rounded(&self) -> bool {
        self.exact_amounts.is_empty()
    }

    pub fn get_smallest_amount(&self) -> u64 {
        self.smallest_amount
    }

    /// Returns the share of `capacity_bytes` that a pair of `amount` bytes carries. It rounds
    /// down, so the flows of a row never sum to more than `capacity_bytes`.
    pub fn compute_flow(&self, amount: u64, capacity_bytes: u64) -> u64 {
        if u128::from(capacity_bytes) >= self.total_bytes {
            return amount;
        }
        (u128::from(amount) * u128::from(capacity_bytes) / self.total_bytes) as u64
    }

    /// Looks `peer_index` up in at most [`SEARCH_LANE_COUNT`] rows. The binary searches advance in
    /// lockstep, so that their cache misses overlap.
    pub fn find_amounts<'a>(
        rows: impl Iterator<Item = &'a Self> + Clone,
        peer_index: u32,
    ) -> impl Iterator<Item = Option<u64>> {
        // Each lane is the pairs of a row, and the start and length of the range that is left.
        let mut lanes: [(&[u32], usize, usize); SEARCH_LANE_COUNT] = [(&[0], 0, 1); _];
        for (lane, row) in lanes.iter_mut().zip(rows.clone()) {
            if row.get_pair_count() > 0 {
                *lane = (&row.packed_pairs, 0, row.get_pair_count());
            }
        }
        let max_length = lanes.iter().map(|&(.., length)| length).max().unwrap_or(1);
        for _ in 0..max_length.next_power_of_two().ilog2() {
            for (pairs, start, length) in &mut lanes {
                let middle = *start + *length / 2;
                *start = select_unpredictable(
                    pairs[middle] >> AMOUNT_BITS <= peer_index,
                    middle,
                    *start,
                );
                *length -= *length / 2;
            }
        }
        rows.zip(lanes).map(move |(row, (_, position, _))| {
            let is_found = row.packed_pairs.get(position)? >> AMOUNT_BITS == peer_index;
            is_found.then(|| row.get_amount(position))
        })
    }

    pub fn iter_peer_indexes(&self) -> impl Iterator<Item = u32> {
        self.packed_pairs.iter().map(|pair| pair >> AMOUNT_BITS)
    }

    /// Returns `(peer index, bytes)` pairs.
    pub fn iter_pairs(&self) -> impl Iterator<Item = (u32, u64)> {
        let pairs = self.packed_pairs.iter().enumerate();
        pairs.map(|(position, pair)| (pair >> AMOUNT_BITS, self.get_amount(position)))
    }

    /// Frees memory: rounds the amounts down or, if they are rounded, drops the smallest pairs and
    /// passes their peer indexes to `release_peer`.
    pub fn shrink(&mut self, mut release_peer: impl FnMut(u32)) {
        let mut pairs: Vec<_> = self.iter_pairs().collect();
        if self.is_rounded() {
            // A batch amortizes the rebuild. Its limits, a factor of 1.5 in size and an eighth of
            // the row, keep the result close to dropping the globally smallest pair each time.
            let max_amount = self
                .smallest_amount
                .saturating_add(self.smallest_amount / 2);
            let small_pairs = pairs.iter().filter(|&&(_, amount)| amount <= max_amount);
            let mut batch: Vec<_> = small_pairs
                .map(|&(index, amount)| (amount, index))
                .collect();
            batch.sort_unstable();
            batch.truncate(pairs.len().div_ceil(8));
            batch.iter().for_each(|&(_, index)| release_peer(index));
            pairs.retain(|&(index, amount)| Some(&(amount, index)) > batch.last());
        }
        *self = Self::pack(self.total_bytes, &pairs);
    }

    fn pack(total_bytes: u128, pairs: &[(u32, u64)]) -> Self {
        let pack_pair = |&(index, amount)| index << AMOUNT_BITS | encode_amount(amount);
        let packed_pairs = pairs.iter().map(pack_pair).collect();
        let mut row = Self {
            total_bytes,
            packed_pairs,
            ..Self::default()
        };
        row.update_smallest_amount();
        row
    }

    fn update_smallest_amount(&mut self) {
        self.smallest_amount = self
            .iter_pairs()
            .map(|(_, amount)| amount)
            .min()
            .unwrap_or(0);
    }

    fn get_amount(&self, position: usize) -> u64 {
        match self.exact_amounts.get(position) {
            Some(&amount) => amount,
            None => decode_amount(self.packed_pairs[position] % (1 << AMOUNT_BITS)),
        }
    }
}

/// Rounds `amount` down to a floating-point number with an implicit leading bit.
fn encode_amount(amount: u64) -> u32 {
    let shift = (amount >> MANTISSA_BITS).checked_ilog2().unwrap_or(0);
    (shift << MANTISSA_BITS) + (amount >> shift) as u32
}

fn decode_amount(code: u32) -> u64 {
    let shift = (code >> MANTISSA_BITS).saturating_sub(1);
    u64::from(code - (shift << MANTISSA_BITS)) << shift
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rounding_never_raises_an_amount_and_loses_under_one_part_in_256(
            bits: u64,
            shift in 0..u64::BITS,
        ) {
            for amount in [bits >> shift, u64::MAX >> shift] {
                let code = encode_amount(amount);
                prop_assert!(code < 1 << AMOUNT_BITS);
                prop_assert!(decode_amount(code) <= amount);
                prop_assert!(amount - decode_amount(code) <= amount / 256);
                prop_assert_eq!(encode_amount(decode_amount(code)), code);
            }
        }
    }
}
