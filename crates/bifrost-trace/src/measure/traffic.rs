//! Byte accounting.

use super::report::{TrafficSummary, divide_or_zero};

/// Daily figures are for a peer that is online this share of the time.
const DAILY_ONLINE_SHARE: f64 = 0.4;
const DAY_US: f64 = 86_400e6;
const HOUR_US: f64 = 3600e6;

#[derive(Clone, Copy, Default)]
pub(super) struct PeerTraffic {
    pub sent_bytes: u64,
    pub online_us: u64,
}

#[derive(Default)]
pub(super) struct Traffic {
    pub peers: Vec<PeerTraffic>,
    pub steady_received_bytes: u64,
    pub catch_up_received_bytes: u64,
    pub return_count: u64,
    pub missed_winner_count: u64,
}

impl Traffic {
    pub fn summarize(&self, duration_us: u64, honest_edit_count: u64) -> TrafficSummary {
        let online_us = self.peers.iter().map(|peer| peer.online_us as f64).sum();
        let sent_bytes = self.peers.iter().map(|peer| peer.sent_bytes).sum();
        let mut send_rates: Vec<_> = (self.peers.iter())
            .filter(|peer| peer.online_us > duration_us / 4)
            .map(|peer| peer.sent_bytes as f64 / peer.online_us as f64)
            .collect();
        send_rates.sort_by(|left, right| right.total_cmp(left));
        let compute_mean = |rates: &[f64]| divide_or_zero(rates.iter().sum(), rates.len() as f64);
        let busiest_rates = &send_rates[..send_rates.len().div_ceil(100)];

        let compute_daily_mb =
            |bytes: f64| divide_or_zero(bytes, online_us) * DAILY_ONLINE_SHARE * DAY_US / 1e6;
        let (steady_bytes, catch_up_bytes) = (
            self.steady_received_bytes as f64,
            self.catch_up_received_bytes as f64,
        );
        let bytes_per_missed_winner =
            divide_or_zero(catch_up_bytes, self.missed_winner_count as f64);
        let missed_edits_per_day = divide_or_zero(honest_edit_count as f64, duration_us as f64)
            * (1.0 - DAILY_ONLINE_SHARE)
            * DAY_US;
        TrafficSummary {
            steady_received_bytes: self.steady_received_bytes,
            catch_up_received_bytes: self.catch_up_received_bytes,
            catch_up_bytes_per_return: divide_or_zero(catch_up_bytes, self.return_count as f64),
            catch_up_bytes_per_missed_winner: bytes_per_missed_winner,
            sent_bytes,
            mean_online_peer_count: divide_or_zero(online_us, duration_us as f64),
            mean_sent_mb_per_online_hour: divide_or_zero(sent_bytes as f64, online_us) * HOUR_US
                / 1e6,
            busiest_percent_sent_ratio: divide_or_zero(
                compute_mean(busiest_rates),
                compute_mean(&send_rates),
            ),
            measured_mb_per_day: compute_daily_mb(steady_bytes + catch_up_bytes),
            estimated_mb_per_day: compute_daily_mb(steady_bytes)
                + bytes_per_missed_winner * missed_edits_per_day / 1e6,
        }
    }
}
