//! The measurement of each link's round-trip time.
//!
//! The handshake gives a first value, but it includes signature checks, and whatever else both
//! peers were doing at their start. Routes depend on the value, so it is measured again.

use std::time::Duration;

use rand::Rng;

use super::OverlayMessage;
use crate::{Channel, Instant, LinkId, Peer};

/// The interval between tests is the link's age, within these bounds.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(120);

pub(crate) struct RoundTripTest {
    due_at: Instant,
    /// The number and the time of the unanswered request.
    request: Option<(u8, Instant)>,
}

impl RoundTripTest {
    pub fn new(now: Instant) -> Self {
        Self {
            due_at: now + MIN_INTERVAL,
            request: None,
        }
    }
}

impl Peer {
    /// Sends the requests that are due. A request and its reply each stand in for a heartbeat.
    pub(super) fn test_round_trips(&mut self) {
        let mut requests = Vec::new();
        for (link, state) in self
            .links
            .iter_mut()
            .filter(|(_, state)| state.round_trip_test.due_at <= self.now)
        {
            let number = self.rng.next_u32() as u8;
            let interval = (self.now - state.opened_at).clamp(MIN_INTERVAL, MAX_INTERVAL);
            state.round_trip_test = RoundTripTest {
                due_at: self.now + interval,
                request: Some((number, self.now)),
            };
            requests.push((*link, number));
        }
        for (link, number) in requests {
            self.send(link, Channel::Datagram, OverlayMessage::EchoRequest(number));
        }
    }

    /// A lower sample counts at once. A higher one is mostly queueing, and counts little.
    pub(super) fn handle_echo_reply(&mut self, link: LinkId, number: u8) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        if let Some((_, sent_at)) = state
            .round_trip_test
            .request
            .take_if(|(expected, _)| *expected == number)
        {
            let sample = self.now - sent_at;
            let known = state.round_trip;
            state.round_trip = sample.min((known * 7 + sample.min(known * 2)) / 8);
        }
    }
}
