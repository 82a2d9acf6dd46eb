//! The pauses that a peer demands of an untrusted neighbor, and the violation of ignoring them.
//!
//! Neither loss nor delay may incriminate an honest guest. So a demand travels reliably, and counts
//! only once the neighbor has confirmed it.

use std::ops::Range;
use std::time::Duration;

use crate::events::PeerEvent;
use crate::message::membership::{MembershipMessage, RequestKind};
use crate::message::{Busy, BusyResource};
use crate::{Channel, Context, Instant, LinkId};

/// Datagrams that were sent before a confirmation arrive at most this long after it.
const REORDERING_GRACE: Duration = Duration::from_secs(2);
/// A neighbor that asks again, and has not confirmed a demand of this age, ignores it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
/// A neighbor that is no suspect may ignore one pause in this time: a custodian that lacks the base
/// of an endorsed edit cannot tell it from an unendorsed one.
const IGNORED_PAUSE_INTERVAL: Duration = Duration::from_secs(120);
/// Limit on a pause, so that one demand cannot silence a guest.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// The pauses on one link, in both directions.
#[derive(Default)]
pub(crate) struct Pauses {
    /// By [`RequestKind`].
    demands: [Demand; 4],
    tolerated_at: Option<Instant>,
    /// By [`RequestKind`], the time before which this peer sends no request.
    own_pause_ends: [Instant; 4],
}

#[derive(Default)]
struct Demand {
    unconfirmed_since: Option<Instant>,
    /// The times at which the neighbor knows that it must not ask.
    enforced: Range<Instant>,
}

impl Pauses {
    /// Returns the time before which this peer must send no request of `kind`.
    pub fn get_own_pause_end(&self, kind: RequestKind) -> Instant {
        self.own_pause_ends[kind as usize]
    }

    /// Ends the pause for `kind` in both directions, because one side has invited a request.
    pub fn end_pause(&mut self, kind: RequestKind) {
        self.demands[kind as usize].enforced.end = Instant(0);
        self.own_pause_ends[kind as usize] = Instant(0);
    }
}

impl Context {
    /// Refuses a request of the neighbor on `link`.
    pub(crate) fn send_busy(
        &mut self,
        link: LinkId,
        resource: BusyResource,
        retry_after: Duration,
    ) {
        // An author repeats an unanswered custody request soon anyway.
        let channel = match resource {
            BusyResource::Custody(_) => Channel::Datagram,
            _ => Channel::Control,
        };
        let retry_after_ms = u32::try_from(retry_after.as_millis()).unwrap_or(u32::MAX);
        self.record_unpaced_refusal();
        self.send(
            link,
            channel,
            Busy {
                resource,
                retry_after_ms,
            },
        );
    }

    /// Demands `pause` of the neighbor on `link`, whose request this peer refuses. Closes the link
    /// if the neighbor keeps ignoring such demands. Trusted neighbors are exempt.
    pub(crate) fn demand_pause(&mut self, link: LinkId, kind: RequestKind, pause: Duration) {
        let (now, is_suspect) = (self.now, self.is_suspect_link(link));
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        let demand = &mut state.pauses.demands[kind as usize];
        let is_demand_in_flight = match demand.unconfirmed_since {
            Some(time) => now - time < CONFIRMATION_TIMEOUT,
            None => now < demand.enforced.start,
        };
        if state.is_trusted || pause <= REORDERING_GRACE || is_demand_in_flight {
            return;
        }
        let pause = pause.min(MAX_PAUSE);
        let is_ignored =
            demand.unconfirmed_since.replace(now).is_some() || demand.enforced.contains(&now);
        demand.enforced = now + CONFIRMATION_TIMEOUT..now + pause;
        let is_violation = is_ignored
            && (is_suspect
                || (state.pauses.tolerated_at.replace(now))
                    .is_some_and(|time| now - time < IGNORED_PAUSE_INTERVAL));
        if is_violation {
            let label = match kind {
                RequestKind::Custody | RequestKind::UnendorsedCustody => "ignored_custody_pause",
                RequestKind::Endorsement => "ignored_endorsement_pause",
                RequestKind::Push => "ignored_push_pause",
            };
            self.push_event(PeerEvent::PauseIgnored(link, label));
        } else {
            self.send_busy(link, BusyResource::Requests(kind), pause);
        }
    }

    pub(crate) fn handle_pause(&mut self, link: LinkId, kind: RequestKind, pause: Duration) {
        if let Some(state) = self.links.get_mut(&link) {
            state.pauses.own_pause_ends[kind as usize] = self.now + pause.min(MAX_PAUSE);
            self.send(
                link,
                Channel::Control,
                MembershipMessage::PauseConfirmation(kind),
            );
        }
    }

    pub(crate) fn handle_pause_confirmation(&mut self, link: LinkId, kind: RequestKind) {
        if let Some(state) = self.links.get_mut(&link)
            && let demand = &mut state.pauses.demands[kind as usize]
            && demand.unconfirmed_since.take().is_some()
        {
            demand.enforced.start = self.now + REORDERING_GRACE;
        }
    }

    /// Returns whether the neighbor on `link` has demanded a pause for `kind` that has not ended.
    pub(crate) fn is_link_paused(&self, link: LinkId, kind: RequestKind) -> bool {
        (self.links.get(&link)).is_some_and(|link| self.now < link.pauses.get_own_pause_end(kind))
    }
}
