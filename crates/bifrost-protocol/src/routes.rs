//! The known routes to peers that are not neighbors. The `routing` component finds them.

use std::net::SocketAddr;
use std::time::Duration;

use bifrost_record::PeerId;

use crate::events::PeerEvent;
use crate::message::Violation;
use crate::message::routing::{RoutedContent, RoutingMessage};
use crate::{Channel, Context, Instant, LinkId, SourceRoute};

/// The round-trip time that is assumed for a link between two other peers.
pub(crate) const HOP_ROUND_TRIP: Duration = Duration::from_millis(90);

/// A route whose check stays unanswered for this long is broken.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// A route of four hops breaks after about 10 minutes, because each peer on it can leave.
pub(crate) const ROUTE_LIFETIME: Duration = Duration::from_secs(300);

/// A way to reach one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PeerRoute {
    pub link: LinkId,
    pub path: Vec<u64>,
}

/// A route that a search found.
pub(crate) struct KnownRoute {
    pub peer: PeerId,
    pub route: PeerRoute,
    /// The time of the last answer along the route, and how long that answer took.
    pub confirmed_at: Instant,
    pub round_trip: Duration,
    pub address: Option<SocketAddr>,
    /// The time of the first check since `confirmed_at`.
    pub checked_at: Option<Instant>,
}

impl PeerRoute {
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

impl Context {
    /// Returns the link to `peer`, or else the route that a recent search found.
    pub(crate) fn find_route(&self, peer: &PeerId) -> Option<PeerRoute> {
        let link = self
            .find_link(peer)
            .filter(|link| self.links[link].is_responsive);
        link.map(PeerRoute::from_link)
            .or_else(|| Some(self.find_known_route(peer)?.route.clone()))
    }

    /// Returns the address at which `peer` said, in answer to a search, that it accepts links.
    pub(crate) fn find_stated_address(&self, peer: &PeerId) -> Option<SocketAddr> {
        self.find_known_route(peer)?.address
    }

    pub(crate) fn find_known_route(&self, peer: &PeerId) -> Option<&KnownRoute> {
        self.routes.iter().find(|known| {
            known.peer == *peer
                && self.now - known.confirmed_at < ROUTE_LIFETIME
                && (known.checked_at).is_none_or(|time| self.now - time < CHECK_TIMEOUT)
        })
    }

    /// Returns the measured round-trip time of `route`, or else one that it is unlikely to exceed.
    pub(crate) fn estimate_round_trip(&self, route: &PeerRoute) -> Duration {
        let mut routes = self.routes.iter();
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
        self.routes.retain(|known| known.peer != *peer);
    }

    /// Sends `content` along `route`, without acknowledgement.
    pub(crate) fn send_routed(&mut self, route: &PeerRoute, content: RoutedContent) {
        let message = RoutingMessage::Forward {
            route: SourceRoute::new(route.path.clone()),
            content,
        };
        self.send(route.link, Channel::Datagram, message);
    }

    /// Reports `violation`, unless the neighbor on `route` only relayed the content.
    pub(crate) fn report_routed_violation(&mut self, route: &PeerRoute, violation: Violation) {
        if route.is_direct() {
            self.push_event(PeerEvent::ViolationDetected(route.link, violation));
        }
    }
}
