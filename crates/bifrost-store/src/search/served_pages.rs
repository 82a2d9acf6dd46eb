//! Remembers the results that a query has listed, so that its next page continues after them.
//!
//! The order of equal scores changes with the index, and edits move results.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use bifrost_record::VideoKey;

/// Limit on the remembered pages (2 MB).
const MAX_PAGE_COUNT: usize = 256;
const LIFETIME: Duration = Duration::from_secs(3600);

/// The query of each page, the keys up to its end, and its time.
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
        let entry = self.0.iter().find(|(text, keys, time)| {
            text == query && keys.len() == offset && time.elapsed() < LIFETIME
        });
        let served_keys = entry.map_or(&[][..], |(_, keys, _)| keys);
        let served_set: HashSet<_> = served_keys.iter().collect();
        ranked_keys.retain(|key| !served_set.contains(key));
        [served_keys, &ranked_keys].concat()
    }

    /// `keys` are the results of `query` up to the end of a page.
    pub fn record_keys(&mut self, query: &str, keys: &[VideoKey]) {
        (self.0).retain(|(text, served_keys, _)| text != query || served_keys.len() != keys.len());
        (self.0).push_front((query.to_owned(), keys.to_vec(), Instant::now()));
        self.0.truncate(MAX_PAGE_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_page_of_a_second_reader_keeps_the_pages_of_the_first() {
        let mut pages = ServedPages::default();
        pages.record_keys("tide", &[1, 2].map(VideoKey));
        pages.record_keys("tide", &[3].map(VideoKey));
        let keys = pages.continue_ranking("tide", 2, [3, 2, 1].map(VideoKey).into());
        assert_eq!(keys, [1, 2, 3].map(VideoKey));
    }
}
