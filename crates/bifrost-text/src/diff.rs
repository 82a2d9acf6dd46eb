//! Finds the splices that turn a base into a text, with bounded work for any input.

use std::collections::HashMap;
use std::ops::Range;

/// A shorter common run costs less as inserted text than as the gap between two splices.
const MIN_RUN_BYTES: usize = 20;
/// The base is indexed in blocks of this size. Every run of `MIN_RUN_BYTES` contains one.
const BLOCK_BYTES: usize = 10;
/// Limit on the splices of a delta.
pub(crate) const MAX_SPLICE_COUNT: usize = 64;

/// Bytes that a text and its base have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommonRun {
    pub text_offset: usize,
    pub base_offset: usize,
    pub length: usize,
}

/// Replaces the range `removed` of the base by the range `inserted` of the text.
pub(crate) struct Splice {
    pub removed: Range<usize>,
    pub inserted: Range<usize>,
}

/// Returns at most `MAX_SPLICE_COUNT` splices, in order.
pub(crate) fn find_splices(base: &[u8], text: &[u8]) -> Vec<Splice> {
    let mut runs = find_common_runs(base, text);
    let (suffix, prefix) = (runs.remove(runs.len() - 1), runs.remove(0));
    let mut splices = vec![Splice {
        removed: prefix.length..suffix.base_offset,
        inserted: prefix.length..suffix.text_offset,
    }];
    runs.sort_by_key(|run| std::cmp::Reverse(run.length));
    runs.truncate(MAX_SPLICE_COUNT - 1);
    for CommonRun {
        text_offset,
        base_offset,
        length,
    } in runs
    {
        // Runs are disjoint in the text, but may overlap or be out of order in the base.
        let index = splices.partition_point(|splice| splice.inserted.end <= text_offset);
        let splice = &mut splices[index];
        let start = base_offset.max(splice.removed.start);
        let end = (base_offset + length).min(splice.removed.end);
        if start + MIN_RUN_BYTES <= end {
            let next = Splice {
                removed: end..splice.removed.end,
                inserted: text_offset + end - base_offset..splice.inserted.end,
            };
            splice.removed.end = start;
            splice.inserted.end = text_offset + start - base_offset;
            splices.insert(index + 1, next);
        }
    }
    splices.retain(|splice| !splice.removed.is_empty() || !splice.inserted.is_empty());
    splices
}

/// Lists what `text` has in common with `base`, without overlaps and in the order of `text`.
/// The first run is the common prefix and the last the common suffix; those two may be empty.
pub fn find_common_runs(base: &[u8], text: &[u8]) -> Vec<CommonRun> {
    let prefix_bytes = count_prefix_bytes(base, text);
    let suffix_bytes = count_suffix_bytes(&base[prefix_bytes..], &text[prefix_bytes..]);
    let [base, text] = [base, text].map(|bytes| &bytes[prefix_bytes..bytes.len() - suffix_bytes]);
    let make_run = |text_offset, base_offset, length| CommonRun {
        text_offset: prefix_bytes + text_offset,
        base_offset: prefix_bytes + base_offset,
        length,
    };
    let blocks: HashMap<_, _> = base
        .chunks_exact(BLOCK_BYTES)
        .zip((0..).step_by(BLOCK_BYTES))
        .collect();
    let mut runs = vec![CommonRun {
        text_offset: 0,
        base_offset: 0,
        length: prefix_bytes,
    }];
    let (mut position, mut previous_end) = (0, 0);
    while let Some(block) = text.get(position..position + BLOCK_BYTES) {
        if let Some(&offset) = blocks.get(block) {
            let before = count_suffix_bytes(&base[..offset], &text[previous_end..position]);
            let after = count_prefix_bytes(&base[offset..], &text[position..]);
            if before + after >= MIN_RUN_BYTES {
                runs.push(make_run(position - before, offset - before, before + after));
                position += after;
                previous_end = position;
                continue;
            }
        }
        position += 1;
    }
    runs.push(make_run(text.len(), base.len(), suffix_bytes));
    runs
}

fn count_prefix_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter()
        .zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}

fn count_suffix_bytes(left: &[u8], right: &[u8]) -> usize {
    let pairs = left.iter().rev().zip(right.iter().rev());
    pairs.take_while(|(left, right)| left == right).count()
}
