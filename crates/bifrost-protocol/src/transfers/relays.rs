//! The relays within two links of this peer, and the choice of the next step towards a key.
//!
//! A *relay* is a member that accepts inbound links. Identities that cost nothing are not members,
//! so they cannot attract walks. Relays tell each other which relays their neighbors are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::{Transfers, TransfersTimer};
use crate::links::Link;
use crate::message::transfers::{KeyPrefix, TransfersMessage, Walk};
use crate::runtime::Timer;
use crate::{Channel, Context, LinkId};

/// A younger link may be one for a single fetch, so it is not announced, and walks avoid it.
const MIN_STABLE_LINK_AGE: Duration = Duration::from_secs(10);

/// Changes are collected for this long.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);

/// Limit on the relays that one neighbor can announce.
const MAX_ANNOUNCED_COUNT: usize = 128;

const TYPICAL_RELAY_LINK_COUNT: usize = 30;

const LARGE_MEMBER_COUNT: usize = 24_000;

#[derive(Default)]
pub(super) struct RelayState {
    /// The relays that each neighbor has announced. An update can be lost, which costs a walk one
    /// needless step or one target.
    tables: BTreeMap<LinkId, Vec<KeyPrefix>>,
    /// The relays that this peer has announced, by the link to each. Each of those has the list.
    announced: BTreeMap<LinkId, KeyPrefix>,
}

/// A walk uses a neighbor of a later class only when it has visited all of the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum NeighborClass {
    StableRelay,
    NewRelay,
    Trusted,
    Untrusted,
}

impl Transfers {
    /// Returns the link towards the peer nearest to the key of `walk` among the unvisited ones within
    /// two links, and that peer if it is not the neighbor itself.
    pub(super) fn choose_next_step(
        &self,
        context: &Context,
        walk: &Walk,
    ) -> Option<(LinkId, Option<KeyPrefix>)> {
        let rank_link = |(&link, state): (&LinkId, &Link)| {
            let prefix = KeyPrefix::from(&state.peer);
            if !state.is_usable() || walk.visited.contains(&prefix) {
                return None;
            }
            let table = (self.relays.tables.get(&link)).map_or(&[][..], Vec::as_slice);
            let (mut best_distance, mut next_relay) = (prefix.compute_distance(walk.key), None);
            for relay in table {
                let distance = relay.compute_distance(walk.key);
                if distance < best_distance
                    && !walk.visited.contains(relay)
                    && !walk.unreachable.contains(relay)
                {
                    (best_distance, next_relay) = (distance, Some(*relay));
                }
            }
            // Of several neighbors that lead to one relay, that with the fewest links is least busy.
            let class = self.classify_neighbor(context, state);
            Some((class, best_distance, next_relay, table.len(), link))
        };
        let (_, _, next_relay, _, link) = context.links.iter().filter_map(rank_link).min()?;
        Some((link, next_relay))
    }

    /// Interpolates the targets of a walk between the values for the smallest community, and for
    /// one of [`LARGE_MEMBER_COUNT`]. There, each step sees only a tenth of the relays, so two
    /// short walks towards one key often have no target in common.
    pub(super) fn scale_target_count(&self, context: &Context, counts: RangeInclusive<u8>) -> u8 {
        let member_count = context.roles.get_grant_count().min(LARGE_MEMBER_COUNT);
        let range_length = usize::from(counts.end() - counts.start());
        counts.start() + (range_length * member_count / LARGE_MEMBER_COUNT) as u8
    }

    /// Returns the factor by which this peer's links let it relay more than a typical relay.
    pub(super) fn get_relay_capacity_factor(&self) -> usize {
        self.relays
            .announced
            .len()
            .div_ceil(TYPICAL_RELAY_LINK_COUNT)
            .max(1)
    }

    /// Returns a random link to a neighbor of the best class.
    pub(super) fn choose_random_step(&mut self, context: &mut Context) -> Option<LinkId> {
        let mut links = context.list_usable_link_ids();
        links.shuffle(&mut context.rng);
        (links.into_iter()).min_by_key(|link| {
            (self.classify_neighbor(context, &context.links[link])).max(NeighborClass::NewRelay)
        })
    }

    pub(super) fn handle_relay_changes(
        &mut self,
        link: LinkId,
        added: Vec<KeyPrefix>,
        removed: Vec<KeyPrefix>,
    ) {
        let table = self.relays.tables.entry(link).or_default();
        let removed: BTreeSet<_> = removed.into_iter().collect();
        table.retain(|relay| !removed.contains(relay));
        let free_count = MAX_ANNOUNCED_COUNT - table.len();
        table.extend(added.into_iter().take(free_count));
    }

    pub(super) fn remove_relay_link(&mut self, context: &mut Context, link: LinkId) {
        self.relays.tables.remove(&link);
        self.schedule_relay_announcement(context);
    }

    pub(super) fn schedule_relay_announcement(&mut self, context: &mut Context) {
        let timer = Timer::Transfers(TransfersTimer::AnnounceRelays);
        context.advance_timer(timer, ANNOUNCEMENT_DELAY);
    }

    /// Sends the whole list on each link that became stable, and the changes on the others.
    pub(super) fn announce_relays(&mut self, context: &mut Context) {
        let has_new_link = (context.links.values())
            .any(|state| context.now - state.opened_at < MIN_STABLE_LINK_AGE);
        let is_relay = self.is_report_relay(context);
        let current: BTreeMap<_, _> = (context.links.iter())
            .filter(|(_, state)| is_relay && state.closes_at.is_none())
            .filter(|(_, state)| {
                self.classify_neighbor(context, state) == NeighborClass::StableRelay
            })
            .map(|(&link, state)| (link, KeyPrefix::from(&state.peer)))
            .take(MAX_ANNOUNCED_COUNT)
            .collect();
        let previous = std::mem::replace(&mut self.relays.announced, current.clone());
        let subtract = |left: &BTreeMap<LinkId, KeyPrefix>, right: &BTreeMap<_, _>| -> Vec<_> {
            let entries = left.iter().filter(|(link, _)| !right.contains_key(*link));
            entries.map(|(_, prefix)| *prefix).collect()
        };
        let (added, removed) = (subtract(&current, &previous), subtract(&previous, &current));
        for &link in current.keys() {
            if !previous.contains_key(&link) {
                let message = TransfersMessage::Relays {
                    added: current.values().copied().collect(),
                    removed: Vec::new(),
                };
                context.send(link, Channel::Datagram, message);
            } else if !added.is_empty() || !removed.is_empty() {
                let (added, removed) = (added.clone(), removed.clone());
                context.send_deferred(link, TransfersMessage::Relays { added, removed });
            }
        }
        if has_new_link {
            self.schedule_relay_announcement(context);
        }
    }

    pub(super) fn is_report_relay(&self, context: &Context) -> bool {
        context.accepts_inbound() && context.roles.is_member(&context.peer_id())
    }

    fn classify_neighbor(&self, context: &Context, link: &Link) -> NeighborClass {
        // A link that this peer dialed proves nothing, since it may have crossed a NAT by hole punching.
        let accepts_inbound =
            (link.status).map_or(!link.is_inbound, |status| status.accepts_inbound);
        if !link.is_trusted {
            NeighborClass::Untrusted
        } else if !accepts_inbound || !context.roles.is_member(&link.peer) {
            NeighborClass::Trusted
        } else if context.now - link.opened_at < MIN_STABLE_LINK_AGE {
            NeighborClass::NewRelay
        } else {
            NeighborClass::StableRelay
        }
    }
}
