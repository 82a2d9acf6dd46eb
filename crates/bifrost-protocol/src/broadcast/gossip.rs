//! Gossip with a fixed fan-out, for edits that no stripe carries.
//!
//! It needs no routes, so it works while roots are being replaced. It costs each relay several
//! copies, and ends wherever a stripe has already delivered the edit.

use rand::seq::SliceRandom;

use super::{BroadcastMessage, Tag};
use crate::{Context, LinkId};

/// A fast relay gossips to this many of its nearest fast relays, and to as many others. A slow one
/// gossips to one of each.
const RELAY_FAN_OUT: usize = 3;
/// The same for the peer that starts the gossip.
const FIRST_FAN_OUT: usize = 6;

impl Context {
    /// Sends a recent edit, which came from `source`, to some relays, and to the neighbors whose
    /// first announcer this peer is. Beyond a budget, only announcements spread it.
    pub(super) fn gossip_edit(&mut self, tag: Tag, source: Option<LinkId>) {
        let Some(edit) = self.broadcast.recent.get_mut(tag) else {
            return;
        };
        if std::mem::replace(&mut edit.is_gossiped, true)
            || !self.broadcast.gossip_budget.try_take(self.now, 1.0)
        {
            return;
        }
        let min_uplink_kbps = self.compute_fast_uplink_kbps() / 3;
        let fan_out = match source {
            None => FIRST_FAN_OUT,
            _ if self.accepts_inbound() && self.get_capacity().uplink_kbps >= min_uplink_kbps => {
                RELAY_FAN_OUT
            }
            _ => self.accepts_inbound().into(),
        };
        let list_neighbors = || {
            (self.list_broadcast_neighbors()).filter(|(link, state, _)| {
                state.is_usable() && !state.is_ping_overdue(self.now) && Some(*link) != source
            })
        };
        let mut candidates: Vec<_> = list_neighbors()
            .map(|(link, state, _)| {
                let is_fast =
                    state.is_backbone() && state.get_capacity().uplink_kbps >= min_uplink_kbps;
                (!is_fast, !state.is_trusted, state.round_trip, link)
            })
            .collect();
        let mut subscribers: Vec<_> = list_neighbors()
            .filter(|(.., neighbor)| neighbor.announcements.is_first_announcer())
            .map(|(link, ..)| link)
            .collect();
        candidates.sort_unstable();
        let fast_count = candidates.partition_point(|(is_slow, ..)| !is_slow);
        candidates.truncate(fast_count.max(2 * fan_out));
        let near_count = fan_out.min(candidates.len());
        candidates[near_count..].shuffle(&mut self.rng);
        candidates.truncate(2 * fan_out);
        // The far copies leave first.
        let mut links: Vec<_> = candidates
            .into_iter()
            .rev()
            .map(|(.., link)| link)
            .collect();
        subscribers.retain(|link| !links.contains(link));
        links.extend(subscribers);
        self.metrics.add(
            "pushes",
            if source.is_none() {
                "gossip_started"
            } else {
                "gossiped"
            },
            1,
        );
        self.send_edit(tag, links, BroadcastMessage::Flood);
    }
}
