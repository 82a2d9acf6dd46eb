//! Acknowledged pushes: every hop towards a root, and every hop on a lossy link.
//!
//! One retransmission on the same link is much faster than an announcement and a pull. On a far
//! link even that is too slow, so a second copy follows the first at once.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::encode;

use super::{BroadcastMessage, BroadcastTimer, Tag};
use crate::link::Link;
use crate::message::Message;
use crate::peer::Timer;
use crate::{LinkId, MAX_DATAGRAM_BYTES, Peer};

const MAX_UNACKNOWLEDGED_COUNT: usize = 1024;
/// Each first copy pays for one more, so that undetected congestion at most doubles the traffic.
const MAX_RETRANSMISSION_CREDIT: usize = 128;
/// Copies on a lossy link, after which announcements take over.
const MAX_COPY_COUNT: u8 = 4;
/// The same for an untrusted neighbor, which may only pretend to lose packets, and for a parent on
/// a link without loss, after which the edit takes another stripe.
const MIN_COPY_COUNT: u8 = 2;
/// A lossy link with a longer round trip gets a second copy without a timeout.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(50);
/// Keeps the second copy out of the first one's packet.
const SECOND_COPY_DELAY: Duration = Duration::from_millis(1);
/// Allowance for processing and jitter on a lossy link.
const ACKNOWLEDGEMENT_GRACE: Duration = Duration::from_millis(6);

/// One hop of an edit on a stripe.
#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub stripe: u8,
    pub is_to_root: bool,
}

/// The pushes that await an acknowledgement, each with the number of copies sent so far.
pub(super) type UnacknowledgedPushes = BTreeMap<(Tag, LinkId), (Hop, u8)>;

impl Peer {
    /// Pushes a recent edit to each of `links`, in order.
    pub(super) fn push_edit(&mut self, tag: Tag, hop: Hop, links: Vec<LinkId>) {
        let credit = &mut self.broadcast.retransmission_credit;
        *credit = (*credit + links.len()).min(MAX_RETRANSMISSION_CREDIT);
        self.send_copies(tag, hop, links, 1);
    }

    /// Returns whether redundancy helps on `link`. It would only lengthen a queue.
    pub(super) fn needs_redundancy(&self, link: &Link) -> bool {
        self.is_link_lossy(link)
            && !self.get_capacity().is_congested
            && !link.get_capacity().is_congested
            && !self.is_too_slow_to_relay()
    }

    fn send_copies(&mut self, tag: Tag, hop: Hop, links: Vec<LinkId>, copy_number: u8) {
        let Some(recent_edit) = self.broadcast.recent.get(tag).filter(|_| !links.is_empty()) else {
            return;
        };
        let (stripe, edit, priority) =
            (hop.stripe, recent_edit.packed.clone(), recent_edit.priority);
        let bytes = encode(&Message::from(match hop.is_to_root {
            true => BroadcastMessage::PushToRoot { stripe, edit },
            false => BroadcastMessage::Push { stripe, edit },
        }));
        let request = encode(&Message::from(BroadcastMessage::AcknowledgementRequest(
            tag,
        )));
        // A larger edit travels on a reliable stream.
        let is_datagram = bytes.len() + request.len() <= MAX_DATAGRAM_BYTES;
        // A queued edit has not left, so its acknowledgement is not due.
        let can_track = self.broadcast.queue.is_empty()
            && self.broadcast.unacknowledged.len() < MAX_UNACKNOWLEDGED_COUNT;
        if is_datagram && can_track {
            self.test_burst_delay(&links, bytes.len());
        }
        for link in &links {
            let Some(state) = self.links.get(link).filter(|_| can_track) else {
                continue;
            };
            let is_redundant = is_datagram && self.needs_redundancy(state);
            let is_far = state.round_trip > MAX_NEAR_ROUND_TRIP || hop.is_to_root;
            let allowance = self.get_reply_allowance(state);
            let timeout = match is_redundant {
                true if is_far && copy_number == 1 && allowance.is_zero() => SECOND_COPY_DELAY,
                true => state.round_trip * 9 / 8 + ACKNOWLEDGEMENT_GRACE + allowance,
                false if hop.is_to_root => self.get_reply_timeout(state),
                false => continue,
            };
            if !hop.is_to_root {
                self.send_deferred(*link, BroadcastMessage::AcknowledgementRequest(tag));
            }
            (self.broadcast.unacknowledged).insert((tag, *link), (hop, copy_number));
            let timer = BroadcastTimer::Acknowledgement(tag, *link);
            self.set_timer(Timer::Broadcast(timer), timeout);
        }
        self.enqueue_push(priority, bytes, links);
    }

    pub(super) fn handle_push_acknowledgement(&mut self, link: LinkId, tag: Tag) {
        if self.broadcast.unacknowledged.remove(&(tag, link)).is_some() {
            self.cancel_timer(Timer::Broadcast(BroadcastTimer::Acknowledgement(tag, link)));
        }
    }

    pub(super) fn handle_missing_acknowledgement(&mut self, tag: Tag, link: LinkId) {
        let Some((hop, copy_count)) = self.broadcast.unacknowledged.remove(&(tag, link)) else {
            return;
        };
        let max_copy_count = match self.links.get(&link).filter(|state| state.is_responsive) {
            Some(state) if self.needs_redundancy(state) && state.is_trusted => MAX_COPY_COUNT,
            Some(state) if self.needs_redundancy(state) || hop.is_to_root => MIN_COPY_COUNT,
            _ => 0,
        };
        if copy_count >= max_copy_count || hop.is_to_root {
            self.check_link(link);
        }
        if copy_count < max_copy_count
            && (self.broadcast.retransmission_credit > 0 || hop.is_to_root)
        {
            self.broadcast.retransmission_credit =
                self.broadcast.retransmission_credit.saturating_sub(1);
            self.metrics.add("pushes", "retransmitted", 1);
            self.send_copies(tag, hop, vec![link], copy_count + 1);
        } else if hop.is_to_root {
            self.metrics.add("pushes", "rerouted", 1);
            self.send_on_new_stripe(tag, Some(link));
        }
    }
}
