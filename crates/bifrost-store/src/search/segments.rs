//! Searches the segments of the disk index in parallel.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tantivy::{DocId, Searcher, SegmentReader};

use crate::staged_reader::run_on_threads;

/// The indexed documents whose search repays starting a thread. Debug builds use threads for any
/// index, so that tests cover them.
const MIN_DOCUMENTS_PER_THREAD: u64 = if cfg!(debug_assertions) { 1 } else { 250_000 };

/// Concatenates the results of `search` for each segment's ranges of up to `range_length` documents,
/// in order. Once `is_finished` holds, no further range is started.
pub(super) fn search_segments<T: Send + Sync>(
    searcher: &Searcher,
    range_length: DocId,
    is_finished: impl Fn() -> bool + Sync,
    search: impl Fn(u32, &SegmentReader, Range<DocId>) -> tantivy::Result<Vec<T>> + Sync,
) -> tantivy::Result<Vec<T>> {
    let mut ranges = Vec::new();
    for (segment_index, segment) in (0..).zip(searcher.segment_readers()) {
        for start in (0..segment.max_doc()).step_by(range_length as usize) {
            let end = start.saturating_add(range_length).min(segment.max_doc());
            ranges.push((segment_index, segment, start..end));
        }
    }
    let results = Vec::from_iter(ranges.iter().map(|_| OnceLock::new()));
    let next_index = AtomicUsize::new(0);
    let thread_count = (searcher.num_docs() / MIN_DOCUMENTS_PER_THREAD) as usize;
    run_on_threads(thread_count.min(ranges.len()), &|| {
        while !is_finished() {
            let index = next_index.fetch_add(1, Ordering::SeqCst);
            let Some((segment_index, segment, range)) = ranges.get(index) else {
                return;
            };
            results[index].get_or_init(|| search(*segment_index, segment, range.clone()));
        }
    });
    let mut items = Vec::new();
    for result in results.into_iter().filter_map(OnceLock::into_inner) {
        items.extend(result?);
    }
    Ok(items)
}
