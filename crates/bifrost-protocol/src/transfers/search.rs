//! Deciding which reports to ask for, and when.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{PeerId, encode};
use bifrost_reputation::ReportVersion;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::subscription::SEARCH_LIFETIME;
use super::{ReportSearch, ReporterKey, TransfersMessage, TransfersTimer};
use crate::message::Message;
use crate::peer::Timer;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Instant, LinkId, Peer};

/// The period of expiry and of the check for a background search.
pub(super) const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(150);

/// Each new neighbor is asked for the reports of this many of the largest uploaders.
const STANDING_SUBSCRIPTION_COUNT: usize = 12;

/// The time for an answer to one round, before the next one starts.
const ROUND_INTERVAL: Duration = Duration::from_millis(1500);

/// Limit on searches in progress. Smaller uploaders are left to the background search.
const MAX_SEARCH_COUNT: usize = 256;

/// With 4 holders, a search of this reach finds a report among 50 peers 99 times in 100.
const NEAR_REACH: u8 = 48;

/// A search of this reach finds a report that 1% of the online peers hold 4 times in 5.
const WIDE_REACH: u8 = 160;

/// The peers that this one may ask in the first two rounds. Each costs the network about 20 bytes.
const VISITS_PER_SECOND: f64 = 0.5;
const VISIT_BURST: f64 = 2048.0;

/// One wide search in 10 minutes.
const WIDE_SEARCHES_PER_SECOND: f64 = 1.0 / 600.0;
const WIDE_SEARCH_BURST: f64 = 3.0;

/// For this long after a start, this peer asks for any version of its own report above the one
/// that it started with. Transfers logged meanwhile then cannot hide a report from before a wipe.
const RECOVERY_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Round {
    Neighbors,
    Near,
    Wide,
    /// Its subscriptions are still alive, so further transfers start no new search.
    Finished,
}

struct Search {
    next_round: Round,
    last_round: Round,
    due_at: Instant,
    expires_at: Instant,
}

pub(super) struct SearchState {
    searches: BTreeMap<PeerId, Search>,
    visit_budget: TokenBucket,
    wide_search_budget: TokenBucket,
    /// The highest version of the own report that this run has started with or fetched.
    recovered_version: ReportVersion,
}

impl Default for SearchState {
    fn default() -> Self {
        Self {
            searches: BTreeMap::new(),
            visit_budget: TokenBucket::new(VISITS_PER_SECOND, VISIT_BURST),
            wide_search_budget: TokenBucket::new(WIDE_SEARCHES_PER_SECOND, WIDE_SEARCH_BURST),
            recovered_version: ReportVersion(0),
        }
    }
}

impl Peer {
    /// Looks for versions that appeared while this peer was offline, and for its own report, since
    /// the disk may be a backup. New links get subscriptions, so the first round is not needed.
    pub(super) fn start_report_searches(&mut self) {
        self.transfers.search.recovered_version =
            self.get_stored_version(self.get_own_reporter_key());
        for reporter in self.list_standing_reporters() {
            let is_missing = self.get_stored_version((&reporter).into()) == ReportVersion(0);
            let last_round = if is_missing { Round::Wide } else { Round::Near };
            self.add_search(reporter, Round::Near, last_round);
        }
    }

    /// Looks for the current reports of `uploaders`, which have just traded with this peer.
    pub(super) fn search_for_uploaders(&mut self, mut uploaders: Vec<PeerId>) {
        uploaders
            .sort_by_key(|uploader| Reverse(self.get_reputation().get_first_hand_bytes(uploader)));
        for uploader in uploaders {
            self.add_search(uploader, Round::Neighbors, Round::Wide);
        }
    }

    pub(super) fn subscribe_on_new_link(&mut self, link: LinkId) {
        let mut reporters = self.list_standing_reporters();
        let neighbor = self.links.get(&link).map(|state| state.peer);
        reporters.extend(neighbor.filter(|peer| {
            self.get_reputation().get_first_hand_bytes(peer) > 0 && !reporters.contains(peer)
        }));
        let mut frame = Vec::new();
        for key in reporters.iter().map(ReporterKey::from) {
            let message = TransfersMessage::Subscribe {
                key,
                held_version: self.get_requested_version(key),
            };
            frame.extend(encode(&Message::from(message)));
        }
        self.send_encoded(link, Channel::Control, "transfers", &frame);
        if self
            .transfers
            .search
            .searches
            .values()
            .any(|search| search.next_round != Round::Finished)
        {
            self.advance_timer(Timer::Transfers(TransfersTimer::Search), ROUND_INTERVAL);
        }
    }

    /// A newer report of `reporter` arrived.
    pub(super) fn finish_report_search(&mut self, reporter: &PeerId, version: ReportVersion) {
        let is_own = *reporter == self.peer_id();
        let state = &mut self.transfers.search;
        if is_own {
            state.recovered_version = state.recovered_version.max(version);
        } else if let Some(search) = state.searches.get_mut(reporter) {
            // The first round still runs, because it subscribes to later versions.
            search.last_round = Round::Neighbors;
        }
    }

    /// Returns the version above which this peer wants the report of `key`.
    pub(super) fn get_requested_version(&self, key: ReporterKey) -> ReportVersion {
        if key == self.get_own_reporter_key() && self.now - self.started_at < RECOVERY_PERIOD {
            return self.transfers.search.recovered_version;
        }
        self.get_stored_version(key)
    }

    /// Runs the rounds that are due and affordable: early rounds and large uploaders first.
    pub(super) fn run_due_report_searches(&mut self) {
        if self.links.is_empty() || !self.transfers.storage.is_loaded {
            return;
        }
        let mut queue = Vec::new();
        for (reporter, search) in &mut self.transfers.search.searches {
            if search.next_round > search.last_round {
                search.next_round = Round::Finished;
            } else {
                let bytes = self.transfers.reputation.get_first_hand_bytes(reporter);
                let is_own = *reporter == self.identity.peer_id();
                queue.push((
                    search.next_round,
                    !is_own,
                    Reverse(bytes),
                    *reporter,
                    search.due_at,
                ));
            }
        }
        queue.sort_unstable();
        for (round, _, _, reporter, due_at) in queue {
            let delay = if due_at > self.now {
                due_at - self.now
            } else {
                self.run_search_round(reporter, round)
            };
            self.advance_timer(Timer::Transfers(TransfersTimer::Search), delay);
        }
    }

    /// Drops expired searches, and spends a full wide-search budget on a background search.
    pub(super) fn maintain_report_searches(&mut self) {
        let (state, now) = (&mut self.transfers.search, self.now);
        state.searches.retain(|_, search| search.expires_at > now);
        if state.wide_search_budget.get_tokens(now) >= WIDE_SEARCH_BURST
            && let Some(reporter) = self.choose_background_reporter()
        {
            self.run_search_round(reporter, Round::Wide);
        }
    }

    /// Draws an uploader in proportion to its bytes, with a missing report counting 8 times. A run
    /// that started with an empty log uses every other search for its own report.
    fn choose_background_reporter(&mut self) -> Option<PeerId> {
        if self.transfers.search.recovered_version == ReportVersion(0) && self.rng.random() {
            return Some(self.peer_id());
        }
        let weigh_uploader = |(&key, uploader): (&ReporterKey, &PeerId)| {
            let factor = if self.get_stored_version(key) == ReportVersion(0) {
                8.0
            } else {
                1.0
            };
            (
                *uploader,
                factor * self.get_reputation().get_first_hand_bytes(uploader) as f64,
            )
        };
        let candidates: Vec<_> = self
            .transfers
            .uploaders
            .iter()
            .map(weigh_uploader)
            .collect();
        let choice = candidates.choose_weighted(&mut self.rng, |(_, weight)| *weight);
        choice.ok().map(|(uploader, _)| *uploader)
    }

    /// Sends `round` if the budget allows, and returns the time until the next attempt.
    fn run_search_round(&mut self, reporter: PeerId, round: Round) -> Duration {
        let direct_link = self.find_link(&reporter);
        let state = &mut self.transfers.search;
        let (budget, cost) = match round {
            _ if direct_link.is_some() => (&mut state.visit_budget, 0.0),
            Round::Neighbors => (&mut state.visit_budget, self.links.len() as f64),
            Round::Near => (&mut state.visit_budget, NEAR_REACH.into()),
            Round::Wide | Round::Finished => (&mut state.wide_search_budget, 1.0),
        };
        if !budget.try_take(self.now, cost) {
            return budget.get_wait(self.now, cost);
        }
        if let Some(search) = state.searches.get_mut(&reporter) {
            search.due_at = self.now + ROUND_INTERVAL;
            search.next_round = match round {
                Round::Neighbors => Round::Near,
                Round::Near => Round::Wide,
                Round::Wide | Round::Finished => Round::Finished,
            };
        }
        let key = ReporterKey::from(&reporter);
        let held_version = self.get_requested_version(key);
        match (round, direct_link) {
            (Round::Neighbors, _) => {
                for link in self.links.keys().copied().collect::<Vec<_>>() {
                    self.send_batched(
                        link,
                        TransfersMessage::Subscribe { key, held_version },
                        true,
                    );
                }
            }
            (_, Some(link)) => self.send_batched(
                link,
                TransfersMessage::Subscribe { key, held_version },
                false,
            ),
            (_, None) => {
                let is_urgent = round == Round::Near;
                let reach = if is_urgent { NEAR_REACH } else { WIDE_REACH };
                let is_recovery = reporter == self.peer_id();
                self.forward_report_search(
                    None,
                    ReportSearch {
                        key,
                        held_version,
                        reach,
                        is_urgent,
                        is_recovery,
                    },
                );
            }
        }
        ROUND_INTERVAL
    }

    /// Starts a search, unless one for `reporter` started recently.
    fn add_search(&mut self, reporter: PeerId, first_round: Round, last_round: Round) {
        let searches = &mut self.transfers.search.searches;
        let is_recent = searches
            .get(&reporter)
            .is_some_and(|search| search.expires_at > self.now);
        if is_recent || searches.len() >= MAX_SEARCH_COUNT {
            return;
        }
        let delay = if first_round == Round::Neighbors {
            Duration::ZERO
        } else {
            ROUND_INTERVAL
        };
        let search = Search {
            next_round: first_round,
            last_round,
            due_at: self.now + delay,
            expires_at: self.now + SEARCH_LIFETIME,
        };
        searches.insert(reporter, search);
        self.advance_timer(Timer::Transfers(TransfersTimer::Search), delay);
    }

    /// Lists this peer and its largest uploaders.
    fn list_standing_reporters(&self) -> Vec<PeerId> {
        let mut reporters = self.list_largest_partners(STANDING_SUBSCRIPTION_COUNT, |counters| {
            counters.downloaded_bytes
        });
        reporters.insert(0, self.peer_id());
        reporters
    }
}
