//! The links that begin the broadcast's paths: to a near root, and from a root to far regions.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Membership;
use super::selection::{Candidate, FAR_SHARE, MAX_FAR_ROUND_TRIP, PROBES_PER_MISSING_LINK};
use crate::links::Link;
use crate::links::address_book::Entry;
use crate::links::outbound::LinkPurpose;
use crate::{Context, LinkId};

impl Membership {
    pub(super) fn needs_root_link(&self, context: &Context) -> bool {
        let near_limit = self.get_near_limit(context);
        let is_near_root = |(id, link): (&LinkId, &Link)| {
            link.round_trip <= near_limit && link.is_usable() && context.is_root_link(*id)
        };
        context.is_ready()
            && !context.is_root()
            && context.count_dials(LinkPurpose::Root) == 0
            && !context.links.iter().any(is_near_root)
    }

    /// Dials a near root, or asks the neighbor that is nearest to one for its address. In a large
    /// community the roots have no free slots, and the attempts become rare.
    pub(super) fn seek_root_link(&mut self, context: &mut Context) {
        if !self.needs_root_link(context) {
            return;
        }
        let near_limit = self.get_near_limit(context);
        let roots = self
            .list_candidates(context)
            .into_iter()
            .filter(|candidate| {
                candidate.is_root && candidate.is_trusted && candidate.round_trip <= near_limit
            });
        if let Some(root) = roots.min_by_key(Candidate::get_near_cost) {
            self.dial_for(context, root.address, LinkPurpose::Root);
        } else if !self.is_probe_round_open(context)
            && self.budgets.root_samples.try_take(context.now, 1.0)
        {
            let links = context.list_preferred_links().into_iter();
            if let Some(link) = links.min_by_key(|link| context.estimate_publishing_delay(*link)) {
                self.request_sample_from(context, link);
            }
        }
    }

    /// Returns whether a link with `round_trip` should replace one of a root's random links. Those were chosen
    /// when the peer knew few addresses, and a third of them should be about as far as any.
    pub(super) fn improves_far_links(&self, context: &Context, round_trip: Duration) -> bool {
        let round_trips: Vec<_> = context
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
            + context.count_dials(LinkPurpose::Random);
        round_trip >= far_limit && far_count * 3 < round_trips.len()
    }

    /// Probes known addresses that would improve a root's far links, and asks its farthest neighbor
    /// for more.
    pub(super) fn seek_far_links(&mut self, context: &mut Context) {
        let farthest_link = context
            .list_outbound_links(LinkPurpose::Random)
            .max_by_key(|(_, link)| link.round_trip)
            .map(|(id, _)| *id);
        let Some(link) = farthest_link else { return };
        if !context.is_root()
            || !self.improves_far_links(context, Duration::MAX)
            || self.is_probe_round_open(context)
            || !self.budgets.far_rounds.try_take(context.now, 1.0)
        {
            return;
        }
        let is_promising = |(address, entry): &(&SocketAddr, &Entry)| {
            entry.failure_count == 0
                && !context.is_connected(**address)
                && entry
                    .round_trip
                    .is_some_and(|time| self.improves_far_links(context, time))
        };
        let addresses: Vec<_> = context
            .address_book
            .entries
            .iter()
            .filter(is_promising)
            .map(|(address, _)| *address)
            .collect();
        for address in addresses
            .into_iter()
            .sample(&mut context.rng, 2 * PROBES_PER_MISSING_LINK)
        {
            self.send_ping_probe(context, address);
        }
        self.request_sample_from(context, link);
    }
}
