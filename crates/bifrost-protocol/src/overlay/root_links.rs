//! The links that begin the broadcast's paths: to a near root, and from a root to far regions.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::address_book::Entry;
use super::selection::{
    Candidate, FAR_SHARE, LinkPurpose, MAX_FAR_ROUND_TRIP, PROBES_PER_MISSING_LINK,
};
use crate::links::Link;
use crate::{Context, LinkId};

impl Context {
    pub(super) fn needs_root_link(&self) -> bool {
        let near_limit = self.get_near_limit();
        let is_near_root = |(id, link): (&LinkId, &Link)| {
            link.round_trip <= near_limit && link.is_usable() && self.is_root_link(*id)
        };
        self.is_ready()
            && !self.is_root()
            && self.count_dials(LinkPurpose::Root) == 0
            && !self.links.iter().any(is_near_root)
    }

    /// Dials a near root, or asks the neighbor that is nearest to one for its address. In a large
    /// community the roots have no free slots, and the attempts become rare.
    pub(super) fn seek_root_link(&mut self) {
        if !self.needs_root_link() {
            return;
        }
        let near_limit = self.get_near_limit();
        let roots = self.list_candidates().into_iter().filter(|candidate| {
            candidate.is_root && candidate.is_trusted && candidate.round_trip <= near_limit
        });
        if let Some(root) = roots.min_by_key(Candidate::get_near_cost) {
            self.dial_for(root.address, LinkPurpose::Root);
        } else if !self.is_probe_round_open()
            && self.overlay.budgets.root_samples.try_take(self.now, 1.0)
        {
            let links = self.list_preferred_links().into_iter();
            if let Some(link) = links.min_by_key(|link| self.estimate_publishing_delay(*link)) {
                self.request_sample_from(link);
            }
        }
    }

    /// Returns whether a link with `round_trip` should replace one of a root's random links. Those were chosen
    /// when the peer knew few addresses, and a third of them should be about as far as any.
    pub(super) fn improves_far_links(&self, round_trip: Duration) -> bool {
        let round_trips: Vec<_> = self
            .list_outbound_links(LinkPurpose::Random)
            .map(|(_, link)| link.round_trip)
            .collect();
        let Some(longest) = round_trips.iter().max() else {
            return false;
        };
        let far_limit = (*longest).min(MAX_FAR_ROUND_TRIP).mul_f64(FAR_SHARE);
        let far_count = round_trips
            .iter()
            .filter(|time| **time >= far_limit)
            .count()
            + self.count_dials(LinkPurpose::Random);
        round_trip >= far_limit && far_count * 3 < round_trips.len()
    }

    /// Probes known addresses that would improve a root's far links, and asks its farthest neighbor
    /// for more.
    pub(super) fn seek_far_links(&mut self) {
        let farthest_link = self
            .list_outbound_links(LinkPurpose::Random)
            .max_by_key(|(_, link)| link.round_trip)
            .map(|(id, _)| *id);
        let Some(link) = farthest_link else { return };
        if !self.is_root()
            || !self.improves_far_links(Duration::MAX)
            || self.is_probe_round_open()
            || !self.overlay.budgets.far_rounds.try_take(self.now, 1.0)
        {
            return;
        }
        let is_promising = |(address, entry): &(&SocketAddr, &Entry)| {
            entry.failure_count == 0
                && !self.is_connected(**address)
                && entry
                    .round_trip
                    .is_some_and(|time| self.improves_far_links(time))
        };
        let addresses: Vec<_> = self
            .overlay
            .book
            .entries
            .iter()
            .filter(is_promising)
            .map(|(address, _)| *address)
            .collect();
        for address in addresses
            .into_iter()
            .sample(&mut self.rng, 2 * PROBES_PER_MISSING_LINK)
        {
            self.send_ping_probe(address);
        }
        self.request_sample_from(link);
    }
}
