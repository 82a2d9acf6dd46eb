//! The only way in which one component causes work in another.

use std::net::SocketAddr;

use bifrost_record::PeerId;

use crate::LinkId;
use crate::message::Violation;
use crate::message::routing::{RoutedContent, SearchTarget};
use crate::message::transfers::{ConnectionProbe, ReporterKey};
use crate::routes::Route;

/// A fact or a request that concerns other components. `peer/events.rs` routes each one.
pub(crate) enum PeerEvent {
    /// The link is in the link table. Its status is still unknown.
    LinkOpened(LinkId),
    /// The link is no longer in the link table.
    LinkClosed(LinkId),
    RolesChanged,
    /// The neighbor broke the protocol, as a check outside its message's handler found.
    ViolationDetected(LinkId, Violation),
    /// The status or the responsiveness of the link changed.
    LinkChanged(LinkId),
    /// The peer left the `syncing` state.
    Ready,
    /// Received bytes were spent on an endorsement, which the own report must state soon.
    CreditSpent,
    /// Asks for a link to the address, unless one is open or being opened.
    DialNeeded(SocketAddr),
    /// Asks for a connectionless ping of the address.
    PingNeeded(SocketAddr),
    /// The address answered a connectionless ping.
    PongReceived(SocketAddr),
    /// The neighbor sees this peer at the address.
    OwnAddressObserved(LinkId, SocketAddr),
    /// Asks to send the probe to the other end of a torrent connection.
    ConnectionProbeNeeded(SocketAddr, ReporterKey, ConnectionProbe),
    /// Such a probe arrived.
    ConnectionProbeReceived(SocketAddr, ReporterKey, ConnectionProbe),
    /// [`crate::Context::find_route`] now finds the peer.
    PeerReachable(PeerId),
    /// Asks for routes to the target, after the given number of failed searches.
    SearchNeeded(SearchTarget, u32),
    /// Asks to renew the route to the peer, if it still works.
    RouteCheckNeeded(PeerId),
    /// Content for another component arrived; the route leads back to its sender.
    RoutedContentReceived(Route, Box<RoutedContent>),
}
