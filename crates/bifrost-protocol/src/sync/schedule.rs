//! Decides when to pull from which neighbor.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::message::SyncMessage;
use super::pull::{Pull, PullError, PullId};
use super::requests::RequestError;
use super::{SyncLink, SyncTimer, Timer};
use crate::{Channel, Instant, LinkId, Peer};

/// Mean time between pulls from a random neighbor, which repair what the push missed.
const ANTI_ENTROPY_INTERVAL: Duration = Duration::from_secs(20);
/// Limit on concurrent pulls. All but the newest have lost their exclusivity by being slow.
const MAX_CONCURRENT_PULLS: usize = 4;
/// Minimum time between two pulls from one neighbor, and between two advertisements.
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(500);
/// A pull that wastes more than this doubles the wait before the next one on its link.
const TOLERATED_WASTE_BYTES: usize = 16 * 1024;
/// Limit on that wait. It leaves time for a pull within the 10 minutes promised for convergence.
const MAX_BACKOFF: Duration = Duration::from_secs(256);
/// The long-term rate at which one neighbor may supply edits that this peer refuses.
const REFUSED_BYTES_PER_SECOND: u64 = 100;
/// Limit on the neighbors whose backoff is remembered after their link closes.
const MAX_REMEMBERED_BACKOFFS: usize = 256;

impl SyncLink {
    fn get_backoff(&self) -> Duration {
        let factor = 2u32.saturating_pow(self.failure_count);
        MIN_PULL_INTERVAL.saturating_mul(factor).min(MAX_BACKOFF)
    }
}

impl Peer {
    /// Starts the next pull if one is due and no other is making good progress.
    pub(super) fn schedule_pulls(&mut self) {
        let mut wake_at = None;
        while self.sync.pulls.len() < MAX_CONCURRENT_PULLS {
            let pulls = self.sync.pulls.values();
            let exclusive_until = pulls.map(|pull| pull.exclusive_until).max();
            let candidates = self.list_pull_candidates();
            let earliest = candidates.iter().map(|(_, not_before)| *not_before).min();
            wake_at = earliest.map(|earliest| earliest.max(exclusive_until.unwrap_or_default()));
            if wake_at.is_none_or(|wake_at| wake_at > self.now) {
                break;
            }
            let best = candidates
                .into_iter()
                .filter(|(_, not_before)| *not_before <= self.now)
                .max_by_key(|(link, _)| (self.rank_partner(*link), Reverse(*link)));
            let Some((link, _)) = best else { break };
            if let Some(state) = self.sync.links.get_mut(&link) {
                state.is_pull_due = false;
            }
            self.start_pull(link);
            wake_at = None;
        }
        if let Some(wake_at) = wake_at {
            self.advance_timer(Timer::Sync(SyncTimer::Schedule), wake_at - self.now);
        }
    }

    /// Returns whether requests on `link` can be expected to yield edits that are valid here.
    pub(super) fn is_usable_partner(&self, link: LinkId) -> bool {
        let state = self.links.get(&link);
        state.is_some_and(|state| state.status.is_some() && state.is_responsive)
            && self.are_roles_reconciled(link)
    }

    /// Orders neighbors as sources: by readiness, then by trust.
    pub(super) fn rank_partner(&self, link: LinkId) -> (bool, bool) {
        self.links.get(&link).map_or((false, false), |state| {
            (state.is_ready(), self.is_trusted(&state.peer))
        })
    }

    pub(super) fn is_pulling_from(&self, link: LinkId) -> bool {
        self.sync.pulls.keys().any(|id| id.link == link)
    }

    /// Lists the links on which a pull is due, each with the earliest time for it.
    fn list_pull_candidates(&self) -> Vec<(LinkId, Instant)> {
        let is_eligible = |link: LinkId| match self.rank_partner(link) {
            (is_partner_ready, _) if self.is_ready() => is_partner_ready,
            (true, true) => true,
            _ => self.is_grace_period_over(),
        };
        let links = self.sync.links.iter();
        links
            .filter(|(link, state)| {
                state.is_pull_due
                    && !self.is_pulling_from(**link)
                    && self.is_usable_partner(**link)
                    && is_eligible(**link)
            })
            .map(|(link, state)| (*link, state.not_before))
            .collect()
    }

    pub(super) fn end_pull(&mut self, id: PullId, result: Result<(), PullError>) {
        let Some(pull) = self.sync.pulls.remove(&id) else {
            return;
        };
        let outcome = if result.is_ok() { "complete" } else { "failed" };
        self.metrics.add("pulls", outcome, 1);
        let was_partner_ready = pull.was_partner_ready;
        self.set_backoff(id.link, pull, &result);
        match result {
            Ok(()) => self.note_reconciled_partner(id.link, was_partner_ready),
            Err(PullError::Violation(violation)) => self.ban_neighbor(id.link, &violation),
            Err(PullError::Store(error)) => tracing::warn!(%error, "a pull cannot read the store"),
            Err(error) => tracing::debug!(?error, link = id.link.0, "pull failed"),
        }
        self.update_readiness();
        self.schedule_pulls();
    }

    fn set_backoff(&mut self, link: LinkId, pull: Pull, result: &Result<(), PullError>) {
        let is_syncing = !self.is_ready();
        let Some(state) = self.sync.links.get_mut(&link) else {
            return;
        };
        state.is_pull_due |= result.is_err();
        match result {
            Ok(()) if pull.get_wasted_bytes() <= TOLERATED_WASTE_BYTES => state.failure_count = 0,
            // A busy neighbor is usually one that is about to become ready.
            Err(PullError::Request(RequestError::Busy)) if is_syncing => {}
            _ => state.failure_count = state.failure_count.saturating_add(1),
        }
        let refusal_delay = pull.refused_bytes as u64 / REFUSED_BYTES_PER_SECOND;
        state.not_before = self.now + state.get_backoff().max(Duration::from_secs(refusal_delay));
        state.refused_samples = pull.refused_samples;
        self.retry_refused_edits(link);
    }

    /// Makes a pull on `link` due if its last one had edits that were refused and are now valid.
    pub(super) fn retry_refused_edits(&mut self, link: LinkId) {
        let Some(state) = self.sync.links.get_mut(&link) else {
            return;
        };
        let is_valid = |edit| self.roles.check_edit(edit) == bifrost_record::Validity::Valid;
        if state.refused_samples.iter().any(is_valid) {
            state.refused_samples.clear();
            state.is_pull_due = true;
            state.not_before = self.now;
            self.sync.readiness.forget_partner(&state.peer);
        }
    }

    /// Keeps a long backoff of a closed link, so that reconnecting does not reset it.
    pub(super) fn remember_backoff(&mut self, state: &SyncLink) {
        let backoffs = &mut self.sync.backoffs;
        backoffs.retain(|_, not_before| *not_before > self.now);
        if state.not_before > self.now + MAX_BACKOFF && backoffs.len() < MAX_REMEMBERED_BACKOFFS {
            backoffs.insert(state.peer, state.not_before);
        }
    }

    pub(super) fn set_anti_entropy_timer(&mut self) {
        let delay = ANTI_ENTROPY_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
        self.set_timer(Timer::Sync(SyncTimer::AntiEntropy), delay);
    }

    pub(super) fn run_anti_entropy(&mut self) {
        self.set_anti_entropy_timer();
        let candidates = self.sync.links.iter().filter(|(link, state)| {
            !state.is_pull_due && self.links.get(link).is_some_and(|link| link.is_ready())
        });
        if let Some(link) = candidates.map(|(link, _)| *link).choose(&mut self.rng) {
            self.request_pull(link);
        }
    }

    /// The neighbor on `link` has winners that this peer could not take by push.
    pub(crate) fn request_pull(&mut self, link: LinkId) {
        if let Some(state) = self.sync.links.get_mut(&link) {
            state.is_pull_due = true;
            self.advance_timer(Timer::Sync(SyncTimer::Schedule), Duration::ZERO);
        }
    }

    /// This peer has winners that it did not push, so its neighbors should pull.
    pub(crate) fn advertise_unpushed_winners(&mut self) {
        // The neighbors of a syncing peer pull anyway once it is ready.
        if self.is_ready() {
            self.advance_timer(Timer::Sync(SyncTimer::Advertise), MIN_PULL_INTERVAL);
        }
    }

    pub(super) fn send_advertisements(&mut self) {
        for link in self.sync.links.keys().copied().collect::<Vec<_>>() {
            self.send(link, Channel::Control, SyncMessage::Advertise);
        }
    }

    pub(super) fn note_pulled_winner(&mut self) {
        self.sync.fetched_count += 1;
        self.advertise_unpushed_winners();
    }
}
