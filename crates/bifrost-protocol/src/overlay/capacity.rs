//! The speed of this peer's access link, and the work that a slow peer gives up.
//!
//! Echo requests travel with an early and a late copy of a pushed edit. The difference of their
//! delays is the time that the copies between them took to leave. Jitter and busy neighbors add
//! noise of either sign, so only the smallest of several samples counts.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::round_trip::EchoPurpose;
use crate::link::Link;
use crate::{Instant, LinkId, Peer};

const SAMPLE_COUNT: usize = 8;
/// The time between tests, and the same while a higher sample awaits confirmation.
const TEST_INTERVAL: Duration = Duration::from_secs(4);
const QUICK_TEST_INTERVAL: Duration = Duration::from_millis(200);
/// Processing and jitter, which say nothing about the access link.
const IGNORED_DELAY: Duration = Duration::from_millis(1);
/// A smaller burst takes too little time to measure.
const MIN_BURST_BYTES: usize = 600;
/// A child typically waits for five copies of 300 bytes before its own.
const BYTES_AHEAD: u32 = 1500;
/// Without evidence for this long, the send delay halves, so that children return and test it.
const SEND_DELAY_LIFETIME: Duration = Duration::from_secs(90);
/// The range of a send delay that is not zero; about 6 Mbit/s to 190 kbit/s.
const MIN_SEND_DELAY_MS: u8 = 2;
const MAX_SEND_DELAY_MS: u8 = 64;
/// Above this send delay, a peer accepts proportionally fewer inbound links.
const FULL_LINK_COUNT_SEND_DELAY_MS: u8 = 8;
/// The send delay at which it stops relaying.
const NO_RELAY_SEND_DELAY_MS: u8 = 16;
/// After this peer has sent or received a large frame, its queue says nothing about the cost of a push.
const BULK_DRAIN_TIME: Duration = Duration::from_secs(5);
const MIN_BULK_BYTES: usize = 16 * 1024;
/// What congestion adds to the delay of a route.
const CONGESTION_COST_MS: u16 = 200;
const MAX_REPLY_ALLOWANCE: Duration = Duration::from_millis(500);

/// What a peer says of its access link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// How long a push waits behind the copies for other children: zero, or a power of two.
    pub send_delay_ms: u8,
    /// Whether all packets are waiting in a queue at present.
    pub is_congested: bool,
}

/// The latest test: the bytes between its two copies, and the delays of their echoes so far.
#[derive(Default)]
struct BurstTest {
    burst_bytes: usize,
    delays: [Option<Duration>; 2],
}

#[derive(Default)]
pub(super) struct SendDelayState {
    delay_ms: u8,
    expires_at: Instant,
    samples: VecDeque<Duration>,
    test: BurstTest,
    test_allowed_at: Instant,
    bulk_drained_at: Instant,
}

impl Capacity {
    /// Returns the delay to assume for a route through the peer with this capacity.
    pub(crate) fn get_cost_ms(&self) -> u16 {
        u16::from(self.send_delay_ms) + u16::from(self.is_congested) * CONGESTION_COST_MS
    }
}

impl Link {
    pub fn get_capacity(&self) -> Capacity {
        self.status
            .map(|status| status.capacity)
            .unwrap_or_default()
    }
}

/// Rounds `delay` down to a value of [`Capacity::send_delay_ms`].
fn quantize_send_delay(delay: Duration) -> u8 {
    match delay.as_millis().min(MAX_SEND_DELAY_MS.into()) as u8 {
        delay_ms if delay_ms < MIN_SEND_DELAY_MS => 0,
        delay_ms => 1 << delay_ms.ilog2(),
    }
}

impl Peer {
    pub(crate) fn get_capacity(&self) -> Capacity {
        Capacity {
            send_delay_ms: self.overlay.send_delay.delay_ms,
            is_congested: self.overlay.congestion.is_congested,
        }
    }

    /// Returns how much longer than usual an answer on `link` may wait in either end's queue.
    pub(crate) fn get_reply_allowance(&self, link: &Link) -> Duration {
        let cost_ms = self.get_capacity().get_cost_ms() + link.get_capacity().get_cost_ms();
        (Duration::from_millis(cost_ms.into()) * 4).min(MAX_REPLY_ALLOWANCE)
    }

    /// Returns whether this peer's send delay is at least `min_delay_ms`, and a third of the relays
    /// around it are much faster. Where all are slow, giving work away helps nobody.
    pub(crate) fn is_bottleneck(&self, min_delay_ms: u8) -> bool {
        let delay_ms = self.get_capacity().send_delay_ms;
        let list_relays =
            || (self.links.values()).filter(|link| link.is_trusted && link.accepts_inbound());
        let is_faster = |link: &&Link| link.get_capacity().get_cost_ms() * 4 <= delay_ms.into();
        delay_ms >= min_delay_ms
            && list_relays().filter(is_faster).count() * 3 > list_relays().count()
    }

    /// Returns whether the access link is too slow for anything but this peer's own traffic.
    pub(crate) fn is_too_slow_to_relay(&self) -> bool {
        self.is_bottleneck(NO_RELAY_SEND_DELAY_MS)
    }

    /// Returns how many inbound links the access link can serve.
    pub(crate) fn get_inbound_link_limit(&self) -> usize {
        let limit = self.config.overlay.max_inbound_link_count;
        if !self.is_bottleneck(FULL_LINK_COUNT_SEND_DELAY_MS) {
            return limit;
        }
        limit.div_ceil((self.get_capacity().send_delay_ms / FULL_LINK_COUNT_SEND_DELAY_MS).into())
    }

    pub(crate) fn record_bulk_frame(&mut self, size_bytes: usize) {
        if size_bytes >= MIN_BULK_BYTES {
            self.overlay.send_delay.bulk_drained_at = self.now + BULK_DRAIN_TIME;
        }
    }

    /// This peer is about to send a message of `size_bytes` to each of `links`, in order. Measures
    /// how long that takes, if a test is due.
    pub(crate) fn test_burst_delay(&mut self, links: &[LinkId], size_bytes: usize) {
        if self.now < self.overlay.send_delay.test_allowed_at {
            return;
        }
        // A slow neighbor would add its own delay, and an untrusted one any that it likes.
        let is_suitable = |index: &usize| {
            self.links
                .get(&links[*index])
                .is_some_and(|state| state.is_trusted && state.get_capacity().get_cost_ms() == 0)
        };
        let indexes: Vec<_> = (0..links.len()).filter(is_suitable).collect();
        let choice_count = indexes.len().div_ceil(4);
        let early = indexes[..choice_count].choose(&mut self.rng);
        let late = indexes[indexes.len() - choice_count..].choose(&mut self.rng);
        let Some((&early, &late)) = early.zip(late) else {
            return;
        };
        let burst_bytes = (late - early) * size_bytes;
        if burst_bytes >= MIN_BURST_BYTES {
            let state = &mut self.overlay.send_delay;
            state.test_allowed_at = self.now + TEST_INTERVAL;
            state.test = BurstTest {
                burst_bytes,
                delays: [None; 2],
            };
            self.add_echo_request(
                links[early],
                EchoPurpose::Burst {
                    is_late_copy: false,
                },
            );
            self.add_echo_request(links[late], EchoPurpose::Burst { is_late_copy: true });
        }
    }

    /// One echo of the current burst test came `delay` later than usual.
    pub(super) fn record_burst_delay(&mut self, delay: Duration, is_late_copy: bool) {
        let is_valid = self.is_free_of_catch_up();
        let state = &mut self.overlay.send_delay;
        state.test.delays[usize::from(is_late_copy)] = Some(delay).filter(|_| is_valid);
        let [Some(early_delay), Some(late_delay)] = state.test.delays else {
            return;
        };
        state.test.delays = [None; 2];
        let sample = late_delay.saturating_sub(early_delay + IGNORED_DELAY) * BYTES_AHEAD
            / state.test.burst_bytes as u32;
        state.samples.truncate(SAMPLE_COUNT - 1);
        state.samples.push_front(sample);
        let delay_ms = quantize_send_delay(*state.samples.iter().min().unwrap_or(&sample));
        if state.samples.len() == SAMPLE_COUNT && delay_ms >= state.delay_ms {
            self.set_send_delay(delay_ms);
        } else if quantize_send_delay(sample) > state.delay_ms {
            state.test_allowed_at = self.now + QUICK_TEST_INTERVAL;
        }
    }

    /// Congestion continues, so the send delay is higher than the samples show.
    pub(super) fn double_send_delay(&mut self) {
        if self.is_free_of_catch_up() {
            let delay_ms = self.overlay.send_delay.delay_ms * 2;
            self.set_send_delay(delay_ms.clamp(FULL_LINK_COUNT_SEND_DELAY_MS, MAX_SEND_DELAY_MS));
        }
    }

    pub(super) fn expire_send_delay(&mut self) {
        let state = &mut self.overlay.send_delay;
        if state.delay_ms > 0 && self.now >= state.expires_at {
            state.samples.clear();
            let half = Duration::from_millis((state.delay_ms / 2).into());
            self.set_send_delay(quantize_send_delay(half));
        }
    }

    /// A catch-up, in either direction, fills any link.
    fn is_free_of_catch_up(&self) -> bool {
        self.is_ready() && self.now >= self.overlay.send_delay.bulk_drained_at
    }

    fn set_send_delay(&mut self, delay_ms: u8) {
        if std::mem::replace(&mut self.overlay.send_delay.delay_ms, delay_ms) < delay_ms {
            self.metrics.add("congestion", "send_delay_raised", 1);
        }
        self.overlay.send_delay.expires_at = self.now + SEND_DELAY_LIFETIME;
        self.send_status_to_all();
    }
}
