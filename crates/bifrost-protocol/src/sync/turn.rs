//! Lets one pull at a time transfer data, so that no edit is fetched from several neighbors.
//!
//! Any number of pulls can compare fingerprints. One that finds something to transfer needs the
//! turn, and keeps it only while it yields winners, so a neighbor that stalls or lies loses it.

use std::time::Duration;

use super::pull::PullId;
use super::{SyncTimer, Timer};
use crate::{Context, Instant};

/// How long a turn lasts without any winner.
const INITIAL_DURATION: Duration = Duration::from_millis(1500);
/// What one winner adds while more work is queued, so that this peer's own link sets the pace.
const BACKLOG_EXTENSION: Duration = Duration::from_millis(20);
/// What one winner adds while the neighbor's listing sets the pace.
const LISTING_EXTENSION: Duration = Duration::from_millis(2);
/// Limit on the time that a turn can accumulate.
const MAX_DURATION: Duration = Duration::from_secs(4);
/// A pull that has wasted more than this earns no extension.
pub(super) const MAX_WASTED_BYTES: usize = 1 << 20;

/// The right to transfer data.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    holder: PullId,
    expires_at: Instant,
}

impl Context {
    /// Returns whether the pull `id` holds the turn or could take it. If not, it is resumed later.
    pub(super) fn is_turn_available(&mut self, id: PullId) -> bool {
        let Some(turn) = self.sync.turn.filter(|turn| turn.holder != id) else {
            return true;
        };
        let expires_at = turn.expires_at + INITIAL_DURATION * 3 * (self.get_timeout_factor() - 1);
        if self.rank_partner(id.link) > self.rank_partner(turn.holder.link) {
            return true;
        }
        if self.now < expires_at {
            self.advance_timer(
                Timer::Sync(SyncTimer::Resume),
                (expires_at - self.now).min(INITIAL_DURATION),
            );
            return false;
        }
        !self.defer_takeover()
    }

    /// Gives the turn to the pull `id` if it is available, and returns whether `id` holds it.
    pub(super) fn take_turn(&mut self, id: PullId) -> bool {
        if !self.is_turn_available(id) {
            return false;
        }
        if self.sync.turn.is_none_or(|turn| turn.holder != id) {
            let turn = Turn {
                holder: id,
                expires_at: self.now + INITIAL_DURATION,
            };
            let previous = self.sync.turn.replace(turn);
            if let Some(pull) = previous.and_then(|turn| self.sync.pulls.get_mut(&turn.holder)) {
                pull.discard_ranges();
            }
        }
        true
    }

    /// Rewards the pull `id` for one winner.
    pub(super) fn extend_turn(&mut self, id: PullId) {
        if let Some(turn) = self.sync.turn.as_mut().filter(|turn| turn.holder == id)
            && let Some(pull) = self.sync.pulls.get(&id)
            && pull.get_wasted_bytes() <= MAX_WASTED_BYTES
        {
            let extension = match pull.has_backlog() {
                true => BACKLOG_EXTENSION,
                false => LISTING_EXTENSION,
            };
            turn.expires_at =
                (turn.expires_at.max(self.now) + extension).min(self.now + MAX_DURATION);
        }
    }

    /// Keeps the turn of the pull `id` from expiring after a delay that its partner did not cause.
    pub(super) fn renew_turn(&mut self, id: PullId) {
        if let Some(turn) = self.sync.turn.as_mut().filter(|turn| turn.holder == id) {
            turn.expires_at = turn.expires_at.max(self.now + INITIAL_DURATION);
        }
    }

    /// Frees the turn if the pull `id` holds it.
    pub(super) fn release_turn(&mut self, id: PullId) {
        if self.sync.turn.take_if(|turn| turn.holder == id).is_some() {
            self.advance_timer(Timer::Sync(SyncTimer::Resume), Duration::ZERO);
        }
    }
}
