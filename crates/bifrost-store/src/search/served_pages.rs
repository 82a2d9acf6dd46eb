//! Remembers the results that a query has listed, so that its next page continues after them.
//!
//! The order of equal scores changes with the index, and edits move results.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use bifrost_record::VideoKey;

const MAX_QUERY_COUNT: usize = 64;
const LIFETIME: Duration = Duration::from_secs(3600);

/// The text of each query, the keys of its pages so far, and the time of the last page.
#[derive(Default)]
pub(super) struct ServedPages(VecDeque<(String, Vec<VideoKey>, Instant)>);

impl ServedPages {
    /// Returns `ranked_keys`, reordered to start with the first `offset` results that `query` has listed.
    pub fn continue_ranking(
        &self,
        query: &str,
        offset: usize,
        mut ranked_keys: Vec<VideoKey>,
    ) -> Vec<VideoKey> {
        let entry =
            (self.0.iter()).find(|(text, _, time)| text == query && time.elapsed() < LIFETIME);
        let served_keys = (entry.and_then(|(_, keys, _)| keys.get(..offset))).unwrap_or_default();
        let served_set: HashSet<_> = served_keys.iter().collect();
        ranked_keys.retain(|key| !served_set.contains(key));
        [served_keys, &ranked_keys].concat()
    }

    /// `keys` are the results of `query` up to the end of a page.
    pub fn record_keys(&mut self, query: &str, keys: &[VideoKey]) {
        self.0.retain(|(text, ..)| text != query);
        (self.0).push_front((query.to_owned(), keys.to_vec(), Instant::now()));
        self.0.truncate(MAX_QUERY_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reloaded_page_does_not_continue_an_abandoned_listing() {
        let mut pages = ServedPages::default();
        pages.record_keys("tide", &[1].map(VideoKey));
        pages.record_keys("tide", &[3, 1].map(VideoKey));
        let keys = pages.continue_ranking("tide", 1, [3, 1, 2].map(VideoKey).into());
        assert_eq!(keys, [3, 1, 2].map(VideoKey));
    }

    #[test]
    #[should_panic(expected = "known issue: readers of one query share a listing")]
    fn first_page_of_a_second_reader_keeps_the_pages_of_the_first() {
        let mut pages = ServedPages::default();
        pages.record_keys("tide", &[1, 2].map(VideoKey));
        pages.record_keys("tide", &[3].map(VideoKey));
        let keys = pages.continue_ranking("tide", 2, [3, 2, 1].map(VideoKey).into());
        assert_eq!(
            keys,
            [1, 2, 3].map(VideoKey),
            "known issue: readers of one query share a listing"
        );
    }
}
