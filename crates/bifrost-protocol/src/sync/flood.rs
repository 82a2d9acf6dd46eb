//! Pulls while a flood spreads by them alone: rare and large, and mostly not for the flood's keys.

use std::time::Duration;

use crate::token_bucket::TokenBucket;
use crate::{Context, Instant, LinkId};

/// The time between the starts of two pulls of a current peer.
const PULL_INTERVAL: Duration = Duration::from_secs(1);
/// A pull from an untrusted neighbor counts as due this much later.
const UNTRUSTED_PULL_DELAY: Duration = Duration::from_secs(20);
/// What all neighbors from flooding invites may download together. They have each other.
const SERVED_BYTES_PER_SECOND: f64 = 16_000.0;
const SERVED_BURST_BYTES: f64 = 256_000.0;

pub(super) struct FloodState {
    next_pull_at: Instant,
    serve_budget: TokenBucket,
}

impl Default for FloodState {
    fn default() -> Self {
        Self {
            next_pull_at: Instant(0),
            serve_budget: TokenBucket::new(SERVED_BYTES_PER_SECOND, SERVED_BURST_BYTES),
        }
    }
}

impl Context {
    /// Returns the earliest time for the next pull, if a flood limits their rate.
    pub(super) fn get_flood_pull_time(&self) -> Option<Instant> {
        (self.is_flood_spreading() && self.is_ready() && !self.is_stale())
            .then_some(self.sync.flood.next_pull_at)
    }

    /// Returns the position of `link`, on which a pull is due since `time`, in the order of pulls.
    /// All neighbors are due all the time, so they take turns.
    pub(super) fn rank_flood_partner(&self, link: LinkId, time: Instant) -> Instant {
        match self.links.get(&link) {
            Some(state) if !state.is_trusted => time.max(state.opened_at) + UNTRUSTED_PULL_DELAY,
            _ => time,
        }
    }

    pub(super) fn record_pull_start(&mut self) {
        self.sync.flood.next_pull_at = self.now + PULL_INTERVAL;
    }

    /// Returns whether the neighbor on `link` is from a flooding invite, and over their budget.
    pub(super) fn is_flood_budget_spent(&self, link: LinkId) -> bool {
        self.is_flood_source(link) && self.sync.flood.serve_budget.get_tokens(self.now) <= 0.0
    }

    pub(super) fn charge_flood_budget(&mut self, link: LinkId, byte_count: usize) {
        if self.is_flood_source(link) {
            (self.sync.flood.serve_budget).take_with_debt(self.now, byte_count as f64);
        }
    }

    /// A syncing neighbor is exempt: it shows nothing until its pulls end, and gets no more than
    /// any guest does.
    fn is_flood_source(&self, link: LinkId) -> bool {
        (self.links.get(&link))
            .is_some_and(|state| state.is_ready() && self.is_from_flooding_invite(&state.peer))
            && self.is_flood_spreading()
    }
}
