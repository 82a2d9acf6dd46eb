//! The proof of work with which a suspect buys a link.
//!
//! A solution is [`SOLUTION_PART_COUNT`] counters whose hashes have enough leading zero bits. At
//! *level* `n` it takes `2^n` batches of hashes on average. A solver keeps its best counters, so no
//! work is lost when the required level rises.

use std::ops::Range;

use bifrost_record::CommunityId;

use crate::message::membership::{SOLUTION_PART_COUNT, Solution};

/// The lowest level that a challenger accepts.
pub(super) const MIN_LEVEL: u32 = 2;
/// The level that every challenger accepts, whatever the demand.
pub(super) const MAX_LEVEL: u32 = 8;

/// The hash function of one challenge.
#[derive(Clone, Copy)]
pub struct Puzzle {
    key: [u8; 32],
    batch_size_bits: u32,
}

impl Puzzle {
    /// The start of a search.
    pub const INITIAL_SOLUTION: Solution = [0, 1, 2, 3];

    /// Returns the puzzle of a [`super::Probe::Challenge`].
    pub fn new(
        community: &CommunityId,
        key_prefix: [u8; 2],
        cookie: [u8; 4],
        batch_size_bits: u8,
    ) -> Self {
        let material = [&community.0[..], &key_prefix, &cookie].concat();
        Self {
            key: blake3::derive_key("bifrost suspect link puzzle", &material),
            batch_size_bits: batch_size_bits.min(32).into(),
        }
    }

    /// Returns the level that `solution` reaches, which is 0 if it repeats a counter.
    pub fn compute_level(&self, solution: &Solution) -> u32 {
        let hashes = solution.map(|counter| self.hash_counter(counter));
        if !hashes.is_sorted_by(|lower, higher| lower < higher) {
            return 0;
        }
        (hashes[SOLUTION_PART_COUNT - 1].leading_zeros() + SOLUTION_PART_COUNT.ilog2())
            .saturating_sub(self.batch_size_bits)
    }

    /// Returns the best counters of `solution` and of the batch with `batch_index`.
    pub fn search_batch(&self, solution: Solution, batch_index: u64) -> Solution {
        let mut best = solution.map(|counter| (self.hash_counter(counter), counter));
        best.sort();
        for counter in self.get_counters(batch_index) {
            let part = (self.hash_counter(counter), counter);
            if part < best[SOLUTION_PART_COUNT - 1] && !best.contains(&part) {
                best[SOLUTION_PART_COUNT - 1] = part;
                best.sort();
            }
        }
        best.map(|(_, counter)| counter)
    }

    fn get_counters(&self, batch_index: u64) -> Range<u64> {
        batch_index << self.batch_size_bits..(batch_index + 1) << self.batch_size_bits
    }

    fn hash_counter(&self, counter: u64) -> u64 {
        let hash = blake3::keyed_hash(&self.key, &counter.to_le_bytes());
        u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_puzzle(cookie: u32) -> Puzzle {
        Puzzle::new(&CommunityId([1; 32]), [2; 2], cookie.to_le_bytes(), 6)
    }

    /// Returns a solution of `level`, and the number of batches that it took.
    fn solve_puzzle(puzzle: &Puzzle, level: u32) -> (Solution, u64) {
        let (mut solution, mut batch_count) = (Puzzle::INITIAL_SOLUTION, 0);
        while puzzle.compute_level(&solution) < level {
            solution = puzzle.search_batch(solution, batch_count);
            batch_count += 1;
        }
        (solution, batch_count)
    }

    #[test]
    fn level_is_the_logarithm_of_the_mean_batch_count() {
        let batch_counts = (0..100).map(|cookie| solve_puzzle(&make_puzzle(cookie), 6).1);
        let mean_count = batch_counts.sum::<u64>() / 100;
        assert!((54..75).contains(&mean_count), "{mean_count} batches");
    }

    #[test]
    fn solution_is_invalid_for_another_cookie_and_with_a_repeated_counter() {
        let (solution, _) = solve_puzzle(&make_puzzle(1), MAX_LEVEL);
        assert!(make_puzzle(2).compute_level(&solution) < MIN_LEVEL);
        assert_eq!(make_puzzle(1).compute_level(&[solution[0]; 4]), 0);
    }
}
