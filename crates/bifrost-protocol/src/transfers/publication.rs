//! Signing this peer's report, and placing its replicas.

use std::time::Duration;

use bifrost_reputation::ReportVersion;
use rand::seq::SliceRandom;

use super::storage::PreparedReport;
use super::{TransfersMessage, TransfersTimer};
use crate::peer::Timer;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Instant, LinkId, Peer};

/// The number of trusted neighbors that keep each version, besides the peers that need it.
const REPLICA_COUNT: usize = 3;

/// The interval between two versions starts here, and doubles with each recent version.
const MIN_INTERVAL: Duration = Duration::from_millis(50);

/// The limit on the doublings of [`MIN_INTERVAL`], which makes 14 minutes.
const MAX_DOUBLING_COUNT: f64 = 14.0;

/// One doubling is undone in this time, so a peer that trades without pause publishes this often.
const DOUBLING_LIFETIME: Duration = Duration::from_secs(600);

/// Spent bytes reach the replicas within this time, so that losing the disk cannot unspend them.
const MAX_URGENT_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct PublicationState {
    /// Each missing token doubles the interval.
    backoff: TokenBucket,
    published_at: Option<Instant>,
    /// The links that were asked to keep the current version, closed ones included.
    replica_links: Vec<LinkId>,
    trusted_replica_count: usize,
}

impl Default for PublicationState {
    fn default() -> Self {
        Self {
            backoff: TokenBucket::new(1.0 / DOUBLING_LIFETIME.as_secs_f64(), MAX_DOUBLING_COUNT),
            published_at: None,
            replica_links: Vec::new(),
            trusted_replica_count: 0,
        }
    }
}

impl Peer {
    /// Arranges for the current log to be signed, if it is ahead of the last report.
    pub(super) fn schedule_publication(&mut self, is_urgent: bool) {
        if !self.transfers.storage.is_loaded || !self.is_own_report_outdated() {
            return;
        }
        let state = &self.transfers.publication;
        let doubling_count = MAX_DOUBLING_COUNT - state.backoff.get_tokens(self.now);
        let mut interval = MIN_INTERVAL.mul_f64(doubling_count.exp2());
        if is_urgent {
            interval = interval.min(MAX_URGENT_INTERVAL);
        }
        let elapsed = state
            .published_at
            .map_or(Duration::MAX, |time| self.now - time);
        let delay = interval.saturating_sub(elapsed).max(MIN_INTERVAL);
        self.advance_timer(Timer::Transfers(TransfersTimer::Publish), delay);
    }

    pub(super) fn publish_own_report(&mut self) {
        if !self.is_own_report_outdated() {
            return;
        }
        self.transfers.publication.backoff.try_take(self.now, 1.0);
        self.transfers.publication.published_at = Some(self.now);
        let report = self.get_reputation().get_log().build_report();
        let (identity, community, reader) =
            (self.identity.clone(), self.community, self.reader.clone());
        self.run_job(
            move || {
                identity
                    .sign(&community, report)
                    .map(|report| PreparedReport::new(&*reader, report))
            },
            |peer, prepared| match prepared {
                // A report must not state transfers that a crash could still remove from the log.
                Ok(prepared) => peer.run_when_durable(|peer| {
                    if peer.store_report(prepared) {
                        peer.offer_all_replicas();
                    }
                }),
                Err(error) => tracing::error!(%error, "cannot sign the transfer report"),
            },
        );
    }

    /// Asks the neighbor on `link` to keep this peer's report, if more replicas are needed.
    pub(super) fn offer_replica(&mut self, link: LinkId) {
        let version = self.get_stored_version(self.get_own_reporter_key());
        let is_trusted = self.is_neighbor_trusted(link);
        let state = &mut self.transfers.publication;
        let replica_count = if is_trusted {
            state.trusted_replica_count
        } else {
            state.replica_links.len()
        };
        if version > ReportVersion(0) && replica_count < REPLICA_COUNT {
            state.replica_links.push(link);
            state.trusted_replica_count += usize::from(is_trusted);
            self.send(
                link,
                Channel::Control,
                TransfersMessage::Replicate { version },
            );
        }
    }

    /// Prefers the previous replicas: they need only a delta, and subscriptions lead to them. Next
    /// come peers that accept inbound links, which have more neighbors and so meet more searches.
    fn offer_all_replicas(&mut self) {
        let previous_links = std::mem::take(&mut self.transfers.publication.replica_links);
        self.transfers.publication.trusted_replica_count = 0;
        let mut links: Vec<_> = self
            .links
            .iter()
            .map(|(&link, state)| {
                (
                    link,
                    state.is_responsive,
                    state.status.is_some_and(|status| status.accepts_inbound),
                )
            })
            .collect();
        links.shuffle(&mut self.rng);
        links.sort_by_key(|&(link, is_responsive, accepts_inbound)| {
            (
                !is_responsive,
                !self.is_neighbor_trusted(link),
                !previous_links.contains(&link),
                !accepts_inbound,
            )
        });
        for (link, ..) in links {
            self.offer_replica(link);
        }
    }

    fn is_own_report_outdated(&self) -> bool {
        let log_version = ReportVersion::from(self.get_reputation().get_log().get_totals());
        log_version > self.get_stored_version(self.get_own_reporter_key())
    }
}
