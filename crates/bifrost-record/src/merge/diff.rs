//! The difference between two token sequences, in bounded time and without a clock.
//!
//! Long sequences are compared in chunks first, and only the changed chunks token by token. What
//! exceeds the budget counts as replaced whole, which can cause a conflict but no wrong merge.

use std::hash::Hash;
use std::ops::Range;

use imara_diff::{Algorithm, Diff, InternedInput};

/// Limit on the chunks, and on the tokens, that one comparison passes to Myers's algorithm.
const MAX_COMPARED_COUNT: usize = 4096;
/// The part of each replacement that does not count, so that scattered small changes always fit.
const UNCHARGED_COUNT: usize = 256;

/// A range of the first sequence, and the range of the second that replaces it.
type Replacement = (Range<usize>, Range<usize>);

/// Lists the replacements that turn `before` into `after`, in order.
pub(super) fn list_replacements(before: &[&str], after: &[&str]) -> Vec<Replacement> {
    let mut budget = MAX_COMPARED_COUNT;
    if let Ok(replacements) = refine_replacement(
        before,
        after,
        (0..before.len(), 0..after.len()),
        &mut budget,
    ) {
        return replacements;
    }
    let ((before_chunks, before_offsets), (after_chunks, after_offsets)) =
        (split_chunks(before), split_chunks(after));
    let all_chunks = (0..before_chunks.len(), 0..after_chunks.len());
    let mut chunk_budget = MAX_COMPARED_COUNT;
    let refine_chunks = |(removed, added): Replacement| {
        let tokens = (
            before_offsets[removed.start]..before_offsets[removed.end],
            after_offsets[added.start]..after_offsets[added.end],
        );
        refine_replacement(before, after, tokens, &mut budget).unwrap_or_else(|whole| vec![whole])
    };
    refine_replacement(&before_chunks, &after_chunks, all_chunks, &mut chunk_budget)
        .unwrap_or_else(|whole| vec![whole])
        .into_iter()
        .flat_map(refine_chunks)
        .collect()
}

/// Splits a replacement into smaller ones. If `budget` does not cover that, the error is the
/// replacement without its common prefix and suffix.
fn refine_replacement<T: Copy + Default + Hash + Eq>(
    before: &[T],
    after: &[T],
    (mut removed, mut added): Replacement,
    budget: &mut usize,
) -> Result<Vec<Replacement>, Replacement> {
    let is_equal = |(left, right): &(usize, usize)| before[*left] == after[*right];
    let prefix_length = removed
        .clone()
        .zip(added.clone())
        .take_while(is_equal)
        .count();
    (removed.start, added.start) = (removed.start + prefix_length, added.start + prefix_length);
    let suffix_length = (removed.clone().rev().zip(added.clone().rev()))
        .take_while(is_equal)
        .count();
    (removed.end, added.end) = (removed.end - suffix_length, added.end - suffix_length);
    let cost = (removed.len() + added.len()).saturating_sub(UNCHARGED_COUNT);
    if cost > *budget {
        return Err((removed, added));
    }
    *budget -= cost;
    let mut input = InternedInput::default();
    input.update_before(before[removed.clone()].iter().copied());
    input.update_after(after[added.clone()].iter().copied());
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_no_heuristic(&input);
    let shift_range =
        |range: Range<u32>, offset| offset + range.start as usize..offset + range.end as usize;
    let replacements = (diff.hunks()).map(|hunk| {
        (
            shift_range(hunk.before, removed.start),
            shift_range(hunk.after, added.start),
        )
    });
    Ok(replacements.collect())
}

/// Returns chunks of about 16 tokens, and the offsets of their boundaries. A boundary depends only
/// on the 4 tokens before it, so equal passages give equal chunks in any language.
fn split_chunks<'a>(tokens: &'a [&'a str]) -> (Vec<&'a [&'a str]>, Vec<usize>) {
    let (mut offsets, mut rolling_hash) = (vec![0], 0u16);
    for (end, token) in (1..).zip(tokens) {
        let [first_byte, second_byte, ..] = *blake3::hash(token.as_bytes()).as_bytes();
        rolling_hash = (rolling_hash << 4) ^ u16::from_be_bytes([first_byte, second_byte]);
        if rolling_hash >> 12 == 0 || end == tokens.len() {
            offsets.push(end);
        }
    }
    let chunks = offsets.windows(2).map(|pair| &tokens[pair[0]..pair[1]]);
    (chunks.collect(), offsets)
}
