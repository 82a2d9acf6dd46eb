//! The alignment of two token sequences, in bounded time and without a clock.
//!
//! A token is matched only if every best alignment matches it in the same way, so a repeated word
//! is never matched by guess. Long sequences are compared in chunks first, and only the changed
//! chunks token by token. What exceeds the budget stays unmatched, which can cause a conflict but no
//! wrong merge.

use std::collections::BTreeMap;
use std::ops::Range;

/// Limit on the chunks, and on the tokens, that one comparison aligns in quadratic time.
pub(super) const MAX_COMPARED_COUNT: usize = 2560;
/// The part of each replacement that does not count, so that scattered small changes always fit.
const UNCHARGED_COUNT: usize = 256;
/// The equal items around a change that are searched for other alignments.
const CONTEXT_COUNT: usize = 32;

/// A range of the first sequence, and the range of the second that replaces it.
pub(super) type Replacement = (Range<usize>, Range<usize>);
/// An index of the first sequence, and the corresponding index of the second.
pub(super) type Match = (usize, usize);

/// Lists the matches of equal tokens in order, and subtracts the cost from `budget`.
pub(super) fn match_tokens(before: &[&str], after: &[&str], budget: &mut usize) -> Vec<Match> {
    if let Ok(matches) = match_equal_items(before, after, budget) {
        return matches;
    }
    let ((before_chunks, before_offsets), (after_chunks, after_offsets)) =
        (split_chunks(before), split_chunks(after));
    let mut chunk_budget = MAX_COMPARED_COUNT;
    let (Ok(chunk_matches) | Err(chunk_matches)) =
        match_equal_items(&before_chunks, &after_chunks, &mut chunk_budget);
    let all_chunks = (0..before_chunks.len(), 0..after_chunks.len());
    let mut matches = Vec::new();
    for ((removed, added), _) in split_at_matches(all_chunks, &chunk_matches) {
        let (left, right) = (before_offsets[removed.start], after_offsets[added.start]);
        let (Ok(part) | Err(part)) = match_equal_items(
            &before[left..before_offsets[removed.end]],
            &after[right..after_offsets[added.end]],
            budget,
        );
        matches.extend(part.iter().map(|pair| (left + pair.0, right + pair.1)));
    }
    matches
}

/// Splits a replacement into `matches`, which are relative to its start, and the possibly empty
/// ranges around them. The flag is true for a match.
pub(super) fn split_at_matches(
    (removed, added): Replacement,
    matches: &[Match],
) -> Vec<(Replacement, bool)> {
    let (mut parts, mut start) = (Vec::new(), (removed.start, added.start));
    for (left, right) in matches {
        let (left, right) = (removed.start + left, added.start + right);
        parts.push(((start.0..left, start.1..right), false));
        parts.push(((left..left + 1, right..right + 1), true));
        start = (left + 1, right + 1);
    }
    parts.push(((start.0..removed.end, start.1..added.end), false));
    parts
}

/// Lists the matches of equal items. If `budget` does not cover that, the error has only those of
/// the common prefix and suffix.
pub(super) fn match_equal_items<T: Ord>(
    before: &[T],
    after: &[T],
    budget: &mut usize,
) -> Result<Vec<Match>, Vec<Match>> {
    if before == after {
        return Ok((0..before.len()).zip(0..).collect());
    }
    let is_equal = |(left, right): &(&T, &T)| left == right;
    let prefix_length = before.iter().zip(after).take_while(is_equal).count();
    let suffix_length = (before[prefix_length..].iter().rev())
        .zip(after[prefix_length..].iter().rev())
        .take_while(is_equal)
        .count();
    let cost = (before.len() + after.len() - 2 * (prefix_length + suffix_length))
        .saturating_sub(UNCHARGED_COUNT);
    let is_within_budget = cost <= *budget;
    let context_count = if is_within_budget { CONTEXT_COUNT } else { 0 };
    let start = prefix_length.saturating_sub(context_count);
    let [before_end, after_end] =
        [before, after].map(|items| items.len() - suffix_length.saturating_sub(context_count));
    let mut matches = Vec::from_iter((0..start).zip(0..));
    if is_within_budget {
        *budget -= cost;
        let inner = match_shared_items(&before[start..before_end], &after[start..after_end]);
        matches.extend(inner.iter().map(|pair| (start + pair.0, start + pair.1)));
    }
    matches.extend((before_end..before.len()).zip(after_end..));
    match is_within_budget {
        true => Ok(matches),
        false => Err(matches),
    }
}

/// Aligns only the items that both sequences have, since no other one affects an alignment.
fn match_shared_items<T: Ord>(before: &[T], after: &[T]) -> Vec<Match> {
    let numbers = BTreeMap::from_iter(before.iter().zip(0..));
    let mut is_shared = vec![false; before.len()];
    let new = Vec::from_iter(after.iter().enumerate().filter_map(|(index, item)| {
        let number: usize = *numbers.get(item)?;
        is_shared[number] = true;
        Some((index, number))
    }));
    let mut old = Vec::from_iter(before.iter().map(|item| numbers[item]).enumerate());
    old.retain(|(_, number)| is_shared[*number]);
    let is_equal = |left: usize, right: usize| old[left].1 == new[right].1;
    let matches = match old.len() == new.len() && (0..old.len()).all(|index| is_equal(index, index))
    {
        true => (0..old.len()).zip(0..).collect(),
        false => find_certain_matches(old.len(), new.len(), |left, right| {
            is_equal(left, right).into()
        }),
    };
    Vec::from_iter(matches.iter().map(|pair| (old[pair.0].0, new[pair.1].0)))
}

/// Lists the matches that all alignments with the greatest total weight share. A pair with the
/// weight 0 cannot match.
pub(super) fn find_certain_matches(
    row_count: usize,
    column_count: usize,
    get_weight: impl Fn(usize, usize) -> u16,
) -> Vec<Match> {
    let width = column_count + 1;
    let mut suffix_weights = vec![0u16; (row_count + 1) * width];
    for row in (0..row_count).rev() {
        for column in (0..column_count).rev() {
            let index = row * width + column;
            suffix_weights[index] = (suffix_weights[index + width + 1])
                .saturating_add(get_weight(row, column))
                .max(suffix_weights[index + 1])
                .max(suffix_weights[index + width]);
        }
    }
    let (mut matches, mut prefix_weights) = (Vec::new(), vec![0u16; width]);
    for (row, next_weights) in suffix_weights.chunks(width).skip(1).enumerate() {
        let is_best = |weight: u16, column: usize| {
            weight.saturating_add(next_weights[column]) == suffix_weights[0]
        };
        let can_skip_row = (0..width).any(|column| is_best(prefix_weights[column], column));
        let (mut best_columns, mut diagonal_weight) = (Vec::new(), 0u16);
        for column in 0..column_count {
            let weight = diagonal_weight.saturating_add(get_weight(row, column));
            if weight > diagonal_weight && is_best(weight, column + 1) {
                best_columns.push(column);
            }
            diagonal_weight = prefix_weights[column + 1];
            prefix_weights[column + 1] = weight.max(diagonal_weight).max(prefix_weights[column]);
        }
        if let ([column], false) = (&best_columns[..], can_skip_row) {
            matches.push((row, *column));
        }
    }
    matches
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
