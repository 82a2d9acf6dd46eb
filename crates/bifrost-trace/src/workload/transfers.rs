//! Transfer history: honest trade, and the ring's false and real uploads.

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::churn::Schedule;
use super::{Stream, WorkloadOptions, create_rng, draw_arrival_times};
use crate::{Action, Event};

/// Median of the log-normal size of one transfer: a part of one video.
const MEDIAN_TRANSFER_BYTES: f64 = 100e6;
/// Standard deviation of the logarithm of transfer sizes and of upload activity.
const LOG_SIGMA: f64 = 1.2;
/// What one fake identity claims to have received from another: 1 TB.
const FALSE_CLAIM_BYTES: u64 = 1_000_000_000_000;
/// Fake identities that each one claims to have received from. Those that really upload claim
/// to have received from all.
const FALSE_CLAIMS_PER_SYBIL: usize = 4;
/// Number of transfers among which the ring's real uploads are split.
const RING_UPLOAD_COUNT: usize = 4;

/// Returns the events at time 0. Both sides log each transfer.
pub(super) fn generate_prior_transfers(options: &WorkloadOptions) -> Vec<Event> {
    let mut rng = create_rng(options.seed, Stream::PriorTransfers);
    let (peer_count, sybil_count) = (options.peer_count, options.sybil_count);
    let activity = WeightedIndex::new((0..peer_count).map(|_| draw_log_normal(&mut rng)))
        .expect("peer_count is at least 1");
    let mut events = Vec::new();
    for downloader in 0..peer_count {
        for _ in 0..options.uploaders_per_peer {
            let byte_count = draw_transfer_bytes(&mut rng);
            add_transfer(
                &mut events,
                0,
                rng.sample(&activity),
                downloader,
                byte_count,
            );
        }
    }
    for sybil in 0..sybil_count {
        let is_real_uploader = options.ring_upload_bytes > 0 && sybil < RING_UPLOAD_COUNT;
        let claim_count = if is_real_uploader {
            sybil_count
        } else {
            FALSE_CLAIMS_PER_SYBIL
        };
        for offset in 1..=claim_count.min(sybil_count - 1) {
            let uploader = peer_count + (sybil + offset) % sybil_count;
            add_transfer(
                &mut events,
                0,
                uploader,
                peer_count + sybil,
                FALSE_CLAIM_BYTES,
            );
        }
        if is_real_uploader {
            let byte_count = options.ring_upload_bytes / RING_UPLOAD_COUNT.min(sybil_count) as u64;
            let downloader = rng.random_range(0..peer_count);
            add_transfer(&mut events, 0, peer_count + sybil, downloader, byte_count);
        }
    }
    events
}

/// Returns transfers between honest peers that are online at the time.
pub(super) fn generate_ongoing_transfers(
    options: &WorkloadOptions,
    schedule: &Schedule,
) -> Vec<Event> {
    const MAX_DRAW_COUNT: usize = 1000;
    const MIN_UPTIME_MS: u64 = 2000;
    let mut rng = create_rng(options.seed, Stream::OngoingTransfers);
    let mut events = Vec::new();
    for t_ms in draw_arrival_times(
        options.transfers_per_minute,
        0,
        options.get_duration_ms(),
        &mut rng,
    ) {
        let byte_count = draw_transfer_bytes(&mut rng);
        let mut online_peers = (0..MAX_DRAW_COUNT)
            .map(|_| rng.random_range(0..options.peer_count))
            .filter(|&peer| schedule.is_online(peer, t_ms, MIN_UPTIME_MS));
        if let (Some(uploader), Some(downloader)) = (online_peers.next(), online_peers.next()) {
            add_transfer(&mut events, t_ms, uploader, downloader, byte_count);
        }
    }
    events
}

fn add_transfer(
    events: &mut Vec<Event>,
    t_ms: u64,
    uploader: usize,
    downloader: usize,
    byte_count: u64,
) {
    if uploader == downloader {
        return;
    }
    for (peer, partner, uploaded_bytes, downloaded_bytes) in [
        (uploader, downloader, byte_count, 0),
        (downloader, uploader, 0, byte_count),
    ] {
        events.push(Event {
            t_ms,
            action: Action::Transfer {
                peer,
                partner,
                uploaded_bytes,
                downloaded_bytes,
            },
        });
    }
}

fn draw_transfer_bytes(rng: &mut ChaCha8Rng) -> u64 {
    (MEDIAN_TRANSFER_BYTES * draw_log_normal(rng)) as u64
}

fn draw_log_normal(rng: &mut ChaCha8Rng) -> f64 {
    (LOG_SIGMA * rng.sample::<f64, _>(StandardNormal)).exp()
}
