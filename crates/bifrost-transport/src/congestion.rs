//! Cubic, except that it ignores random loss.
//!
//! A loss counts as congestion if the round trip shows a queue, or if losses are frequent, as they
//! are at a bottleneck without a buffer. The simulator's `transport/stream.rs` models the same rule.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, Cubic, CubicConfig};

/// A smoothed round trip above this multiple of the shortest one shows a queue.
const MAX_ROUND_TRIP_RATIO: f64 = 1.25;
const MAX_RANDOM_LOSS_RATE: f64 = 0.05;
/// The loss rate is a moving average over about this many bytes.
const LOSS_WINDOW_BYTES: f64 = 256.0 * 1024.0;

pub(crate) struct LossTolerantCubicConfig(pub Arc<CubicConfig>);

#[derive(Clone)]
struct LossTolerantCubic {
    cubic: Cubic,
    loss_rate: f64,
    has_queue: bool,
}

impl ControllerFactory for LossTolerantCubicConfig {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(LossTolerantCubic {
            cubic: Cubic::new(self.0.clone(), now, current_mtu),
            loss_rate: 0.0,
            has_queue: false,
        })
    }
}

impl LossTolerantCubic {
    fn update_loss_rate(&mut self, byte_count: u64, is_lost: bool) {
        let weight = (byte_count as f64 / LOSS_WINDOW_BYTES).min(1.0);
        self.loss_rate += weight * (f64::from(is_lost) - self.loss_rate);
    }
}

impl Controller for LossTolerantCubic {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.update_loss_rate(bytes, false);
        self.has_queue = rtt.get() > rtt.min().mul_f64(MAX_ROUND_TRIP_RATIO);
        self.cubic.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent_congestion: bool,
        lost_bytes: u64,
    ) {
        self.update_loss_rate(lost_bytes, true);
        let is_ecn_mark = lost_bytes == 0;
        if is_persistent_congestion
            || is_ecn_mark
            || self.has_queue
            || self.loss_rate > MAX_RANDOM_LOSS_RATE
        {
            (self.cubic).on_congestion_event(now, sent, is_persistent_congestion, lost_bytes);
        }
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.cubic.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_a_queue_only_rare_loss_keeps_the_window() {
        let keeps_window = |is_persistent, lost_bytes| {
            let now = Instant::now();
            let mut controller = Arc::new(LossTolerantCubicConfig(Arc::default())).build(now, 1200);
            controller.on_congestion_event(now, now, is_persistent, lost_bytes);
            controller.window() == controller.initial_window()
        };
        assert!(keeps_window(false, 2400));
        assert!(!keeps_window(false, 24_000));
        assert!(!keeps_window(false, 0));
        assert!(!keeps_window(true, 2400));
    }
}
