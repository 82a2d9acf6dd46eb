//! Heartbeats and failure detection.
//!
//! Heartbeats are rare, because each costs a packet. But a peer's neighbors expect them at
//! different moments, and the first to miss one tells its own neighbors, many of which share the
//! failed peer. Each then checks for itself.

use std::time::Duration;

use super::{OverlayMessage, OverlayTimer};
use crate::links::Link;
use crate::{Channel, CloseReason, Context, Instant, LinkId};

/// A heartbeat may leave this much early, so that one wakeup serves several links.
const HEARTBEAT_BATCH_WINDOW: Duration = Duration::from_millis(200);
/// Keeps idle heartbeats, and a ping after a lost one, within a NAT's timeout of 30 s.
const IDLE_INTERVAL_FACTOR: u32 = 3;
const PING_GRACE: Duration = Duration::from_millis(5);
/// A failure that this many neighbors have reported is not reported again.
const SUFFICIENT_HINT_COUNT: u8 = 2;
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
    /// The neighbors that have reported the same failure meanwhile.
    hint_count: u8,
}

/// Whether each end of a link has said that its heartbeats are rare. They are while the other end
/// takes neither edits nor announcements from it.
#[derive(Default)]
pub(crate) struct HeartbeatModes {
    is_sending_idle: bool,
    is_receiving_idle: bool,
}

fn scale_interval(interval: Duration, is_idle: bool) -> Duration {
    interval * if is_idle { IDLE_INTERVAL_FACTOR } else { 1 }
}

impl Link {
    /// Returns whether the answer to a ping is late. That is too little to move routes, but new
    /// requests should go elsewhere.
    pub fn is_ping_overdue(&self, now: Instant) -> bool {
        self.ping.is_some_and(|ping| {
            ping.count > 1 || now - ping.sent_at > self.round_trip * 9 / 8 + PING_GRACE
        })
    }
}

impl Context {
    /// Returns how long an immediate answer on `link` may take.
    pub(crate) fn get_reply_timeout(&self, link: &Link) -> Duration {
        link.round_trip * 3 / 2 + Duration::from_millis(40) + self.get_reply_allowance(link)
    }

    fn get_ping_deadline(&self, link: &Link, heartbeat_interval: Duration) -> Instant {
        match link.ping {
            None => {
                link.received_at
                    + scale_interval(heartbeat_interval, link.heartbeats.is_receiving_idle)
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
    pub(crate) fn is_reliable_reporter(&self) -> bool {
        !self.get_capacity().is_congested && !self.is_too_slow_to_relay()
    }

    pub(super) fn handle_failure_hint(&mut self, link: LinkId, key_prefix: [u8; 4]) {
        let suspect = self
            .links
            .iter()
            .find(|(_, state)| state.peer.0.starts_with(&key_prefix));
        if let Some((&suspect, _)) = suspect.filter(|_| self.links[&link].is_trusted) {
            self.check_link(suspect);
            if let Some(ping) = self
                .links
                .get_mut(&suspect)
                .and_then(|state| state.ping.as_mut())
            {
                ping.hint_count = ping.hint_count.saturating_add(1);
            }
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
            } else {
                self.send_heartbeat_if_due(link, interval);
            }
        }
        let list_deadlines = |link: &Link| {
            [
                Some(self.get_ping_deadline(link, interval)),
                Some(link.sent_at + scale_interval(interval, link.heartbeats.is_sending_idle)),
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

    fn send_heartbeat_if_due(&mut self, link: LinkId, interval: Duration) {
        let is_idle = !self.is_subscriber(link);
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        let was_idle = state.heartbeats.is_sending_idle;
        let is_due = state.sent_at + scale_interval(interval, was_idle && is_idle)
            <= self.now + HEARTBEAT_BATCH_WINDOW;
        if is_due || was_idle && !is_idle {
            state.heartbeats.is_sending_idle = is_idle;
            self.send_deferred(
                link,
                if is_idle {
                    OverlayMessage::IdleHeartbeat
                } else {
                    OverlayMessage::Heartbeat
                },
            );
        }
        if is_due {
            self.metrics.add("heartbeats", "sent", 1);
            self.flush_datagram(link);
        }
    }

    pub(super) fn handle_heartbeat(&mut self, link: LinkId, is_idle: bool) {
        if let Some(state) = self.links.get_mut(&link) {
            state.heartbeats.is_receiving_idle = is_idle;
        }
    }

    pub(super) fn handle_ping(&mut self, link: LinkId) {
        // The neighbor may have missed the `IdleHeartbeat`.
        if let Some(state) = self.links.get_mut(&link) {
            state.heartbeats.is_sending_idle = false;
        }
        self.send(link, Channel::Datagram, OverlayMessage::Pong);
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
            let is_news = state
                .ping
                .is_some_and(|ping| ping.hint_count < SUFFICIENT_HINT_COUNT);
            self.metrics.add("links", "unresponsive", 1);
            self.advance_overlay_timer(OverlayTimer::Selection, SLOW_PING_INTERVAL);
            self.on_link_changed(link);
            self.suspect_congestion();
            // In an alert, the neighbors are pinging already.
            if is_news
                && self.now >= self.status.alert_until
                && self.is_trusted(&peer)
                && self.is_reliable_reporter()
            {
                let key_prefix = std::array::from_fn(|index| peer.0[index]);
                for neighbor in self.list_usable_link_ids() {
                    self.send(
                        neighbor,
                        Channel::Datagram,
                        OverlayMessage::FailureHint(key_prefix),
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
            hint_count: state.ping.map_or(0, |ping| ping.hint_count),
        });
        let timeout = self.get_reply_timeout(&self.links[&link]);
        self.send(link, Channel::Datagram, OverlayMessage::Ping);
        self.flush_datagram(link);
        self.advance_overlay_timer(OverlayTimer::Liveness, timeout);
    }
}
