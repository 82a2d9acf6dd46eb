//! The start of an edit's broadcast, and the check that its stripe really carries it.
//!
//! An acknowledgement shows only that the first hop is alive. So the publisher asks a few neighbors
//! for a receipt once the root's push reaches them. Without one, it tries another stripe.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::retransmission::Hop;
use super::{BroadcastMessage, BroadcastTimer, Tag};
use crate::runtime::Timer;
use crate::{Channel, Context, LinkId};

/// Limit on the edits that await a receipt.
const MAX_PUBLICATION_COUNT: usize = 64;
/// Limit on one neighbor's unanswered requests for receipts.
const MAX_RECEIPT_REQUEST_COUNT: usize = 16;
/// Allowance for jitter and processing before a receipt is overdue.
const RECEIPT_GRACE: Duration = Duration::from_millis(25);
/// A root sends its near children's copies last: up to 100 copies at 20 Mbit/s.
const ROOT_QUEUE_DELAY_PER_BYTE: Duration = Duration::from_micros(40);
/// The time for which a publisher avoids a stripe that failed it.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
/// A neighbor gets a direct copy only if the stripe takes this long, and the copy gains this much.
const MIN_REMOTE_DELAY_MS: u16 = 150;
const MIN_DIRECT_COPY_GAIN: Duration = Duration::from_millis(15);
/// The direct copies of one edit occupy the uplink for at most this time.
const MAX_DIRECT_SEND_TIME: Duration = Duration::from_millis(5);
/// A younger stripe has not reached all peers.
const STRIPE_FORMATION_TIME: Duration = Duration::from_secs(2);

/// An edit that awaits a receipt.
pub(super) struct Publication {
    stripe: usize,
    observers: Vec<LinkId>,
}

#[derive(Default)]
pub(super) struct PublicationState {
    unconfirmed: BTreeMap<Tag, Publication>,
    /// The edits for which neighbors await this peer's receipt, oldest first.
    receipt_requests: Vec<(LinkId, Tag)>,
}

impl PublicationState {
    pub fn remove_link(&mut self, link: LinkId) {
        self.receipt_requests.retain(|request| request.0 != link);
    }

    fn add_receipt_request(&mut self, link: LinkId, tag: Tag) {
        let requests = &mut self.receipt_requests;
        if requests.iter().filter(|request| request.0 == link).count() >= MAX_RECEIPT_REQUEST_COUNT
        {
            requests.extract_if(.., |request| request.0 == link).next();
        }
        requests.push((link, tag));
    }
}

impl Context {
    /// Starts the broadcast of a recent edit.
    pub(super) fn start_edit_broadcast(&mut self, tag: Tag) {
        let Some(index) = self.send_on_new_stripe(tag, None) else {
            return self.gossip_edit(tag, None);
        };
        let is_forming = self.broadcast.stripes[index].get_age(self.now) < STRIPE_FORMATION_TIME;
        if is_forming || self.is_failure_spreading() {
            self.gossip_edit(tag, None);
        }
        self.request_receipts(tag, index);
        self.send_direct_copies(tag, index);
    }

    /// Spares the neighbors that would get the edit last, and their descendants, the way to the root.
    fn send_direct_copies(&mut self, tag: Tag, index: usize) {
        let Some(edit) = self.broadcast.recent.get(tag) else {
            return;
        };
        let route = self.broadcast.stripes[index].route;
        let mut receivers: Vec<_> = (self.list_broadcast_neighbors())
            .filter_map(|(link, state, neighbor)| {
                let offer = neighbor.routes.offers[index];
                let delay_ms = route.delay_ms.saturating_add(offer.delay_ms);
                let lead =
                    Duration::from_millis(delay_ms.into()).saturating_sub(state.round_trip / 2);
                let is_useful = state.is_usable()
                    && offer.generation == route.generation
                    && neighbor.routes.subscriptions >> index & 1 == 0
                    && delay_ms >= MIN_REMOTE_DELAY_MS
                    && lead >= MIN_DIRECT_COPY_GAIN;
                is_useful.then(|| {
                    (
                        Reverse((state.is_trusted, delay_ms)),
                        link,
                        u8::try_from(lead.as_millis()).unwrap_or(u8::MAX),
                    )
                })
            })
            .collect();
        receivers.sort_unstable();
        let send_time = self.get_capacity().compute_send_time(edit.packed_bytes);
        receivers.truncate(MAX_DIRECT_SEND_TIME.div_duration_f32(send_time) as usize);
        for (_, link, lead_ms) in receivers
            .into_iter()
            .take(self.config.broadcast.direct_copy_count)
        {
            self.push_edit(
                tag,
                Hop::FromRoot {
                    stripe: index as u8,
                    lead_ms,
                },
                vec![link],
            );
        }
    }

    fn request_receipts(&mut self, tag: Tag, index: usize) {
        let stripe = &self.broadcast.stripes[index];
        let (Some(parent), Some(edit)) = (stripe.parent, self.broadcast.recent.get(tag)) else {
            return;
        };
        // Relays may delay an edit that is over its rate, on any stripe.
        if edit.priority.is_over_rate()
            || !self.broadcast.queue.is_empty()
            || self.broadcast.publications.unconfirmed.len() >= MAX_PUBLICATION_COUNT
        {
            return;
        }
        let parent_delay_ms = (self.broadcast.neighbors.get(&parent))
            .map_or(0, |neighbor| neighbor.routes.offers[index].delay_ms);
        let mut observers: Vec<_> = (self.list_broadcast_neighbors())
            .filter(|(link, state, neighbor)| {
                *link != parent
                    && state.is_trusted
                    && state.is_usable()
                    && neighbor.routes.offers[index].generation == stripe.route.generation
                    && neighbor.routes.subscriptions >> index & 1 == 0
            })
            .map(|(link, state, neighbor)| {
                let delay_ms = neighbor.routes.offers[index].delay_ms;
                // A descendant of the parent gets the edit even if the root does not.
                let may_bypass_root = parent_delay_ms != 0 && delay_ms > parent_delay_ms;
                let delay =
                    Duration::from_millis(u64::from(delay_ms) + u64::from(stripe.route.delay_ms));
                (
                    may_bypass_root,
                    delay.max(state.round_trip / 2) + state.round_trip / 2,
                    link,
                )
            })
            .collect();
        observers.sort_unstable();
        observers.truncate(self.config.broadcast.receipt_count);
        // One observer alone may have failed itself.
        let [(_, first_delay, _), (_, second_delay, _), ..] = observers[..] else {
            return;
        };
        let timeout = first_delay.max(second_delay) + self.get_publication_grace(edit.packed_bytes);
        let observers: Vec<_> = observers.into_iter().map(|(.., link)| link).collect();
        for link in &observers {
            self.send(
                *link,
                Channel::Datagram,
                BroadcastMessage::ReceiptRequest(tag),
            );
        }
        let publication = Publication {
            stripe: index,
            observers,
        };
        self.broadcast
            .publications
            .unconfirmed
            .insert(tag, publication);
        self.set_timer(Timer::Broadcast(BroadcastTimer::Receipt(tag)), timeout);
    }

    /// Returns how much later than its route's delay an edit of `size_bytes` may return from a root.
    pub(crate) fn get_publication_grace(&self, size_bytes: usize) -> Duration {
        RECEIPT_GRACE + ROOT_QUEUE_DELAY_PER_BYTE * size_bytes as u32 + 2 * self.get_pull_delay()
    }

    pub(super) fn handle_receipt_request(&mut self, link: LinkId, tag: Tag) {
        match self.broadcast.recent.get(tag) {
            Some(_) => self.send(link, Channel::Datagram, BroadcastMessage::Receipt(tag)),
            None => self.broadcast.publications.add_receipt_request(link, tag),
        }
    }

    /// A stripe delivered the edit with `tag`.
    pub(super) fn send_receipts(&mut self, tag: Tag) {
        let requests = &mut self.broadcast.publications.receipt_requests;
        let requests: Vec<_> = requests
            .extract_if(.., |request| request.1 == tag)
            .collect();
        for (link, _) in requests {
            self.send(link, Channel::Datagram, BroadcastMessage::Receipt(tag));
        }
    }

    pub(super) fn handle_push_receipt(&mut self, link: LinkId, tag: Tag) {
        let unconfirmed = &mut self.broadcast.publications.unconfirmed;
        if unconfirmed
            .get(&tag)
            .is_some_and(|publication| publication.observers.contains(&link))
        {
            unconfirmed.remove(&tag);
            self.cancel_timer(Timer::Broadcast(BroadcastTimer::Receipt(tag)));
        }
    }

    pub(super) fn handle_missing_receipt(&mut self, tag: Tag) {
        if let Some(publication) = self.broadcast.publications.unconfirmed.get(&tag) {
            self.metrics.add("pushes", "unconfirmed", 1);
            self.reroute_edit(tag, publication.stripe);
        }
    }

    /// Stripe `failed_index` did not carry the edit with `tag`. After a second failure, or while
    /// other stripes fail too, the edit is also gossiped.
    pub(super) fn reroute_edit(&mut self, tag: Tag, failed_index: usize) {
        self.broadcast.publications.unconfirmed.remove(&tag);
        self.metrics.add("pushes", "rerouted", 1);
        let has_failed_before = (self.broadcast.recent.get(tag))
            .is_some_and(|edit| edit.forwarded_stripes.count_ones() > 1);
        let stripes = &mut self.broadcast.stripes;
        stripes[failed_index].avoided_until = self.now + AVOIDANCE_DURATION;
        let failed_link = stripes[failed_index].parent;
        if let Some(link) = failed_link {
            self.handle_push_acknowledgement(link, tag);
            self.check_link(link);
        }
        self.check_relay_links();
        match self.send_on_new_stripe(tag, failed_link) {
            Some(index) if !has_failed_before && !self.is_failure_spreading() => {
                self.request_receipts(tag, index)
            }
            _ => self.gossip_edit(tag, None),
        }
    }
}
