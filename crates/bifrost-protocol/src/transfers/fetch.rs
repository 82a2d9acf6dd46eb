//! Moving one report from a holder to the peers that want it.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{CommunityId, PeerId, RecordError, Signed, encode};
use bifrost_reputation::{ReportDelta, ReportVersion, TransferReport};

use super::storage::{PreparedReport, read_report};
use super::subscription::SEARCH_LIFETIME;
use super::{ReporterKey, SharedBudget, TransfersMessage, TransfersTimer};
use crate::peer::Timer;
use crate::store::StoreReader;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Instant, LinkId, Peer};

/// After this, the next neighbor that offered the report is asked.
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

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
    /// The offers, oldest first. Asking in that order keeps a neighbor that offers the highest
    /// version and withholds it from displacing the others.
    sources: Vec<(LinkId, ReportVersion)>,
    /// The neighbors whose fetch waits for this peer's, each with the version that it holds.
    waiters: Vec<(LinkId, ReportVersion)>,
    /// The link to the reporter, if that asked this peer to keep a replica.
    replication_link: Option<LinkId>,
    /// Whether the first source has been asked.
    is_fetching: bool,
    /// Whether its answer is being verified.
    is_verifying: bool,
    offered_at: Instant,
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

impl Peer {
    /// Returns the highest version of `key` that a neighbor other than `excluded_link` offers.
    pub(super) fn get_offered_version(
        &self,
        key: ReporterKey,
        excluded_link: LinkId,
    ) -> ReportVersion {
        let sources = self
            .transfers
            .fetch
            .routes
            .get(&key)
            .into_iter()
            .flat_map(|route| &route.sources);
        let versions = sources
            .filter(|(link, _)| *link != excluded_link)
            .map(|(_, version)| *version);
        versions.max().unwrap_or_default()
    }

    pub(super) fn handle_report_offer(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        version: ReportVersion,
    ) {
        self.note_neighbor_version(link, key, version);
        let is_relayed = self.has_subscriber_below(key, version)
            && self.transfers.fetch.routes.len() < MAX_ROUTE_COUNT
            && self
                .transfers
                .forward_budget
                .is_available(self.now, self.is_neighbor_trusted(link));
        if (is_relayed || self.is_report_needed(key)) && self.add_report_source(link, key, version)
        {
            if is_relayed {
                self.offer_report(key, version, false);
            }
            self.advance_report_fetch(key);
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
        self.note_neighbor_version(link, key, version);
        if self.add_report_source(link, key, version) {
            self.transfers
                .fetch
                .routes
                .entry(key)
                .or_default()
                .replication_link = Some(link);
            self.advance_report_fetch(key);
        }
    }

    pub(super) fn handle_report_fetch(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        held_version: ReportVersion,
    ) {
        let route = self.transfers.fetch.routes.entry(key).or_default();
        route.waiters.retain(|(waiter, _)| *waiter != link);
        route.waiters.push((link, held_version));
        self.advance_report_fetch(key);
    }

    /// Verifies and stores `answer`, if this peer asked `link` for it.
    pub(super) fn handle_fetched_report(&mut self, link: LinkId, key: ReporterKey, answer: Answer) {
        let is_needed = self.is_report_needed(key);
        let stored_reporter = self.get_stored_reporter(key);
        let state = &mut self.transfers.fetch;
        let Some(route) = state.routes.get_mut(&key) else {
            return;
        };
        if !route.is_fetching || route.is_verifying || route.sources[0].0 != link {
            return;
        }
        route.is_verifying = true;
        let cost = FETCH_OVERHEAD_BYTES
            + match &answer {
                Answer::Report(report) => encode(report).len(),
                Answer::Delta(delta) => encode(delta).len(),
            };
        if !is_needed {
            state.relay_budget.charge(self.now, cost);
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
                if let Some(route) = peer.transfers.fetch.routes.get_mut(&key) {
                    route.is_verifying = false;
                }
                peer.retry_report_fetch(key);
            },
        );
    }

    /// Gives up the source that was asked, and asks the next one if the report is still wanted.
    pub(super) fn retry_report_fetch(&mut self, key: ReporterKey) {
        let Some(route) = self.transfers.fetch.routes.get_mut(&key) else {
            return;
        };
        if route.is_verifying {
            return;
        }
        if std::mem::take(&mut route.is_fetching) {
            route.sources.remove(0);
        }
        self.advance_report_fetch(key);
    }

    pub(super) fn abandon_fetches_on_link(&mut self, link: LinkId) {
        let routes = self.transfers.fetch.routes.iter();
        let asked_routes =
            routes.filter(|(_, route)| route.is_fetching && route.sources[0].0 == link);
        for key in asked_routes.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.retry_report_fetch(key);
        }
        for route in self.transfers.fetch.routes.values_mut() {
            route.remove_offer(link);
            route.waiters.retain(|(waiter, _)| *waiter != link);
        }
    }

    pub(super) fn remove_expired_offers(&mut self) {
        let routes = &mut self.transfers.fetch.routes;
        routes
            .retain(|_, route| route.is_fetching || self.now - route.offered_at < SEARCH_LIFETIME);
    }

    /// Returns whether the report of `key` affects this peer's own view or log.
    pub(super) fn is_report_needed(&self, key: ReporterKey) -> bool {
        self.transfers.uploaders.contains_key(&key) || key == self.get_own_reporter_key()
    }

    /// Returns whether `version` is one that this peer lacks.
    fn add_report_source(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        version: ReportVersion,
    ) -> bool {
        let is_lacking =
            version > self.get_requested_version(key) && version != self.get_stored_version(key);
        if is_lacking {
            let route = self.transfers.fetch.routes.entry(key).or_default();
            route.remove_offer(link);
            route.sources.push((link, version));
            route.offered_at = self.now;
        }
        is_lacking
    }

    /// Starts a fetch of the report of `key`, if one is due and none is in progress. If there is
    /// nothing newer to wait for, the waiters get the stored version.
    fn advance_report_fetch(&mut self, key: ReporterKey) {
        let held_version = self.get_requested_version(key);
        let Some(route) = self
            .transfers
            .fetch
            .routes
            .get_mut(&key)
            .filter(|route| !route.is_fetching)
        else {
            return;
        };
        route.sources.retain(|&(link, version)| {
            version > held_version
                && self.links.contains_key(&link)
                && !route.waiters.iter().any(|(waiter, _)| *waiter == link)
        });
        match route.sources.first().map(|(link, _)| *link) {
            Some(source) if self.admit_report_fetch(key) => {
                self.transfers
                    .fetch
                    .routes
                    .entry(key)
                    .or_default()
                    .is_fetching = true;
                self.send(
                    source,
                    Channel::Control,
                    TransfersMessage::Fetch { key, held_version },
                );
                self.set_timer(Timer::Transfers(TransfersTimer::Fetch(key)), FETCH_TIMEOUT);
            }
            Some(_) => self.serve_report_waiters(key),
            None => {
                self.serve_report_waiters(key);
                self.transfers.fetch.routes.remove(&key);
            }
        }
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
        self.note_neighbor_version(link, key, version);
        if version > self.get_requested_version(key) {
            self.finish_report_search(&reporter, version);
        }
        if reporter == self.peer_id() {
            self.recover_transfer_log(&prepared.report);
        }
        self.store_report(prepared);
    }

    /// Sends the stored report to the waiters that lack it.
    pub(super) fn serve_report_waiters(&mut self, key: ReporterKey) {
        let version = self.get_stored_version(key);
        let Some(route) = self.transfers.fetch.routes.get_mut(&key) else {
            return;
        };
        let waiters: Vec<_> = route
            .waiters
            .extract_if(.., |(_, held_version)| *held_version < version)
            .collect();
        for (link, held_version) in waiters {
            self.serve_report(link, key, held_version);
        }
    }

    /// Sends the stored report of `key`, as a delta if it has one from `held_version`.
    fn serve_report(&mut self, link: LinkId, key: ReporterKey, held_version: ReportVersion) {
        let is_affordable = self
            .transfers
            .fetch
            .serve_budget
            .is_available(self.now, self.is_neighbor_trusted(link));
        let Some(stored) = self
            .transfers
            .storage
            .reports
            .get(&key)
            .filter(|_| is_affordable)
        else {
            return;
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
        self.transfers.fetch.serve_budget.charge(self.now, cost);
        self.note_neighbor_version(link, key, version);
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
                None => peer.forget_unreadable_report(key, version),
            },
        );
    }
}

impl Route {
    /// Removes the offer of `link`, unless it is the one being fetched.
    fn remove_offer(&mut self, link: LinkId) {
        let first_index = usize::from(self.is_fetching);
        self.sources
            .extract_if(first_index.., |(source, _)| *source == link)
            .for_each(drop);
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
