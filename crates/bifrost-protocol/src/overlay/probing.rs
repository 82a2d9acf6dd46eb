//! Which known addresses to probe: for missing links, and to find the other side of a partition.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::OverlayTimer;
use super::address_book::Entry;
use super::selection::{
    ANSWER_LIFETIME, LinkPurpose, PROBE_ROUND_DURATION, PROBE_TIMEOUT, PROBES_PER_MISSING_LINK,
    SELECTION_INTERVAL,
};
use crate::Context;
use crate::links::Link;

/// Probes per round while there is no neighbor; with 40% online, about 13 are answered.
const ISOLATED_PROBE_COUNT: usize = 32;
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(60);
/// A peer that has this many usable trusted links looks for the rest only now and then.
const SUFFICIENT_LINK_COUNT: usize = 3;

impl Context {
    /// Probes an address from a sample if it might become a neighbor.
    pub(super) fn consider_sampled_address(&mut self, address: SocketAddr) {
        let Some(entry) = self.overlay.book.entries.get(&address) else {
            return;
        };
        let is_probed_recently = entry
            .probed_at
            .is_some_and(|time| self.now - time < ANSWER_LIFETIME);
        let could_be_nearer = entry
            .round_trip
            .is_none_or(|time| self.is_better_than_near_links(time));
        let could_be_root =
            entry.round_trip <= Some(self.get_near_limit()) && self.needs_root_link();
        let is_useful = could_be_nearer
            || could_be_root
            || self.count_missing_links() > 0
            || self.now >= self.overlay.rotation_at;
        if is_useful && !is_probed_recently && !self.is_connected(address) {
            self.send_ping_probe(address);
            self.advance_overlay_timer(OverlayTimer::Selection, PROBE_ROUND_DURATION);
        }
    }

    /// Returns whether probes are in flight whose answers may still offer better candidates.
    pub(super) fn is_probe_round_open(&self) -> bool {
        let is_awaited = |entry: &Entry| {
            entry.nonce.is_some()
                && entry
                    .probed_at
                    .is_some_and(|time| self.now - time < PROBE_ROUND_DURATION)
        };
        self.overlay.book.entries.values().any(is_awaited)
    }

    /// Probes the nearest known addresses and random ones, in equal parts. Returns whether it did.
    pub(super) fn probe_for_missing_links(&mut self) -> bool {
        let missing_count = self.count_missing_links();
        if missing_count == 0 || self.is_probe_round_open() {
            return false;
        }
        let trusted_count = self
            .links
            .values()
            .filter(|link| link.is_trusted && link.is_usable())
            .count();
        if self.is_ready()
            && trusted_count >= SUFFICIENT_LINK_COUNT
            && !self.overlay.budgets.probe_rounds.try_take(self.now, 1.0)
        {
            return false;
        }
        let is_isolated = !self.links.values().any(Link::is_usable);
        let is_due = |entry: &Entry| {
            let backoff = match entry.failure_count {
                _ if is_isolated => PROBE_TIMEOUT,
                0 => MAX_PROBE_BACKOFF / 4,
                count => (PROBE_TIMEOUT * (1 << count.min(8))).min(MAX_PROBE_BACKOFF),
            };
            entry.backoff_until <= self.now
                && entry
                    .probed_at
                    .is_none_or(|time| self.now - time >= backoff)
        };
        let mut due_entries: Vec<_> = (self.overlay.book.entries.iter())
            .filter(|(address, entry)| is_due(entry) && !self.is_connected(**address))
            .map(|(address, entry)| {
                (
                    *address,
                    entry.failure_count.min(3),
                    entry.round_trip.unwrap_or(Duration::MAX),
                )
            })
            .collect();
        let probe_count = if is_isolated {
            let budget = &mut self.overlay.budgets.isolated_probes;
            let count = (budget.get_tokens(self.now) as usize)
                .min(ISOLATED_PROBE_COUNT)
                .min(due_entries.len());
            budget.try_take(self.now, count as f64);
            if count < ISOLATED_PROBE_COUNT {
                // The addresses take turns, so that each is probed within a bounded time.
                let entries = &self.overlay.book.entries;
                due_entries.sort_by_key(|(address, ..)| entries[address].probed_at);
                due_entries.truncate(count);
            }
            count
        } else {
            missing_count * PROBES_PER_MISSING_LINK
        };
        due_entries.shuffle(&mut self.rng);
        let needs_near_link = self.count_vacancies(LinkPurpose::Near).1 > 0;
        let near_count = if needs_near_link {
            due_entries.len().min(probe_count * 2 / 3)
        } else {
            0
        };
        due_entries.sort_by_key(|(_, failure_count, round_trip)| (*failure_count, *round_trip));
        due_entries[near_count..].shuffle(&mut self.rng);
        // Whatever answers is dialed while links are missing, so the preference for far peers applies here.
        due_entries[near_count..].sort_by_cached_key(|(_, failure_count, round_trip)| {
            (
                *failure_count,
                self.rng.random_range(0..32) - self.compute_distance_bonus(*round_trip),
            )
        });
        for (address, ..) in due_entries.iter().take(probe_count) {
            self.send_ping_probe(*address);
        }
        !due_entries.is_empty()
    }

    /// Keeps trying former neighbors, so that the two sides of a partition find each other again.
    pub(super) fn probe_old_address(&mut self) {
        let old_addresses: Vec<_> = (self.overlay.book.entries.iter())
            .filter(|(address, entry)| entry.is_verified && !self.is_connected(**address))
            .map(|(address, entry)| (*address, entry.failure_count > 0))
            .collect();
        // Two of three probes go to an address that has been failing, if there is one.
        let prefers_failing = !self.rng.next_u32().is_multiple_of(3);
        let failing = old_addresses
            .iter()
            .filter(|(_, is_failing)| *is_failing && prefers_failing);
        let choice = failing
            .choose(&mut self.rng)
            .or_else(|| old_addresses.iter().choose(&mut self.rng));
        if let Some((address, _)) = choice.filter(|_| self.now >= self.overlay.old_address_probe_at)
        {
            self.overlay.old_address_probe_at = self.now + SELECTION_INTERVAL;
            self.send_ping_probe(*address);
        }
    }
}
