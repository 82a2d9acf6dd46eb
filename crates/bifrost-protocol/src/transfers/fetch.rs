//! Moving one report from a holder to the peers that want it.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{CommunityId, PeerId, RecordError, Signed, encode};
use bifrost_reputation::{ReportDelta, ReportVersion, TransferReport};

use super::storage::{PreparedReport, read_report};
use super::subscription::SEARCH_LIFETIME;
use super::{Offer, ReporterKey, SharedBudget, TransfersMessage, TransfersTimer};
use crate::peer::Timer;
use crate::store::StoreReader;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Instant, LinkId, Peer};

/// After this, the next neighbor that offered the report is asked.
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// Limit on the peers between a holder and a viewer. The widest search is 3 links deep.
const MAX_RELAY_COUNT: u8 = 2;

/// Limit on the reports with open offers, other than those that this peer needs itself.
const MAX_ROUTE_COUNT: usize = 1024;

/// The packet headers, offer and request that go with one fetched report.
const FETCH_OVERHEAD_BYTES: usize = 300;

/// Limits on the bytes fetched. The first report of an uploader is exempt, since its cost is small
/// beside the upload. Together the two rates are 10 bytes per edit at 5 edits a second.
const UPDATE_BYTES_PER_SECOND: f64 = 25.0;
const UPDATE_BURST_BYTES: f64 = 128e3;
const RELAY_BYTES_PER_SECOND: f64 = 25.0;
const RELAY_BURST_BYTES: f64 = 256e3;

/// Limit on the bytes of reports sent.
const SERVED_BYTES_PER_SECOND: f64 = 500.0;
const SERVED_BURST_BYTES: f64 = 4e6;

/// A neighbor's answer to a fetch.
pub(super) enum Answer {
    Report(Box<Signed<TransferReport>>),
    Delta(Box<ReportDelta>),
}

/// Who can supply one report, and who waits for it.
#[derive(Default)]
struct Route {
    /// Each neighbor's last offer that has not been tried, oldest first.
    sources: Vec<(LinkId, Offer)>,
    /// Neighbors that were tried. They go last, so one that offers and withholds delays one fetch.
    tried_links: Vec<LinkId>,
    /// The neighbors whose fetch waits for this peer's, each with the version that it holds.
    waiters: Vec<(LinkId, ReportVersion)>,
    /// The link to the reporter, if that asked this peer to keep a replica.
    replication_link: Option<LinkId>,
    progress: Progress,
    offered_at: Instant,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    #[default]
    Idle,
    Fetching(LinkId, Offer),
    Verifying,
}

pub(super) struct FetchState {
    routes: BTreeMap<ReporterKey, Route>,
    update_budget: TokenBucket,
    relay_budget: SharedBudget,
    serve_budget: SharedBudget,
}

impl Default for FetchState {
    fn default() -> Self {
        Self {
            routes: BTreeMap::new(),
            update_budget: TokenBucket::new(UPDATE_BYTES_PER_SECOND, UPDATE_BURST_BYTES),
            relay_budget: SharedBudget::new(RELAY_BYTES_PER_SECOND, RELAY_BURST_BYTES),
            serve_budget: SharedBudget::new(SERVED_BYTES_PER_SECOND, SERVED_BURST_BYTES),
        }
    }
}

impl Route {
    fn is_waiting_for(&self, link: LinkId) -> bool {
        matches!(self.progress, Progress::Fetching(source, _) if source == link)
    }

    /// Lists the offers that this peer can make to `link` on behalf of its other neighbors.
    fn list_relayed_offers(&self, link: LinkId) -> impl Iterator<Item = Offer> {
        let current_source = match self.progress {
            Progress::Fetching(source, offer) => Some((source, offer)),
            _ => None,
        };
        let sources = self.sources.iter().copied().chain(current_source);
        sources
            .filter(move |(source, _)| *source != link)
            .filter_map(|(_, offer)| extend_offer(offer))
    }
}

/// Returns `offer` as this peer would pass it on, if it may.
fn extend_offer(offer: Offer) -> Option<Offer> {
    (offer.relay_count < MAX_RELAY_COUNT).then(|| Offer {
        relay_count: offer.relay_count + 1,
        ..offer
    })
}

impl Peer {
    /// Returns the offer of the highest version of `key` that this peer can relay to `link`.
    pub(super) fn find_relayed_offer(&self, key: ReporterKey, link: LinkId) -> Option<Offer> {
        let offers = self
            .transfers
            .fetch
            .routes
            .get(&key)?
            .list_relayed_offers(link);
        offers.max_by_key(|offer| (offer.version, MAX_RELAY_COUNT - offer.relay_count))
    }

    pub(super) fn handle_report_offer(&mut self, link: LinkId, key: ReporterKey, offer: Offer) {
        self.record_neighbor_offer(link, key, offer);
        if self.is_report_needed(key) {
            // The subscribers get an offer once the report is stored here.
            self.add_report_source(link, key, offer);
            self.advance_report_fetch(key);
        } else if let Some(relayed_offer) = extend_offer(offer)
            && self.has_subscriber_below(key, offer.version)
            && self.transfers.fetch.routes.len() < MAX_ROUTE_COUNT
            && self
                .transfers
                .forward_budget
                .is_available(self.now, self.is_neighbor_trusted(link))
            && self.add_report_source(link, key, offer)
        {
            self.offer_report(key, relayed_offer);
        }
    }

    pub(super) fn handle_replication_request(&mut self, link: LinkId, version: ReportVersion) {
        let Some(key) = self
            .links
            .get(&link)
            .map(|state| ReporterKey::from(&state.peer))
        else {
            return;
        };
        let offer = Offer {
            version,
            relay_count: 0,
        };
        self.record_neighbor_offer(link, key, offer);
        if self.add_report_source(link, key, offer) {
            self.transfers
                .fetch
                .routes
                .entry(key)
                .or_default()
                .replication_link = Some(link);
            self.advance_report_fetch(key);
        }
    }

    /// A fetch waits here only for a source that is closer to a holder, so waits form no cycle.
    pub(super) fn handle_report_fetch(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        held_version: ReportVersion,
        offer: Offer,
    ) {
        let is_stored = self.get_stored_version(key) >= offer.version;
        let route = self.transfers.fetch.routes.get_mut(&key).filter(|route| {
            route.progress == Progress::Verifying
                || route
                    .list_relayed_offers(link)
                    .any(|relayed| relayed.relay_count <= offer.relay_count)
        });
        match route {
            Some(route) if !is_stored => {
                route.waiters.retain(|(waiter, _)| *waiter != link);
                route.waiters.push((link, held_version));
                self.advance_report_fetch(key);
            }
            _ => self.answer_report_fetch(link, key, held_version),
        }
    }

    /// Verifies and stores `answer`, if this peer asked `link` for it.
    pub(super) fn handle_fetched_report(&mut self, link: LinkId, key: ReporterKey, answer: Answer) {
        let is_needed = self.is_report_needed(key);
        let stored_reporter = self.get_stored_reporter(key);
        let state = &mut self.transfers.fetch;
        let Some(route) = state.routes.get_mut(&key) else {
            return;
        };
        // A late answer is still of use: a large report can take longer than the timeout.
        if route.progress == Progress::Verifying || !route.tried_links.contains(&link) {
            return;
        }
        if !route.is_waiting_for(link) {
            route.tried_links.retain(|tried_link| *tried_link != link);
        }
        route.progress = Progress::Verifying;
        let cost = FETCH_OVERHEAD_BYTES
            + match &answer {
                Answer::Report(report) => encode(report).len(),
                Answer::Delta(delta) => encode(delta).len(),
            };
        if !is_needed {
            state.relay_budget.charge_tokens(self.now, cost);
        } else if stored_reporter.is_some() {
            state.update_budget.take_with_debt(self.now, cost as f64);
        }
        self.cancel_timer(Timer::Transfers(TransfersTimer::Fetch(key)));
        let (reader, community) = (self.reader.clone(), self.community);
        self.run_job(
            move || verify_answer(&*reader, &community, stored_reporter, answer),
            move |peer, result| {
                match result {
                    Ok(Some(prepared)) => peer.accept_fetched_report(link, key, prepared),
                    Ok(None) => {}
                    Err(error) => peer.ban_neighbor(link, &error.into()),
                }
                peer.retry_report_fetch(key);
            },
        );
    }

    pub(super) fn handle_unavailable_report(&mut self, link: LinkId, key: ReporterKey) {
        if self
            .transfers
            .fetch
            .routes
            .get(&key)
            .is_some_and(|route| route.is_waiting_for(link))
        {
            self.retry_report_fetch(key);
        }
    }

    /// Ends the current attempt, and asks the next source if a newer report is still needed.
    pub(super) fn retry_report_fetch(&mut self, key: ReporterKey) {
        self.cancel_timer(Timer::Transfers(TransfersTimer::Fetch(key)));
        if let Some(route) = self.transfers.fetch.routes.get_mut(&key) {
            route.progress = Progress::Idle;
            self.advance_report_fetch(key);
        }
    }

    pub(super) fn abandon_fetches_on_link(&mut self, link: LinkId) {
        let mut interrupted_keys = Vec::new();
        for (&key, route) in &mut self.transfers.fetch.routes {
            route.sources.retain(|(source, _)| *source != link);
            route.waiters.retain(|(waiter, _)| *waiter != link);
            route.tried_links.retain(|tried_link| *tried_link != link);
            interrupted_keys.extend(route.is_waiting_for(link).then_some(key));
        }
        interrupted_keys
            .into_iter()
            .for_each(|key| self.retry_report_fetch(key));
    }

    pub(super) fn remove_expired_offers(&mut self) {
        self.transfers.fetch.routes.retain(|key, route| {
            route.progress != Progress::Idle
                || self.now - route.offered_at < SEARCH_LIFETIME
                || self.transfers.uploaders.contains_key(key) && !route.sources.is_empty()
        });
    }

    /// Returns whether the report of `key` affects this peer's own view or log.
    pub(super) fn is_report_needed(&self, key: ReporterKey) -> bool {
        self.transfers.uploaders.contains_key(&key) || key == self.get_own_reporter_key()
    }

    /// Answers the waiters from what is stored now.
    pub(super) fn answer_report_waiters(&mut self, key: ReporterKey) {
        let waiters = self
            .transfers
            .fetch
            .routes
            .get_mut(&key)
            .map(|route| std::mem::take(&mut route.waiters));
        for (link, held_version) in waiters.into_iter().flatten() {
            self.answer_report_fetch(link, key, held_version);
        }
    }

    /// Records `offer` and returns true, if its version is one that this peer lacks.
    fn add_report_source(&mut self, link: LinkId, key: ReporterKey, offer: Offer) -> bool {
        let is_lacking = offer.version > self.get_requested_version(key)
            && offer.version != self.get_stored_version(key);
        if is_lacking {
            let route = self.transfers.fetch.routes.entry(key).or_default();
            route.sources.retain(|(source, _)| *source != link);
            route.sources.push((link, offer));
            route.offered_at = self.now;
        }
        is_lacking
    }

    /// Starts a fetch of the report of `key`, if one is due and none is in progress.
    fn advance_report_fetch(&mut self, key: ReporterKey) {
        let held_version = self.get_requested_version(key);
        let routes = &mut self.transfers.fetch.routes;
        let Some(route) = routes
            .get_mut(&key)
            .filter(|route| route.progress == Progress::Idle)
        else {
            return;
        };
        route
            .sources
            .retain(|(_, offer)| offer.version > held_version);
        let rank_source = |&index: &usize| {
            let (link, offer) = route.sources[index];
            (route.tried_links.contains(&link), offer.relay_count)
        };
        let best_index = (0..route.sources.len()).min_by_key(rank_source);
        let Some(index) = best_index.filter(|_| self.admit_report_fetch(key)) else {
            return self.answer_report_waiters(key);
        };
        let route = self.transfers.fetch.routes.entry(key).or_default();
        let (link, offer) = route.sources.remove(index);
        route.progress = Progress::Fetching(link, offer);
        route.tried_links.retain(|tried_link| *tried_link != link);
        route.tried_links.push(link);
        self.send(
            link,
            Channel::Control,
            TransfersMessage::Fetch {
                key,
                held_version,
                offer,
            },
        );
        self.set_timer(Timer::Transfers(TransfersTimer::Fetch(key)), FETCH_TIMEOUT);
    }

    /// Returns whether anyone wants the report of `key` and its budget allows a fetch. If this peer
    /// needs the report but cannot afford it yet, it tries again when it can.
    fn admit_report_fetch(&mut self, key: ReporterKey) -> bool {
        let state = &self.transfers.fetch;
        if !self.is_report_needed(key) {
            let mut requesters = state.routes.get(&key).into_iter().flat_map(|route| {
                route
                    .waiters
                    .iter()
                    .map(|(link, _)| *link)
                    .chain(route.replication_link)
            });
            return requesters.any(|link| {
                state
                    .relay_budget
                    .is_available(self.now, self.is_neighbor_trusted(link))
            });
        }
        let is_admitted = self.get_stored_reporter(key).is_none()
            || key == self.get_own_reporter_key()
            || state.update_budget.get_tokens(self.now) >= 0.0;
        if !is_admitted {
            let delay = state.update_budget.get_wait(self.now, 0.0);
            self.set_timer(Timer::Transfers(TransfersTimer::Fetch(key)), delay);
        }
        is_admitted
    }

    fn accept_fetched_report(&mut self, link: LinkId, key: ReporterKey, prepared: PreparedReport) {
        let (reporter, version) = (prepared.report.reporter, prepared.report.get_version());
        if ReporterKey::from(&reporter) != key {
            return;
        }
        self.record_neighbor_version(link, key, version);
        if version > self.get_requested_version(key) {
            self.finish_report_search(&reporter, version);
            self.transfers
                .fetch
                .routes
                .entry(key)
                .or_default()
                .tried_links
                .retain(|tried_link| *tried_link != link);
        }
        if reporter == self.peer_id() {
            self.recover_transfer_log(&prepared.report);
        }
        self.store_report(prepared);
    }

    /// Sends the stored report of `key` if it is newer than `held_version`, as a delta if possible.
    fn answer_report_fetch(&mut self, link: LinkId, key: ReporterKey, held_version: ReportVersion) {
        let is_affordable = self
            .transfers
            .fetch
            .serve_budget
            .is_available(self.now, self.is_neighbor_trusted(link));
        let stored = self.transfers.storage.reports.get(&key);
        let Some(stored) = stored.filter(|stored| is_affordable && stored.version > held_version)
        else {
            return self.retract_offer(link, key);
        };
        let (reporter, version) = (stored.reporter, stored.version);
        let delta = stored
            .delta
            .clone()
            .filter(|delta| delta.get_base_version() == held_version);
        let cost = FETCH_OVERHEAD_BYTES
            + if delta.is_some() {
                0
            } else {
                stored.size_bytes
            };
        self.transfers
            .fetch
            .serve_budget
            .charge_tokens(self.now, cost);
        self.record_neighbor_version(link, key, version);
        if let Some(delta) = delta {
            return self.send(link, Channel::Bulk, TransfersMessage::Delta { key, delta });
        }
        let reader = self.reader.clone();
        self.run_job(
            move || read_report(&*reader, &reporter),
            move |peer, report| match report {
                Some(report) => {
                    peer.send(link, Channel::Bulk, TransfersMessage::Report(report.into()))
                }
                None => peer.discard_unreadable_report(key, version),
            },
        );
    }
}

/// Returns `None` for a delta that does not give a valid report. Its sender is not at fault: the
/// reporter can sign different reports with equal versions, so the two bases may differ.
fn verify_answer(
    reader: &dyn StoreReader,
    community: &CommunityId,
    stored_reporter: Option<PeerId>,
    answer: Answer,
) -> Result<Option<PreparedReport>, RecordError> {
    let report = match answer {
        Answer::Report(report) => Some(report.verify(community)?),
        Answer::Delta(delta) => stored_reporter
            .and_then(|reporter| read_report(reader, &reporter))
            .and_then(|base| delta.apply(&base.payload)?.verify(community).ok()),
    };
    Ok(report.map(|report| PreparedReport::new(reader, report)))
}
