//! Remembers the results that a query has listed, so that its next page continues after them.
//!
//! The order of equal scores changes with the index, and edits move results.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use bifrost_record::VideoKey;

/// Limit on the remembered readers (2 MB).
const MAX_READER_COUNT: usize = 256;
const LIFETIME: Duration = Duration::from_secs(3600);

/// The query of each reader, the keys of its pages so far, and the time of the last; the newest first.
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
        let mut listings = (self.0.iter())
            .filter(|(text, _, time)| text == query && time.elapsed() < LIFETIME)
            .map(|(_, keys, _)| keys);
        let listing = (listings.clone().find(|keys| keys.len() == offset)).or(listings.next());
        let served_keys = (listing.and_then(|keys| keys.get(..offset))).unwrap_or_default();
        let served_set: HashSet<_> = served_keys.iter().collect();
        ranked_keys.retain(|key| !served_set.contains(key));
        [served_keys, &ranked_keys].concat()
    }

    /// `keys` are the results of `query` up to the end of a page.
    pub fn record_keys(&mut self, query: &str, keys: &[VideoKey]) {
        (self.0).retain(|(text, served_keys, _)| text != query || !keys.starts_with(served_keys));
        (self.0).push_front((query.to_owned(), keys.to_vec(), Instant::now()));
        self.0.truncate(MAX_READER_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serve_page(pages: &mut ServedPages, offset: usize, ranking: [u128; 4]) -> VideoKey {
        let keys = pages.continue_ranking("tide", offset, ranking.map(VideoKey).into());
        pages.record_keys("tide", &keys[..=offset]);
        keys[offset]
    }

    #[test]
    fn page_out_of_order_does_not_continue_an_earlier_listing() {
        let mut pages = ServedPages::default();
        for offset in 0..4 {
            serve_page(&mut pages, offset, [1, 2, 3, 4]);
        }
        let keys = [0, 3, 2, 1].map(|offset| serve_page(&mut pages, offset, [5, 1, 2, 3]));
        assert_eq!(keys, [5, 3, 2, 1].map(VideoKey));
    }

    #[test]
    fn first_page_of_a_second_reader_keeps_the_pages_of_the_first() {
        let mut pages = ServedPages::default();
        pages.record_keys("tide", &[1, 2].map(VideoKey));
        pages.record_keys("tide", &[3].map(VideoKey));
        let keys = pages.continue_ranking("tide", 2, [3, 2, 1].map(VideoKey).into());
        assert_eq!(keys, [1, 2, 3].map(VideoKey));
    }
}
