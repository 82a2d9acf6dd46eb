//! The end of a stripe whose root has failed.
//!
//! Without a retirement, routes to a dead root would circulate with growing delays. But a new root
//! costs every peer several packets, and a peer with a bad access link takes healthy neighbors for
//! dead. So a neighbor only reports the failure, and whoever knows of two failure reports retires the stripe.

use std::time::Duration;

use bifrost_record::PeerId;

use super::{Broadcast, BroadcastTimer};
use crate::message::broadcast::{BroadcastMessage, STRIPE_COUNT};
use crate::runtime::Timer;
use crate::stripes::{FailureReport, NeighborRoutes, StripeRoute};
use crate::{Channel, Context, LinkId};

/// How long a root may stay unresponsive before a failure report.
const ROOT_TIMEOUT: Duration = Duration::from_millis(500);
const FAILURE_REPORT_LIFETIME: Duration = Duration::from_secs(60);
/// The last part of a retirement, by which every withdrawal should have arrived.
const VERIFICATION_PERIOD: Duration = Duration::from_secs(8);
/// A failure report goes to this many of the nearest relays, which other reporters also know.
const FAILURE_REPORT_RECIPIENT_COUNT: usize = 12;
/// With fewer trusted neighbors than this there may be no second reporter, so one is enough.
const MIN_TRUSTED_LINK_COUNT: usize = 3;

impl Broadcast {
    /// Starts or stops the timeout of a neighbor that may be a root.
    pub(super) fn watch_root(&mut self, context: &mut Context, link: LinkId) {
        let Some(state) = context.links.get(&link) else {
            return;
        };
        let is_responsive = state.is_responsive;
        if state.closes_at.is_some() {
            context.forget_offers(link);
        }
        if is_responsive {
            context.cancel_timer(Timer::Broadcast(BroadcastTimer::RootTimeout(link)));
        } else {
            self.advance_broadcast_timer(context, BroadcastTimer::RootTimeout(link), ROOT_TIMEOUT);
        }
    }

    /// The neighbor on `link` is gone, silent or no longer trusted, or withholds edits. Reports that if
    /// it is a root.
    pub(crate) fn report_root_failure(&mut self, context: &mut Context, link: LinkId) {
        let Some(routes) = context.neighbor_routes.get(&link) else {
            return;
        };
        let is_rooted_there = |index: &usize| {
            let offer = routes.offers[*index];
            let stripe = &context.stripes[*index];
            offer.starts_here()
                && offer.generation == stripe.route.generation
                && !stripe.is_untrusted
        };
        let index = (0..STRIPE_COUNT).find(is_rooted_there);
        let Some(index) = index.filter(|_| context.is_reliable_reporter()) else {
            return;
        };
        let mut recipients: Vec<_> = (context.links.iter())
            .filter(|(id, state)| **id != link && state.is_trusted && state.is_usable())
            .map(|(id, state)| (!state.accepts_inbound(), state.round_trip, *id))
            .collect();
        if recipients.len() < MIN_TRUSTED_LINK_COUNT {
            return self.retire_stripe(context, index);
        }
        let (stripe, generation) = (index as u8, context.stripes[index].route.generation);
        recipients.sort();
        for (.., recipient) in recipients.into_iter().take(FAILURE_REPORT_RECIPIENT_COUNT) {
            context.send(
                recipient,
                Channel::Datagram,
                BroadcastMessage::FailureReport { stripe, generation },
            );
        }
        self.add_failure_report(context, context.peer_id(), index, generation);
    }

    pub(super) fn handle_failure_report(
        &mut self,
        context: &mut Context,
        link: LinkId,
        index: usize,
        generation: u32,
    ) {
        if let Some(state) = context.links.get(&link).filter(|state| state.is_trusted) {
            self.add_failure_report(context, state.peer, index, generation);
        }
    }

    fn add_failure_report(
        &mut self,
        context: &mut Context,
        reporter: PeerId,
        index: usize,
        generation: u32,
    ) {
        let stripe = &mut context.stripes[index];
        if generation == 0 || generation != stripe.route.generation {
            return;
        }
        let expires_at = context.now + FAILURE_REPORT_LIFETIME;
        let earlier = stripe.failure_report.replace(FailureReport {
            reporter,
            generation,
            expires_at,
        });
        if earlier.is_some_and(|earlier| {
            earlier.reporter != reporter
                && earlier.generation == generation
                && earlier.expires_at > context.now
        }) {
            tracing::debug!(
                stripe = index,
                "retiring a stripe after two failure reports"
            );
            self.retire_stripe(context, index);
        }
    }

    /// Asks for the whole table of each neighbor whose withdrawal of a retired route may have been
    /// lost. That offer would otherwise start a tree without a root, which loops for minutes.
    pub(super) fn verify_retired_offers(&mut self, context: &mut Context) {
        let has_retired_offer = |routes: &NeighborRoutes| {
            (context.stripes.iter().zip(routes.offers))
                .any(|(stripe, offer)| stripe.would_revive(offer, context.now, VERIFICATION_PERIOD))
        };
        let links: Vec<_> = (context.list_neighbor_routes())
            .filter_map(|(link, _, routes)| has_retired_offer(routes).then_some(link))
            .collect();
        for link in links {
            context.send(link, Channel::Datagram, BroadcastMessage::RoutesRequest);
        }
        self.repeat_retirements(context);
    }

    /// Tells each trusted neighbor that still offers a dead generation to drop it.
    fn repeat_retirements(&mut self, context: &mut Context) {
        for index in 0..STRIPE_COUNT {
            let stripe = context.stripes[index];
            if stripe.dead_generation == 0 || stripe.route.generation > stripe.dead_generation {
                continue;
            }
            let links: Vec<_> = (context.list_neighbor_routes())
                .filter(|(_, link, routes)| {
                    link.is_trusted && routes.offers[index].generation == stripe.dead_generation
                })
                .map(|(link, ..)| link)
                .collect();
            if links.is_empty() {
                continue;
            }
            // A later tree with a lower generation would never replace the dead one there.
            context.stripes[index].retire_up_to(stripe.dead_generation, context.now);
            let parent = (stripe.parent).filter(|link| context.links.contains_key(link));
            self.set_route(context, index, parent, StripeRoute::default());
            for link in links {
                self.repeat_route(context, link, index);
            }
        }
    }

    /// Drops the current generation of a stripe, and tells the neighbors to do the same.
    pub(super) fn retire_stripe(&mut self, context: &mut Context, index: usize) {
        let stripe = &mut context.stripes[index];
        if !stripe.is_untrusted {
            stripe.dead_generation = stripe.route.generation;
            stripe.retire_up_to(stripe.route.generation, context.now);
        }
        let parent = stripe
            .parent
            .filter(|link| context.links.contains_key(link));
        self.set_route(context, index, parent, StripeRoute::default());
    }
}
