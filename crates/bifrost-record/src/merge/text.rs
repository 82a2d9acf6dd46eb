//! Three-way operations on one text, word by word.
//!
//! Tokens are Unicode words, spaces and punctuation. In scripts without spaces they are single
//! graphemes, and changes of adjacent tokens overlap, so two changes never combine into a new word.

use std::collections::BTreeSet;
use std::ops::Range;

use unicode_segmentation::UnicodeSegmentation;

use super::diff::list_replacements;

/// The result of [`merge_text`].
pub(super) struct TextMerge {
    /// Has the words of `own` wherever the changes overlap.
    pub text: String,
    pub has_conflict: bool,
}

/// The difference between two texts.
struct TextDiff<'a> {
    before: Vec<&'a str>,
    after: Vec<&'a str>,
    hunks: Vec<Hunk>,
}

/// Replaces the tokens `before` by the tokens `after`.
struct Hunk {
    before: Range<usize>,
    after: Range<usize>,
    /// `before`, extended by each position at which the hunk has the same effect. Two diffs may
    /// align one insertion differently, and a merge must not apply it twice.
    extent: Range<usize>,
}

/// Applies the change from `base` to `own` on top of `other`.
pub(super) fn merge_text(base: &str, own: &str, other: &str) -> TextMerge {
    let mut merge = TextMerge {
        text: String::new(),
        has_conflict: false,
    };
    if own == base || other == base || own == other {
        merge.append_region(base, own, other);
        return merge;
    }
    let (own_diff, other_diff) = (TextDiff::new(base, own), TextDiff::new(base, other));
    let hunks = own_diff.hunks.iter().chain(&other_diff.hunks);
    let mut regions: Vec<_> = hunks.map(|hunk| hunk.extent.clone()).collect();
    regions.sort_by_key(|region| region.start);
    regions.dedup_by(|next, region| {
        let is_adjacent = next.start <= region.end;
        if is_adjacent {
            region.end = region.end.max(next.end);
        }
        is_adjacent
    });
    let (tokens, mut index) = (&own_diff.before, 0);
    for region in regions {
        let apply = |diff: &TextDiff| diff.apply_hunks(&region, diff.find_hunks(&region));
        merge.text += &tokens[index..region.start].concat();
        let base_text = tokens[region.clone()].concat();
        merge.append_region(&base_text, &apply(&own_diff), &apply(&other_diff));
        index = region.end;
    }
    merge.text += &tokens[index..].concat();
    merge
}

/// Returns `own` without those of its changes at which `successor` has the words of `base` again.
pub(super) fn remove_undone_text(base: &str, own: &str, successor: &str) -> String {
    if own == base || own == successor {
        return own.to_owned();
    }
    let (own_diff, successor_diff) = (TextDiff::new(base, own), TextDiff::new(base, successor));
    let is_kept = |hunk: &&Hunk| !successor_diff.find_hunks(&hunk.extent).is_empty();
    let kept_hunks = own_diff.hunks.iter().filter(is_kept);
    own_diff.apply_hunks(&(0..own_diff.before.len()), kept_hunks)
}

/// Returns whether `current` has all words that `own` added to `base`, and none that it removed.
pub(super) fn is_text_included(base: &str, own: &str, current: &str) -> bool {
    let merge = merge_text(base, own, current);
    if !merge.has_conflict {
        return merge.text == current;
    }
    let (undo, later) = (TextDiff::new(own, base), TextDiff::new(own, current));
    undo.hunks.iter().all(|change| {
        let removed_words = collect_words(&undo.after[change.after.clone()]);
        later.find_hunks(&change.extent).iter().all(|hunk| {
            let overlap =
                hunk.before.start.max(change.before.start)..hunk.before.end.min(change.before.end);
            let added_words = collect_words(&later.after[hunk.after.clone()]);
            overlap.is_empty() && added_words.is_disjoint(&removed_words)
        })
    })
}

/// Returns `tokens` without whitespace, unless there is nothing else.
fn collect_words<'a>(tokens: &[&'a str]) -> BTreeSet<&'a str> {
    let is_word = |token: &&str| !token.trim().is_empty();
    let has_word = tokens.iter().any(is_word);
    let tokens = tokens.iter().copied();
    tokens.filter(|token| is_word(token) || !has_word).collect()
}

impl TextMerge {
    fn append_region(&mut self, base: &str, own: &str, other: &str) {
        self.text += if own == base { other } else { own };
        self.has_conflict |= own != base && other != base && own != other;
    }
}

impl<'a> TextDiff<'a> {
    fn new(before: &'a str, after: &'a str) -> Self {
        let before: Vec<_> = before.split_word_bounds().collect();
        let after: Vec<_> = after.split_word_bounds().collect();
        let mut ranges = list_replacements(&before, &after).into_iter().peekable();
        let mut hunks = Vec::<Hunk>::new();
        while let Some((removed, added)) = ranges.next() {
            let sliding_tokens = match (removed.is_empty(), added.is_empty()) {
                (true, _) => &after[added.clone()],
                (_, true) => &before[removed.clone()],
                _ => &[],
            };
            let previous_end = hunks.last().map_or(0, |hunk| hunk.before.end);
            let next_start = ranges.peek().map_or(before.len(), |(next, _)| next.start);
            let is_equal = |(left, right): &(&&str, &&str)| left == right;
            let preceding_pairs = (before[previous_end..removed.start].iter().rev())
                .zip(sliding_tokens.iter().rev().cycle());
            let following_pairs =
                (before[removed.end..next_start].iter()).zip(sliding_tokens.iter().cycle());
            hunks.push(Hunk {
                extent: removed.start - preceding_pairs.take_while(is_equal).count()
                    ..removed.end + following_pairs.take_while(is_equal).count(),
                before: removed,
                after: added,
            });
        }
        Self {
            before,
            after,
            hunks,
        }
    }

    /// Returns the hunks whose extent overlaps `range`, or is adjacent to it.
    fn find_hunks(&self, range: &Range<usize>) -> &[Hunk] {
        let start = (self.hunks).partition_point(|hunk| hunk.extent.end < range.start);
        let count = self.hunks[start..].partition_point(|hunk| hunk.extent.start <= range.end);
        &self.hunks[start..][..count]
    }

    /// Returns the text of the tokens `range` after `hunks`, which must lie within it.
    fn apply_hunks(
        &self,
        range: &Range<usize>,
        hunks: impl IntoIterator<Item = &'a Hunk>,
    ) -> String {
        let (mut text, mut index) = (String::new(), range.start);
        for hunk in hunks {
            text += &self.before[index..hunk.before.start].concat();
            text += &self.after[hunk.after.clone()].concat();
            index = hunk.before.end;
        }
        text + &self.before[index..range.end].concat()
    }
}
