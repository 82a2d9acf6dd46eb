//! Three-way operations on one text, passage by passage.
//!
//! Tokens are Unicode words, spaces and punctuation. In scripts without spaces they are single
//! graphemes, and changes of adjacent tokens overlap, so two changes never combine into a new word.

use std::collections::BTreeMap;
use std::ops::Range;

use super::moves::{has_half_move, list_contested_moves};
use super::text_diff::{Hunk, TextDiff, find_touching_items, list_words};

/// The result of [`merge_text`].
pub(super) struct TextMerge {
    /// Has the whole passage of `own` wherever the changes overlap.
    pub text: String,
    pub has_conflict: bool,
}

/// Applies the change from `base` to `own` on top of `other`.
pub(super) fn merge_text(base: &str, own: &str, other: &str) -> TextMerge {
    if own == base || other == base || own == other {
        return TextMerge {
            text: if own == base { other } else { own }.to_owned(),
            has_conflict: false,
        };
    }
    let (own_diff, other_diff) = (TextDiff::new(base, own), TextDiff::new(base, other));
    let regions = join_ranges(
        (list_regions(&own_diff, &other_diff).into_iter())
            .chain(list_shared_sentences(&own_diff, &other_diff)),
    );
    let moves = list_contested_moves([&own_diff, &other_diff], &regions);
    let mut has_conflict = false;
    let text = replace_regions(&own_diff.before, &regions, |region| {
        let is_subset = |diff: &TextDiff, superset: &TextDiff| {
            moves.iter().all(|other| other.destination != *region)
                && (diff.find_hunks(region).iter()).all(|hunk| superset.has_equal_hunk(diff, hunk))
        };
        let [own, other] = [&own_diff, &other_diff].map(|diff| diff.apply_region(region).concat());
        if is_subset(&own_diff, &other_diff) {
            return other;
        }
        has_conflict |= own != other && !is_subset(&other_diff, &own_diff);
        own
    });
    TextMerge { text, has_conflict }
}

/// Returns `own` without those of its changes at which `successor` has the words of `base` again.
pub(super) fn remove_undone_text(base: &str, own: &str, successor: &str) -> String {
    if own == base || own == successor {
        return own.to_owned();
    }
    let (undo, later) = (TextDiff::new(own, base), TextDiff::new(own, successor));
    let regions = list_regions(&undo, &later);
    let moves = list_contested_moves([&undo, &later], &regions);
    let text = replace_regions(&undo.before, &regions, |region| {
        if moves.iter().any(|other| other.source == *region) {
            return undo.before[region.clone()].concat();
        }
        let base_tokens = undo.apply_region(region);
        if base_tokens == later.apply_region(region) {
            return base_tokens.concat();
        }
        let (mut undone, others): (Vec<_>, Vec<_>) =
            (undo.find_hunks(region).iter()).partition(|hunk| later.has_equal_hunk(&undo, hunk));
        // A successor that rewrites the passage can repeat a word of `base` by chance.
        let kept_count = (others.iter())
            .filter(|hunk| later.find_hunks(&hunk.before).is_empty())
            .count();
        let new_hunks =
            (later.find_hunks(region).iter()).filter(|hunk| !undo.has_equal_hunk(&later, hunk));
        if new_hunks
            .map(|hunk| later.count_changed_words(hunk))
            .sum::<usize>()
            > (kept_count / 2).max(1)
        {
            undone.clear();
        }
        undo.apply_hunks(region, undone).concat()
    });
    match has_half_move(&text, [&undo.after, &undo.before, &later.after]) {
        true => own.to_owned(),
        false => text,
    }
}

/// Returns whether `current` has all words that `own` added to `base`, and none that it removed.
pub(super) fn is_text_included(base: &str, own: &str, current: &str) -> bool {
    let merge = merge_text(base, own, current);
    if !merge.has_conflict {
        return merge.text == current;
    }
    let (undo, later) = (TextDiff::new(own, base), TextDiff::new(own, current));
    (list_regions(&undo, &later).iter()).all(|region| is_region_included(&undo, &later, region))
}

/// Returns whether the diff `later` keeps each change in `region` that the diff `undo` reverses.
fn is_region_included(undo: &TextDiff, later: &TextDiff, region: &Range<usize>) -> bool {
    let (base, current) = (undo.apply_region(region), later.apply_region(region));
    let [base_words, own_words, current_words] =
        [&base, &undo.before[region.clone()], &current].map(list_words);
    let changes = undo.find_hunks(region);
    let is_intact = !changes.iter().any(|change| is_replaced(change, later));
    if base_words == own_words {
        // Only spaces changed.
        return (changes.iter()).all(|change| later.find_hunks(&change.before).is_empty());
    }
    let mut counts = BTreeMap::<&str, [usize; 3]>::new();
    for (index, words) in [&base_words, &own_words, &current_words]
        .into_iter()
        .enumerate()
    {
        for word in words {
            counts.entry(word).or_default()[index] += 1;
        }
    }
    let mut remaining_words = current_words.iter();
    base_words != current_words
        && counts.values().all(|[base, own, current]| {
            (own >= base || current <= own) && (own <= base || current >= own || is_intact)
        })
        && (changes.iter())
            .flat_map(|change| list_words(&undo.before[change.before.clone()]))
            .all(|word| remaining_words.any(|other| *other == word))
}

/// Returns whether `later` removes a word of `change.before`.
fn is_replaced(change: &Hunk, later: &TextDiff) -> bool {
    later.find_hunks(&change.before).iter().any(|hunk| {
        let overlap =
            hunk.before.start.max(change.before.start)..hunk.before.end.min(change.before.end);
        !list_words(&later.before[overlap]).is_empty()
    })
}

/// Lists a range around each sentence that both diffs add between the same unchanged sentences.
/// They may align it differently, and a merge must not apply it twice.
fn list_shared_sentences(first: &TextDiff, second: &TextDiff) -> Vec<Range<usize>> {
    let mut ranges = Vec::new();
    for (section, sentences) in &first.sections {
        for (_, others) in find_touching_items(&second.sections, section, |(range, _)| range) {
            ranges.extend(sentences.iter().filter_map(|(words, range)| {
                let other = others.get(words)?;
                Some(range.start.min(other.start)..range.end.max(other.end))
            }));
        }
    }
    ranges
}

/// Lists the ranges of the text that two diffs share as `before` in which either has a passage.
fn list_regions(first: &TextDiff, second: &TextDiff) -> Vec<Range<usize>> {
    join_ranges(first.passages.iter().chain(&second.passages).cloned())
}

/// Sorts `ranges`, and joins those that overlap or are adjacent.
fn join_ranges(ranges: impl Iterator<Item = Range<usize>>) -> Vec<Range<usize>> {
    let mut regions = Vec::from_iter(ranges);
    regions.sort_by_key(|region| region.start);
    regions.dedup_by(|next, region| {
        let is_adjacent = next.start <= region.end;
        if is_adjacent {
            region.end = region.end.max(next.end);
        }
        is_adjacent
    });
    regions
}

fn replace_regions(
    tokens: &[&str],
    regions: &[Range<usize>],
    mut render_region: impl FnMut(&Range<usize>) -> String,
) -> String {
    let (mut text, mut index) = (String::new(), 0);
    for region in regions {
        text += &tokens[index..region.start].concat();
        text += &render_region(region);
        index = region.end;
    }
    text + &tokens[index..].concat()
}
