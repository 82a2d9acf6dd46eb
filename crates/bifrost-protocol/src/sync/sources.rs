//! Spreads a catch-up's transfers over several neighbors, and limits how many are in flight.
//!
//! Requests are stateless, so any neighbor can answer those that the partner's listing leads to.
//! Nothing rests on such a *secondary source*: a further round with the partner finds what it
//! left out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bifrost_record::VideoKey;
use bytes::Bytes;

use super::fetch::QueuedVersion;
use super::message::Request;
use super::pull::{PullId, Scope};
use super::{SyncTimer, Timer};
use crate::{Context, Instant, LinkId};

/// Steps in progress at first: about 400 KB, the bandwidth-delay product at 20 Mbit/s.
const INITIAL_WINDOW: usize = 6;
const MIN_WINDOW: usize = 2;
/// 7.5 MB in flight fill 600 Mbit/s at a 100 ms round trip, and decode to about 18 MB.
const MAX_WINDOW: usize = 64;
/// A step that fetches deltas holds about 1 MB of bases and edits, and 24 of them already carry
/// 40,000 edits a second at a 100 ms round trip.
const MAX_DELTA_WINDOW: usize = 24;
/// The window grows with each response that takes less than this, and shrinks beyond twice this.
const TARGET_LATENCY: Duration = Duration::from_millis(400);
/// Requests shrink while responses take longer than this, down to this fraction.
const MAX_FULL_REQUEST_LATENCY: Duration = Duration::from_secs(2);
const MAX_REQUEST_DIVISOR: usize = 8;
/// After this many rounds with secondary sources the partner is used alone, so that the pull ends.
const MAX_PARALLEL_ROUND_COUNT: u32 = 2;
/// A lightly loaded source gets at most this many more outstanding requests than another, so that a
/// slow one cannot occupy the window.
const MAX_REQUEST_IMBALANCE: usize = 6;
/// A neighbor with a slower access link is a secondary source only if the partner is as slow.
const MAX_SOURCE_COST_MS: u16 = 4;
/// The assumed size of a response that has not arrived.
const TYPICAL_RESPONSE_BYTES: usize = 48 * 1024;
/// The least wait for the last responses of secondary sources.
const MIN_TAIL_TIMEOUT: Duration = Duration::from_millis(500);

/// What one request transfers.
#[derive(Clone)]
pub(super) enum Work {
    References(Vec<QueuedVersion>),
    Range(RangeInclusive<VideoKey>),
}

/// A pull's transfers in progress.
pub(super) struct Sources {
    window: usize,
    /// The latency of the latest transfer, or a higher one of a later response.
    latency: Duration,
    /// Whether slow sources were abandoned, and no other source has answered since.
    is_reassigned_work_unanswered: bool,
    transfer_count: u64,
    /// Finished rounds in which secondary sources were used.
    parallel_round_count: u32,
    /// `transfer_count` when the last round ended.
    previous_transfer_count: u64,
    /// The unanswered requests to secondary sources, by transfer number.
    secondary_transfers: BTreeMap<u64, (LinkId, Work)>,
    /// Secondary sources that have been used.
    used: BTreeSet<LinkId>,
    /// Secondary sources that failed, or had too little of what was asked.
    excluded: BTreeSet<LinkId>,
}

impl Default for Sources {
    fn default() -> Self {
        Self {
            window: INITIAL_WINDOW,
            latency: Duration::ZERO,
            is_reassigned_work_unanswered: false,
            transfer_count: 0,
            parallel_round_count: 0,
            previous_transfer_count: 0,
            secondary_transfers: BTreeMap::new(),
            used: BTreeSet::new(),
            excluded: BTreeSet::new(),
        }
    }
}

impl Sources {
    /// Returns the limit on the pull's requests and jobs in progress.
    pub fn get_window(&self, is_downloading: bool) -> usize {
        if is_downloading {
            self.window
        } else {
            self.window.min(MAX_DELTA_WINDOW)
        }
    }

    /// Returns how many of at most `full_count` edits one request should ask for. On a slow link a full
    /// response takes so long that the failure of its link would discard much of the work.
    pub fn scale_request(&self, full_count: usize) -> usize {
        let divisor = self.latency.div_duration_f64(MAX_FULL_REQUEST_LATENCY) as usize + 1;
        full_count / divisor.min(MAX_REQUEST_DIVISOR)
    }

    /// Records the `latency` of any response, so that a slow listing makes the first transfers small.
    pub fn raise_latency(&mut self, latency: Duration) {
        self.latency = self.latency.max(latency);
    }

    /// Sends no further request to the secondary source `link`.
    pub fn exclude_source(&mut self, link: LinkId) {
        self.excluded.insert(link);
    }

    /// Records that the descent returns to the root.
    pub fn end_round(&mut self) {
        self.parallel_round_count += u32::from(self.transfer_count > self.previous_transfer_count);
        self.previous_transfer_count = self.transfer_count;
    }

    fn record_latency(&mut self, latency: Duration) {
        self.latency = latency;
        self.is_reassigned_work_unanswered = false;
        if latency < TARGET_LATENCY {
            self.window = (self.window + 1).min(MAX_WINDOW);
        } else if latency > 2 * TARGET_LATENCY {
            self.window = (self.window - 1).max(MIN_WINDOW);
        }
    }
}

impl Context {
    /// Returns the least loaded neighbor for the next transfer. Secondary sources serve only a
    /// catch-up, and only if `is_bulk`. Abandoned work goes to the partner, so that a full access
    /// link does not make every source in turn send it.
    pub(super) fn choose_source(&self, id: PullId, is_bulk: bool) -> LinkId {
        let Some(pull) = self.sync.pulls.get(&id) else {
            return id.link;
        };
        let sources = &pull.sources;
        let is_parallel = is_bulk
            && pull.is_catch_up
            && pull.scope == Scope::Catalog
            && !sources.is_reassigned_work_unanswered
            && sources.parallel_round_count < MAX_PARALLEL_ROUND_COUNT;
        let active_count = 1 + sources.used.difference(&sources.excluded).count();
        let is_secondary = |link: LinkId| {
            is_parallel
                && !sources.excluded.contains(&link)
                && (sources.used.contains(&link)
                    || active_count < self.config.sync.max_source_count)
                && self.rank_partner(link) >= self.rank_partner(id.link).max((true, false))
                && self.get_link_cost_ms(link)
                    <= self.get_link_cost_ms(id.link).max(MAX_SOURCE_COST_MS)
                && self.is_usable_partner(link)
        };
        let links = self.sync.links.iter();
        let candidates: Vec<_> = links
            .filter(|(link, _)| **link == id.link || is_secondary(**link))
            .collect();
        let request_counts = candidates.iter().map(|(_, state)| state.requests.len());
        let max_request_count = request_counts.min().unwrap_or(0) + MAX_REQUEST_IMBALANCE;
        candidates
            .into_iter()
            .filter(|(_, state)| state.requests.len() <= max_request_count)
            .min_by_key(|(_, state)| {
                state
                    .load
                    .project_rate((state.requests.len() + 1) * TYPICAL_RESPONSE_BYTES)
            })
            .map_or(id.link, |(link, _)| *link)
    }

    /// Sends `request`, which asks for `work`, to `source`. If a secondary source gives no answer,
    /// `work` is queued again; `handler` is then called only for a response that is late but first.
    pub(super) fn send_transfer_request(
        &mut self,
        id: PullId,
        source: LinkId,
        request: Request,
        work: Work,
        handler: impl FnOnce(&mut Self, Bytes) + Send + 'static,
    ) {
        let sent_at = self.now;
        if source == id.link {
            return self.send_pull_request(id, request, move |peer, payload| {
                peer.record_transfer_latency(id, sent_at);
                handler(peer, payload);
                Ok(())
            });
        }
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        pull.descent.needs_another_round = true;
        let sources = &mut pull.sources;
        sources.transfer_count += 1;
        let number = sources.transfer_count;
        sources.used.insert(source);
        sources.secondary_transfers.insert(number, (source, work));
        self.begin_step(id);
        self.send_sync_request(source, request, move |peer, response| {
            let pull = peer.sync.pulls.get_mut(&id);
            let transfer = pull.and_then(|pull| pull.sources.secondary_transfers.remove(&number));
            match (transfer, response) {
                (Some(_), Ok(payload)) => peer.finish_step(id, |peer| {
                    peer.record_transfer_latency(id, sent_at);
                    handler(peer, payload);
                    Ok(())
                }),
                (Some((_, work)), Err(_)) => peer.finish_step(id, |peer| {
                    peer.reassign_work(id, source, work);
                    Ok(())
                }),
                // Discarding it would make no progress on a link where every response is late.
                (None, Ok(payload)) if peer.is_reassigned_work_unanswered(id) => {
                    handler(peer, payload);
                    peer.advance_pull(id);
                }
                (None, _) => {}
            }
        });
    }

    /// Takes back the work of secondary sources if a pull has only been waiting for them for a
    /// while. Returns whether it did.
    pub(super) fn abandon_slow_sources(&mut self, id: PullId) -> bool {
        let factor = self.get_timeout_factor();
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return false;
        };
        if pull.sources.secondary_transfers.len() < pull.step_count {
            return false;
        }
        let deadline =
            pull.progress_at + (MIN_TAIL_TIMEOUT * factor * factor).max(2 * pull.sources.latency);
        if self.now < deadline {
            self.advance_timer(Timer::Sync(SyncTimer::Resume), deadline - self.now);
            return false;
        }
        if self.defer_takeover() {
            return false;
        }
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return false;
        };
        pull.sources.is_reassigned_work_unanswered = true;
        pull.step_count = 0;
        pull.progress_at = self.now;
        for (source, work) in std::mem::take(&mut pull.sources.secondary_transfers).into_values() {
            self.reassign_work(id, source, work);
        }
        true
    }

    /// Excludes the secondary source `source`, and queues its `work` again.
    pub(super) fn reassign_work(&mut self, id: PullId, source: LinkId, work: Work) {
        self.metrics.add("pull_transfers", "reassigned", 1);
        // The partner is not at fault, and another pull would request `work` a third time.
        self.renew_turn(id);
        if let Some(pull) = self.sync.pulls.get_mut(&id) {
            pull.sources.exclude_source(source);
            match work {
                Work::References(references) => pull.references.extend(references),
                Work::Range(keys) => pull.ranges.push_front(keys),
            }
        }
    }

    fn is_reassigned_work_unanswered(&self, id: PullId) -> bool {
        (self.sync.pulls.get(&id)).is_some_and(|pull| pull.sources.is_reassigned_work_unanswered)
    }

    fn record_transfer_latency(&mut self, id: PullId, sent_at: Instant) {
        if let Some(pull) = self.sync.pulls.get_mut(&id) {
            pull.sources.record_latency(self.now - sent_at);
        }
    }
}
