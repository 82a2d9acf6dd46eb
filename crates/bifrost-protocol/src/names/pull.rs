//! The requesting side of nickname reconciliation: which neighbor to ask, and for which ranges.

use std::collections::BTreeMap;

use crate::LinkId;
use crate::message::names::KeyRange;

/// A pull ends after this many consecutive requests without a new nickname.
const MAX_UNPRODUCTIVE_REQUEST_COUNT: u32 = 32;
/// A neighbor is not asked again after this many consecutive pulls without a new nickname, until
/// [`Puller::reset_sources`].
const MAX_UNPRODUCTIVE_PULL_COUNT: u32 = 4;

/// Runs one pull at a time, with one outstanding request.
#[derive(Default)]
pub(super) struct Puller {
    sources: BTreeMap<LinkId, Source>,
    pull: Option<Pull>,
}

#[derive(Default)]
struct Source {
    announced_digest: u64,
    /// The value of `announced_digest` at the start of the last pull.
    pulled_digest: u64,
    unproductive_pull_count: u32,
}

struct Pull {
    link: LinkId,
    pending_ranges: Vec<KeyRange>,
    requested_range: Option<KeyRange>,
    unproductive_request_count: u32,
}

impl Puller {
    pub fn record_announcement(&mut self, link: LinkId, digest: u64) {
        self.sources.entry(link).or_default().announced_digest = digest;
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.sources.remove(&link);
        self.pull.take_if(|pull| pull.link == link);
    }

    /// Makes every neighbor with a different digest eligible again.
    pub fn reset_sources(&mut self) {
        for source in self.sources.values_mut() {
            (source.pulled_digest, source.unproductive_pull_count) = (0, 0);
        }
    }

    /// Returns the next request. A request that is still outstanding has timed out, and ends its
    /// pull. A new pull prefers a link for which `is_trusted` holds.
    pub fn poll_request(
        &mut self,
        local_digest: u64,
        is_trusted: impl Fn(LinkId) -> bool,
    ) -> Option<(LinkId, KeyRange)> {
        self.pull.take_if(|pull| {
            pull.requested_range.is_some()
                || pull.pending_ranges.is_empty()
                || pull.unproductive_request_count == MAX_UNPRODUCTIVE_REQUEST_COUNT
        });
        if self.pull.is_none() {
            let (link, source) = (self.sources.iter_mut())
                .filter(|(_, source)| {
                    ![0, local_digest, source.pulled_digest].contains(&source.announced_digest)
                        && source.unproductive_pull_count < MAX_UNPRODUCTIVE_PULL_COUNT
                })
                .min_by_key(|(link, source)| {
                    (!is_trusted(**link), source.unproductive_pull_count)
                })?;
            source.unproductive_pull_count += 1;
            source.pulled_digest = source.announced_digest;
            self.pull = Some(Pull {
                link: *link,
                pending_ranges: vec![KeyRange::default()],
                requested_range: None,
                unproductive_request_count: 0,
            });
        }
        let pull = self.pull.as_mut()?;
        pull.unproductive_request_count += 1;
        pull.requested_range = pull.pending_ranges.pop();
        Some((pull.link, pull.requested_range?))
    }

    /// Returns whether `range` was the outstanding request on `link`.
    pub fn complete_request(&mut self, link: LinkId, range: KeyRange) -> bool {
        (self.pull.as_mut().filter(|pull| pull.link == link))
            .and_then(|pull| {
                pull.requested_range
                    .take_if(|requested| *requested == range)
            })
            .is_some()
    }

    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = KeyRange>) {
        if let Some(pull) = &mut self.pull {
            pull.pending_ranges.extend(ranges);
        }
    }

    /// Records that the local set, whose digest was `previous_digest`, gained a nickname. Neighbors
    /// that announced that digest have nothing new.
    pub fn record_progress(&mut self, previous_digest: u64) {
        for (link, source) in &mut self.sources {
            if source.announced_digest == previous_digest {
                source.pulled_digest = previous_digest;
            }
            if let Some(pull) = self.pull.as_mut().filter(|pull| pull.link == *link) {
                (
                    pull.unproductive_request_count,
                    source.unproductive_pull_count,
                ) = (0, 0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbor_with_invented_digests_causes_bounded_requests() {
        let (mut puller, mut request_count) = (Puller::default(), 0);
        for digest in 2..100 {
            puller.record_announcement(LinkId(1), digest);
            while let Some((link, range)) = puller.poll_request(1, |_| true) {
                request_count += 1;
                assert!(puller.complete_request(link, range));
                assert!(!puller.complete_request(link, range));
                puller.add_ranges(range.split().into_iter().flatten());
            }
        }
        assert_eq!(
            request_count,
            MAX_UNPRODUCTIVE_PULL_COUNT * MAX_UNPRODUCTIVE_REQUEST_COUNT
        );
    }

    #[test]
    fn timeout_moves_from_the_trusted_source_to_the_next() {
        let mut puller = Puller::default();
        for (link, digest) in [(1, 7), (2, 7), (3, 1)] {
            puller.record_announcement(LinkId(link), digest);
        }
        let requests = std::iter::from_fn(|| puller.poll_request(1, |link| link.0 >= 2));
        assert_eq!(Vec::from_iter(requests.map(|(link, _)| link.0)), [2, 1]);
    }
}
