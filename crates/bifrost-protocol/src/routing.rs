//! Messages to a peer that is not a neighbor and whose address is unknown.
//!
//! A *search* spreads as a random tree with a fixed budget of peers, each of which checks its own
//! neighbors for the target. The target answers with a signature, and the link ids that the answer
//! collects on its way form a source route. Intermediate peers keep no state but rate limits.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bifrost_record::{Payload, PeerId, RecordKind, Signed, encode};
use rand::RngExt;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::admission::EndorsementMessage;
use crate::authority::InviteMessage;
use crate::message::Violation;
use crate::moderation::ModerationMessage;
use crate::overlay::is_plausible_address;
use crate::source_route::{SourceRoute, check_hop_count};
use crate::sync::ArchiveMessage;
use crate::token_bucket::TokenBucket;
use crate::{Channel, Instant, LinkId, Peer};

/// Limit on the intermediate peers of a route.
const MAX_HOP_COUNT: usize = 8;
/// Limit on the keys that one search looks for.
pub(crate) const MAX_SEARCH_KEYS: usize = 16;
/// The neighbors among which each peer divides the remaining budget.
const SEARCH_FAN_OUT: usize = 6;
/// The budget of a first search: it covers a community of a few hundred online peers.
const MIN_SEARCH_BUDGET: usize = 32;
/// With about 25 neighbors checked per visited peer, this covers 16,000 online peers.
const MAX_SEARCH_BUDGET: usize = 1024;
/// The IP bytes that a search costs for each peer that it visits.
const SEARCH_BYTES_PER_PEER: f64 = 100.0;
/// The bytes per second that a neighbor may cause in the network, without and with trust.
const RELAY_BYTES_PER_SECOND: [f64; 2] = [200.0, 20_000.0];
const RELAY_BURST_BYTES: f64 = 100_000.0;
/// Limit on the searches, own or answered, and on the routes that a peer caches.
const MAX_CACHED_COUNT: usize = 64;
/// The round-trip time that is assumed for a link between two other peers.
const HOP_ROUND_TRIP: Duration = Duration::from_millis(90);
/// A route whose check stays unanswered for this long is broken.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// A route of four hops breaks after about 10 minutes, because each peer on it can leave.
const ROUTE_LIFETIME: Duration = Duration::from_secs(300);

/// The messages that find and use routes.
#[derive(Debug, Serialize, Deserialize)]
pub enum RoutingMessage {
    Search {
        nonce: [u8; 8],
        target: SearchTarget,
        /// The number of peers that the search may visit after the receiver.
        budget: u16,
        return_path: Vec<u64>,
    },
    Forward {
        route: SourceRoute<u64>,
        content: RoutedContent,
    },
}

/// The peers that answer a search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SearchTarget {
    KeyPrefixes(Vec<[u8; 4]>),
    Moderators,
}

/// What a route carries.
#[derive(Debug, Serialize, Deserialize)]
pub enum RoutedContent {
    Found(Signed<Presence>),
    Invite(InviteMessage),
    Endorsement(EndorsementMessage),
    Moderation(ModerationMessage),
    Archive(ArchiveMessage),
    /// Asks for a `Found` with this nonce, which shows that the route still works.
    Check([u8; 8]),
}

/// The answer to a search.
#[derive(Debug, Serialize, Deserialize)]
pub struct Presence {
    pub peer: PeerId,
    pub nonce: [u8; 8],
    /// Where `peer` accepts links. Only a member states it, so that a guest can reach it directly.
    pub address: Option<SocketAddr>,
}

/// A way to reach one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub link: LinkId,
    path: Vec<u64>,
}

/// A route that a search found.
struct KnownRoute {
    peer: PeerId,
    route: Route,
    /// The time of the last answer along the route, and how long that answer took.
    confirmed_at: Instant,
    round_trip: Duration,
    address: Option<SocketAddr>,
    /// The time of the first check since `confirmed_at`.
    checked_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct RoutingState {
    /// The nonce, target and start time of each search or check.
    own_searches: VecDeque<([u8; 8], SearchTarget, Instant)>,
    answered_nonces: VecDeque<[u8; 8]>,
    routes: VecDeque<KnownRoute>,
    relay_limits: BTreeMap<(LinkId, bool), TokenBucket>,
}

impl Payload for Presence {
    const KIND: RecordKind = RecordKind::Presence;
    const NAME: &'static str = "presence";

    fn get_signer(&self) -> PeerId {
        self.peer
    }
}

impl Route {
    /// Returns the route to the neighbor on `link`.
    pub fn from_link(link: LinkId) -> Self {
        Self {
            link,
            path: Vec::new(),
        }
    }

    /// Returns whether the other end is the neighbor itself.
    pub fn is_direct(&self) -> bool {
        self.path.is_empty()
    }
}

impl SearchTarget {
    /// Returns the target that matches the first [`MAX_SEARCH_KEYS`] of `keys`.
    pub(crate) fn from_keys(keys: &[PeerId]) -> Self {
        let get_prefix = |key: &PeerId| std::array::from_fn(|index| key.0[index]);
        Self::KeyPrefixes(keys.iter().take(MAX_SEARCH_KEYS).map(get_prefix).collect())
    }
}

/// Appends `item`, and drops the oldest one if `queue` already has `limit` items.
pub(crate) fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, limit: usize) {
    if queue.len() >= limit {
        queue.pop_front();
    }
    queue.push_back(item);
}

impl Peer {
    /// Returns the link to `peer`, or else the route that a recent search found.
    pub(crate) fn find_route(&self, peer: &PeerId) -> Option<Route> {
        let link = self
            .find_link(peer)
            .filter(|link| self.links[link].is_responsive);
        link.map(Route::from_link)
            .or_else(|| Some(self.find_known_route(peer)?.route.clone()))
    }

    /// Returns the address at which `peer` said, in answer to a search, that it accepts links.
    pub(crate) fn find_stated_address(&self, peer: &PeerId) -> Option<SocketAddr> {
        self.find_known_route(peer)?.address
    }

    fn find_known_route(&self, peer: &PeerId) -> Option<&KnownRoute> {
        self.routing.routes.iter().find(|known| {
            known.peer == *peer
                && self.now - known.confirmed_at < ROUTE_LIFETIME
                && (known.checked_at).is_none_or(|time| self.now - time < CHECK_TIMEOUT)
        })
    }

    /// Renews the route to `peer` if it still works. That costs two packets per hop, where a new
    /// search costs one per visited peer.
    pub(crate) fn check_route(&mut self, peer: &PeerId) {
        let mut routes = self.routing.routes.iter_mut();
        if let Some(known) = routes.find(|known| known.peer == *peer) {
            known.checked_at.get_or_insert(self.now);
            let route = known.route.clone();
            let nonce = self.register_search(SearchTarget::from_keys(&[*peer]));
            self.send_routed(&route, RoutedContent::Check(nonce));
        }
    }

    /// Returns the nonce that answers to a new search for `target` must carry.
    fn register_search(&mut self, target: SearchTarget) -> [u8; 8] {
        let nonce = self.rng.random();
        let state = &mut self.routing;
        push_bounded(&mut state.answered_nonces, nonce, MAX_CACHED_COUNT);
        push_bounded(
            &mut state.own_searches,
            (nonce, target, self.now),
            MAX_CACHED_COUNT,
        );
        nonce
    }

    /// Returns the measured round-trip time of `route`, or else one that it is unlikely to exceed.
    pub(crate) fn estimate_round_trip(&self, route: &Route) -> Duration {
        let mut routes = self.routing.routes.iter();
        if let Some(known) = routes.find(|known| known.route == *route && !route.is_direct()) {
            return known.round_trip;
        }
        let first_hop = self
            .links
            .get(&route.link)
            .map_or(HOP_ROUND_TRIP, |link| link.round_trip);
        first_hop + HOP_ROUND_TRIP * route.path.len() as u32
    }

    /// Drops the route to `peer`, which did not answer.
    pub(crate) fn remove_route(&mut self, peer: &PeerId) {
        self.routing.routes.retain(|known| known.peer != *peer);
    }

    /// Starts a search, whose budget doubles with `failure_count`. Each answer adds a route.
    pub(crate) fn start_search(&mut self, target: SearchTarget, failure_count: u32) {
        let initial_budget = (self.roles.get_grant_count() / 64).max(MIN_SEARCH_BUDGET);
        let budget = (initial_budget << failure_count.min(2)).min(MAX_SEARCH_BUDGET);
        let nonce = self.register_search(target.clone());
        self.metrics.add("searches", "started", 1);
        self.spread_search(None, nonce, &target, budget, &[]);
    }

    /// Sends `content` along `route`, without acknowledgement.
    pub(crate) fn send_routed(&mut self, route: &Route, content: RoutedContent) {
        let message = RoutingMessage::Forward {
            route: SourceRoute::new(route.path.clone()),
            content,
        };
        self.send(route.link, Channel::Datagram, message);
    }

    pub(crate) fn handle_routing_message(
        &mut self,
        link: LinkId,
        message: RoutingMessage,
    ) -> Result<(), Violation> {
        match message {
            RoutingMessage::Search {
                nonce,
                target,
                budget,
                return_path,
            } => {
                if matches!(&target, SearchTarget::KeyPrefixes(keys) if keys.len() > MAX_SEARCH_KEYS)
                {
                    return Err(Violation(format!(
                        "a search has over {MAX_SEARCH_KEYS} keys"
                    )));
                }
                check_hop_count(return_path.len(), 0..=MAX_HOP_COUNT)?;
                self.handle_search(link, nonce, &target, budget.into(), return_path);
                Ok(())
            }
            RoutingMessage::Forward { mut route, content } => {
                route.check_length(MAX_HOP_COUNT)?;
                let Some(&next_link) = route.path.last() else {
                    let route = Route {
                        link,
                        path: route.return_path,
                    };
                    // A neighbor that only relayed the content is not responsible for it.
                    return self
                        .handle_routed_content(&route, content)
                        .or_else(|violation| {
                            if route.is_direct() {
                                Err(violation)
                            } else {
                                Ok(())
                            }
                        });
                };
                route.advance_to(route.path.len() - 1, link.0);
                let message = RoutingMessage::Forward { route, content };
                let cost_bytes = encode(&message).len() as f64 + SEARCH_BYTES_PER_PEER;
                let now = self.now;
                if self.get_relay_limit(link).try_take(now, cost_bytes) {
                    self.send(LinkId(next_link), Channel::Datagram, message);
                }
                Ok(())
            }
        }
    }

    pub(crate) fn remove_routing_link(&mut self, link: LinkId) {
        self.routing.relay_limits.retain(|(id, _), _| *id != link);
        self.routing.routes.retain(|known| known.route.link != link);
    }

    fn handle_routed_content(
        &mut self,
        route: &Route,
        content: RoutedContent,
    ) -> Result<(), Violation> {
        match content {
            RoutedContent::Found(presence) => self.handle_presence(route, presence),
            RoutedContent::Check(nonce) => {
                let now = self.now;
                if (self.get_relay_limit(route.link)).try_take(now, SEARCH_BYTES_PER_PEER) {
                    self.send_presence(route, nonce);
                }
                Ok(())
            }
            RoutedContent::Invite(message) => self.handle_invite_message(route, message),
            RoutedContent::Endorsement(message) => self.handle_endorsement_message(route, message),
            RoutedContent::Moderation(message) => self.handle_moderation_message(route, message),
            RoutedContent::Archive(message) => self.handle_archive_message(route, message),
        }
    }

    fn handle_search(
        &mut self,
        link: LinkId,
        nonce: [u8; 8],
        target: &SearchTarget,
        budget: usize,
        mut return_path: Vec<u64>,
    ) {
        let now = self.now;
        let limit = self.get_relay_limit(link);
        let affordable_budget = (limit.get_tokens(now) / SEARCH_BYTES_PER_PEER / 2.0) as usize;
        let budget = budget.min(affordable_budget);
        if !limit.try_take(now, (budget + 1) as f64 * SEARCH_BYTES_PER_PEER) {
            return;
        }
        let peer = self.peer_id();
        let is_target = self.is_search_target(target, &peer);
        if is_target && !self.routing.answered_nonces.contains(&nonce) {
            push_bounded(&mut self.routing.answered_nonces, nonce, MAX_CACHED_COUNT);
            let path = return_path.clone();
            self.send_presence(&Route { link, path }, nonce);
        }
        if return_path.len() < MAX_HOP_COUNT && (budget > 0 || !is_target) {
            return_path.push(link.0);
            self.spread_search(Some(link), nonce, target, budget, &return_path);
        }
    }

    fn send_presence(&mut self, route: &Route, nonce: [u8; 8]) {
        let peer = self.peer_id();
        let address = (self.get_public_address()).filter(|_| self.roles.is_member(&peer));
        let presence = Presence {
            peer,
            nonce,
            address,
        };
        if let Ok(presence) = self.identity.sign(&self.community, presence) {
            self.send_routed(route, RoutedContent::Found(presence.into_signed()));
        }
    }

    /// Sends a search to each neighbor that it looks for, and divides `budget` among some others.
    fn spread_search(
        &mut self,
        source: Option<LinkId>,
        nonce: [u8; 8],
        target: &SearchTarget,
        budget: usize,
        return_path: &[u64],
    ) {
        let (matching_links, mut other_links): (Vec<_>, Vec<_>) = self
            .links
            .iter()
            .filter(|(id, link)| Some(**id) != source && link.is_responsive)
            .map(|(id, link)| (*id, link.peer))
            .partition(|(_, peer)| self.is_search_target(target, peer));
        other_links.shuffle(&mut self.rng);
        // Fake identities could discard the search, so members get it first.
        other_links.sort_by_cached_key(|(_, peer)| {
            (
                !self.roles.is_member(peer),
                self.is_from_flooding_invite(peer),
            )
        });
        other_links.truncate(SEARCH_FAN_OUT.min(budget));
        let share = (budget / other_links.len().max(1)).saturating_sub(1);
        let matching_links = matching_links.into_iter().map(|(link, _)| (link, 0));
        let other_links = other_links.into_iter().map(|(link, _)| (link, share));
        for (link, budget) in matching_links.chain(other_links) {
            let message = RoutingMessage::Search {
                nonce,
                target: target.clone(),
                budget: u16::try_from(budget).unwrap_or(u16::MAX),
                return_path: return_path.to_vec(),
            };
            self.send(link, Channel::Datagram, message);
        }
    }

    fn handle_presence(
        &mut self,
        route: &Route,
        presence: Signed<Presence>,
    ) -> Result<(), Violation> {
        let Presence {
            peer,
            nonce,
            address,
        } = presence.payload;
        let search = (self.routing.own_searches.iter()).find(|(own_nonce, target, _)| {
            *own_nonce == nonce && self.is_search_target(target, &peer)
        });
        let Some(&(_, _, started_at)) = search else {
            return Ok(());
        };
        let round_trip = self.now - started_at;
        let is_useless = self.find_known_route(&peer).is_some_and(|known| {
            // A replayed answer is never faster than the first.
            known.confirmed_at >= started_at
                || known.route != *route && known.round_trip <= round_trip
        });
        if is_useless {
            return Ok(());
        }
        presence.verify(&self.community)?;
        let was_reachable = self.find_route(&peer).is_some();
        let source = self.links.get(&route.link).map(|link| link.address);
        let known = KnownRoute {
            peer,
            route: route.clone(),
            confirmed_at: self.now,
            round_trip,
            address: address.filter(|address| {
                source.is_some_and(|source| is_plausible_address(*address, source))
            }),
            checked_at: None,
        };
        self.remove_route(&peer);
        push_bounded(&mut self.routing.routes, known, MAX_CACHED_COUNT);
        if !was_reachable {
            self.notify_peer_reachable(&peer);
        }
        Ok(())
    }

    /// Tells the modules that [`Self::find_route`] now finds `peer`.
    pub(crate) fn notify_peer_reachable(&mut self, peer: &PeerId) {
        self.redeem_invite_at(peer);
        self.send_endorsement_requests();
        self.link_payable_member();
        self.send_moderation_backlog(peer);
        self.send_archive_requests(peer);
    }

    fn is_search_target(&self, target: &SearchTarget, peer: &PeerId) -> bool {
        match target {
            SearchTarget::KeyPrefixes(prefixes) => {
                prefixes.iter().any(|prefix| peer.0.starts_with(prefix))
            }
            SearchTarget::Moderators => self.roles.is_moderator(peer),
        }
    }

    fn get_relay_limit(&mut self, link: LinkId) -> &mut TokenBucket {
        let is_trusted = self
            .links
            .get(&link)
            .is_some_and(|link| self.is_trusted(&link.peer));
        let rate = RELAY_BYTES_PER_SECOND[usize::from(is_trusted)];
        let limit = self.routing.relay_limits.entry((link, is_trusted));
        limit.or_insert_with(|| TokenBucket::new(rate, RELAY_BURST_BYTES))
    }
}
