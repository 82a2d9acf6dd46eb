//! The detection of links that lose packets.
//!
//! The transport reports gaps in the datagram counters. Both ends then treat the link as lossy,
//! until enough datagrams have passed without another gap.

use std::time::Duration;

use super::OverlayMessage;
use crate::link::Link;
use crate::{Channel, LinkId, Peer};

/// A link is lossy for this many datagrams after a loss: 87% of the time at a loss of 1%, and 18%
/// at 0.1%.
const LOSSY_DATAGRAM_COUNT: u16 = 200;
/// The first datagrams of a link can overtake its handshake, and are then dropped.
const MIN_LINK_AGE: Duration = Duration::from_secs(1);
/// Above one loss in this many datagrams on links that seemed sound, the cause is this peer's own.
const TOLERATED_DATAGRAMS_PER_LOSS: u32 = 300;
/// The excess of such losses at which all links count as lossy, and its limit.
const MIN_EXCESS_LOSS_COUNT: u32 = 2;
const MAX_EXCESS_LOSS_COUNT: u32 = 8;

/// How long a link still counts as lossy.
#[derive(Default)]
pub(crate) struct LinkLoss {
    remaining_datagram_count: u16,
}

/// The evidence that this peer's own access link loses packets. A few bad neighbors add little,
/// because links that are known to be lossy do not count.
#[derive(Default)]
pub(super) struct AccessLinkLoss {
    /// A leaky bucket, in datagrams.
    level: u32,
    is_lossy: bool,
}

impl Peer {
    /// Returns whether packets on `link` need redundancy.
    pub(crate) fn is_link_lossy(&self, link: &Link) -> bool {
        link.loss.remaining_datagram_count > 0 || self.overlay.access_link_loss.is_lossy
    }

    /// A packet was sent or received on `link`.
    pub(crate) fn count_packet(&mut self, link: LinkId) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        if state.loss.remaining_datagram_count > 0 {
            state.loss.remaining_datagram_count -= 1;
        } else if state.is_trusted {
            let loss = &mut self.overlay.access_link_loss;
            loss.level = loss.level.saturating_sub(1);
            loss.is_lossy &= loss.level > 0;
        }
    }

    /// A datagram from the neighbor on `link` did not arrive.
    pub(crate) fn handle_datagram_loss(&mut self, link: LinkId) {
        let state = self.links.get(&link);
        let Some(state) = state.filter(|state| self.now - state.opened_at >= MIN_LINK_AGE) else {
            return;
        };
        self.metrics.add("links", "datagram_lost", 1);
        if state.loss.remaining_datagram_count < LOSSY_DATAGRAM_COUNT * 3 / 4 {
            self.send(link, Channel::Datagram, OverlayMessage::Loss);
            self.mark_link_lossy(link);
        }
        self.suspect_congestion_after_loss();
    }

    pub(super) fn mark_link_lossy(&mut self, link: LinkId) {
        let Some(state) = self.links.get_mut(&link) else {
            return;
        };
        let remaining_count = &mut state.loss.remaining_datagram_count;
        if std::mem::replace(remaining_count, LOSSY_DATAGRAM_COUNT) == 0 && state.is_trusted {
            let loss = &mut self.overlay.access_link_loss;
            loss.level = (loss.level + TOLERATED_DATAGRAMS_PER_LOSS)
                .min(MAX_EXCESS_LOSS_COUNT * TOLERATED_DATAGRAMS_PER_LOSS);
            loss.is_lossy |= loss.level > MIN_EXCESS_LOSS_COUNT * TOLERATED_DATAGRAMS_PER_LOSS;
        }
    }
}
