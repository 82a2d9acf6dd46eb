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
