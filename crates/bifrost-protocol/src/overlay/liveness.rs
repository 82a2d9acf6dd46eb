//! Heartbeats and failure detection.
//!
//! Heartbeats are rare, because each costs a packet. But a peer's neighbors expect them at
//! different moments, and the first to miss one tells its own neighbors, many of which share the
//! failed peer. Each then checks for itself.

use std::time::Duration;

use super::{OverlayMessage, OverlayTimer};
use crate::link::Link;
use crate::{Channel, CloseReason, Instant, LinkId, Peer};

/// A heartbeat may leave this much early, so that one wakeup serves several links.
const HEARTBEAT_BATCH_WINDOW: Duration = Duration::from_millis(200);
/// Allowance for jitter before a heartbeat counts as missing.
const HEARTBEAT_GRACE: Duration = Duration::from_millis(150);
/// Unanswered pings after which a neighbor is unresponsive. One could be packet loss.
const UNRESPONSIVE_PING_COUNT: u8 = 2;
/// The same on a lossy link, and where either end is congested.
const LOSSY_UNRESPONSIVE_PING_COUNT: u8 = 4;
const CONGESTED_UNRESPONSIVE_PING_COUNT: u8 = 7;
/// Unanswered pings after which a link closes.
const TIMEOUT_PING_COUNT: u8 = 10;

const SLOW_PING_INTERVAL: Duration = Duration::from_secs(1);

/// Pings that the neighbor has not answered.
#[derive(Clone, Copy)]
pub(crate) struct PendingPing {
    sent_at: Instant,
    count: u8,
}

impl Peer {
    /// Returns how long an immediate answer on `link` may take.
    pub(crate) fn get_reply_timeout(&self, link: &Link) -> Duration {
        link.round_trip * 3 / 2 + Duration::from_millis(40) + self.get_reply_allowance(link)
    }

    fn get_ping_deadline(&self, link: &Link, heartbeat_interval: Duration) -> Instant {
        match link.ping {
            None => {
                link.received_at
                    + heartbeat_interval
                    + HEARTBEAT_GRACE
                    + self.get_reply_allowance(link)
            }
            Some(ping) if link.is_responsive => ping.sent_at + self.get_reply_timeout(link),
            Some(ping) => ping.sent_at + SLOW_PING_INTERVAL,
        }
    }

    /// Something arrived on `link`.
    pub(crate) fn record_activity(&mut self, link: LinkId) {
        self.count_packet(link);
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        state.received_at = self.now;

        state.ping = None;
        if !std::mem::replace(&mut state.is_responsive, true) {
            self.on_link_changed(link);
        }
    }

    /// Pings the neighbor on `link` now, because something suggests that it failed.
    pub(crate) fn check_link(&mut self, link: LinkId) {
        if self
            .links
            .get(&link)
            .is_some_and(|state| state.ping.is_none())
        {
            self.send_ping(link);
        }
    }

    /// Returns whether a neighbor's silence is more likely its own fault than this peer's.
    pub(crate) fn is_reliable_witness(&self) -> bool {
        !self.get_capacity().is_congested && !self.is_too_slow_to_relay()
    }

    pub(super) fn handle_suspicion(&mut self, link: LinkId, key_prefix: [u8; 4]) {
        let suspect = self
            .links
            .iter()
            .find(|(_, state)| state.peer.0.starts_with(&key_prefix));
        if let Some((&suspect, _)) = suspect.filter(|_| self.links[&link].is_trusted) {
            self.check_link(suspect);
        }
    }

    pub(super) fn check_liveness(&mut self) {
        let interval = Duration::from_millis(self.config.overlay.heartbeat_interval_ms);
        for link in self.list_link_ids() {
            let Some(state) = self.links.get(&link) else {
                continue;
            };
            if state.closes_at.is_some_and(|time| time <= self.now) {
                self.close_link(link, CloseReason::Surplus);
            } else if self.get_ping_deadline(state, interval) <= self.now {
                self.handle_silence(link);
            } else if state.sent_at + interval <= self.now + HEARTBEAT_BATCH_WINDOW {
                self.metrics.add("heartbeats", "sent", 1);
                self.send(link, Channel::Datagram, OverlayMessage::Heartbeat);
                self.flush_datagram(link);
            }
        }
        let list_deadlines = |link: &Link| {
            [
                Some(self.get_ping_deadline(link, interval)),
                Some(link.sent_at + interval),
                link.closes_at,
            ]
        };
        if let Some(deadline) = self.links.values().flat_map(list_deadlines).flatten().min() {
            self.advance_overlay_timer(
                OverlayTimer::Liveness,
                (deadline - self.now).max(Duration::from_millis(1)),
            );
        }
    }

    fn handle_silence(&mut self, link: LinkId) {
        let unresponsive_ping_count = match self.links.get(&link) {
            Some(state)
                if self.get_capacity().is_congested || state.get_capacity().is_congested =>
            {
                CONGESTED_UNRESPONSIVE_PING_COUNT
            }
            Some(state) if self.is_link_lossy(state) => LOSSY_UNRESPONSIVE_PING_COUNT,
            _ => UNRESPONSIVE_PING_COUNT,
        };
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        let ping_count = state.ping.map_or(0, |ping| ping.count);
        if ping_count >= TIMEOUT_PING_COUNT {
            return self.close_link(link, CloseReason::Timeout);
        }
        if ping_count >= unresponsive_ping_count
            && std::mem::replace(&mut state.is_responsive, false)
        {
            let peer = state.peer;
            self.metrics.add("links", "unresponsive", 1);
            self.advance_overlay_timer(OverlayTimer::Selection, SLOW_PING_INTERVAL);
            self.on_link_changed(link);
            self.suspect_congestion();
            if self.is_trusted(&peer) && self.is_reliable_witness() {
                let key_prefix = std::array::from_fn(|index| peer.0[index]);
                for neighbor in self.list_usable_link_ids() {
                    self.send(
                        neighbor,
                        Channel::Datagram,
                        OverlayMessage::Suspicion(key_prefix),
                    );
                }
            }
        }
        self.send_ping(link);
    }

    fn send_ping(&mut self, link: LinkId) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        state.ping = Some(PendingPing {
            sent_at: self.now,
            count: state.ping.map_or(1, |ping| ping.count + 1),
        });
        let timeout = self.get_reply_timeout(&self.links[&link]);
        self.send(link, Channel::Datagram, OverlayMessage::Ping);
        self.flush_datagram(link);
        self.advance_overlay_timer(OverlayTimer::Liveness, timeout);
    }
}
