//! Finds text that one diff moves, and that another changes at its old position.
//!
//! A diff shows a move, and also the joining or splitting of sentences, as a deletion and an
//! insertion. That deletion is not the same change as a plain deletion of the same words.

use std::collections::BTreeMap;
use std::ops::Range;

use unicode_segmentation::UnicodeSegmentation;

use super::text_diff::{TextDiff, is_sentence_end, is_term};

/// Limit on the possible destinations of one text.
const MAX_DESTINATION_COUNT: usize = 4;

/// The words with a letter or a digit, in lower case, each with its count.
type TermCounts = BTreeMap<String, usize>;

/// Two regions of the text that both diffs have as `before`.
pub(super) struct ContestedMove {
    pub source: Range<usize>,
    pub destination: Range<usize>,
}

fn count_terms(tokens: &[&str]) -> TermCounts {
    let mut counts = TermCounts::new();
    for token in tokens.iter().filter(|token| is_term(token)) {
        *counts.entry(token.to_lowercase()).or_default() += 1;
    }
    counts
}

/// Passes the two counts of each term of `first` to `combine`, and keeps the positive results.
fn combine_counts(
    first: &TermCounts,
    second: &TermCounts,
    combine: fn(usize, usize) -> usize,
) -> TermCounts {
    let counts = first.iter().filter_map(|(term, count)| {
        let count = combine(*count, second.get(term).copied().unwrap_or(0));
        (count > 0).then(|| (term.clone(), count))
    });
    counts.collect()
}

/// Short words occur in any sentence, so the weight of a term is the square of its length.
fn compute_weight(counts: &TermCounts) -> usize {
    counts
        .iter()
        .map(|(term, count)| count * term.len().pow(2))
        .sum()
}

/// Returns whether `text` has a term less often than all `sources`, or more often.
pub(super) fn has_half_move(text: &str, sources: [&[&str]; 3]) -> bool {
    let counts = count_terms(&Vec::from_iter(text.split_word_bounds()));
    let sources = sources.map(count_terms);
    (counts.keys().chain(sources[0].keys())).any(|term| {
        let orders = sources
            .each_ref()
            .map(|source| counts.get(term).cmp(&source.get(term)));
        orders[0].is_ne() && orders == [orders[0]; 3]
    })
}

/// Lists the moves between `regions`. A move can change the letter case, the punctuation and up to
/// half of the text, by weight and by terms.
pub(super) fn list_contested_moves(
    diffs: [&TextDiff; 2],
    regions: &[Range<usize>],
) -> Vec<ContestedMove> {
    let [first, second] = diffs;
    let mut moves = list_moves(first, second, regions);
    moves.extend(list_moves(second, first, regions));
    moves
}

fn list_moves(moving: &TextDiff, other: &TextDiff, regions: &[Range<usize>]) -> Vec<ContestedMove> {
    let tokens = &moving.before;
    let subtract = |first: &TermCounts, second: &TermCounts| {
        combine_counts(first, second, usize::saturating_sub)
    };
    let (mut removals, mut additions) = (Vec::new(), Vec::new());
    for region in regions {
        let base = count_terms(&tokens[region.clone()]);
        let [moved, others] = [moving, other].map(|diff| count_terms(&diff.apply_region(region)));
        let added = subtract(&subtract(&moved, &base), &subtract(&others, &base));
        additions.extend((!added.is_empty()).then_some((region, added)));
        if other.find_hunks(region).is_empty() {
            continue;
        }
        let removed = subtract(&base, &moved);
        let mut start = region.start;
        for part in tokens[region.clone()].split_inclusive(|token| is_sentence_end(token)) {
            let indexes = (start..start + part.len()).filter(|index| {
                (moving.find_hunks(&(*index..*index)).iter())
                    .any(|hunk| hunk.before.contains(index))
            });
            let changed_tokens = Vec::from_iter(indexes.map(|index| tokens[index]));
            start += part.len();
            let terms = combine_counts(&count_terms(&changed_tokens), &removed, usize::min);
            let ends_sentence = part.last().is_some_and(|token| is_sentence_end(token));
            let is_phrase = terms.len() > 1 || ends_sentence && terms == count_terms(part);
            removals.extend((!terms.is_empty()).then_some((region, terms, is_phrase)));
        }
    }
    let mut moves = Vec::new();
    for (source, removed, is_phrase) in removals {
        let min_weight = compute_weight(&removed).div_ceil(2);
        let matches = additions.iter().filter(|(destination, added)| {
            let span = source.start.min(destination.start)..source.end.max(destination.end);
            let shared = combine_counts(&removed, added, usize::min);
            // One word in another sentence is a coincidence.
            compute_weight(&shared) >= min_weight
                && 2 * shared.len() >= removed.len()
                && (is_phrase || !tokens[span].iter().any(|token| is_sentence_end(token)))
        });

        moves.extend(
            matches
                .take(MAX_DESTINATION_COUNT)
                .map(|(destination, _)| ContestedMove {
                    source: source.clone(),
                    destination: Range::clone(destination),
                }),
        );
    }
    moves
}
