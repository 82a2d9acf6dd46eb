//! Routes each event to the components that it concerns.

use crate::Peer;
use crate::events::PeerEvent;
use crate::overlay::Probe;

impl Peer {
    /// Routes the queued events in order, and the consequences of each before the next one.
    pub(super) fn route_events(&mut self) {
        for event in std::mem::take(&mut self.context.events) {
            self.route_event(event);
            self.route_events();
        }
    }

    fn route_event(&mut self, event: PeerEvent) {
        let context = &mut self.context;
        match event {
            PeerEvent::LinkOpened(link) | PeerEvent::LinkChanged(link)
                if !context.links.contains_key(&link) => {}
            PeerEvent::LinkOpened(link) => {
                self.names.add_names_link(context, link);
                self.transfers.add_transfers_link(context, link);
            }
            PeerEvent::LinkClosed(link) => {
                self.names.remove_names_link(link);
                self.transfers.remove_transfers_link(context, link);
                self.routing.remove_routing_link(context, link);
            }
            PeerEvent::RolesChanged => {
                self.names.apply_roles_to_names(context);
                self.transfers.apply_roles_to_transfers(context);
            }
            PeerEvent::ViolationDetected(link, violation) => context.ban_neighbor(link, &violation),
            PeerEvent::LinkChanged(link) => {
                self.transfers.update_transfers_link(context, link);
            }
            PeerEvent::Ready => {
                self.transfers.resume_transfers(context);
            }
            PeerEvent::CreditSpent => self.transfers.schedule_publication(context, true),
            PeerEvent::DialNeeded(address) => context.dial(address),
            PeerEvent::PingNeeded(address) => context.send_ping_probe(address),
            PeerEvent::PongReceived(address) => self.transfers.handle_host_pong(context, address),
            PeerEvent::OwnAddressObserved(link, address) => {
                self.transfers.record_observed_address(link, address)
            }
            PeerEvent::ConnectionProbeNeeded(address, key, probe) => {
                context.send_probe(address, &Probe::Connection(key, probe))
            }
            PeerEvent::ConnectionProbeReceived(address, key, probe) => self
                .transfers
                .handle_connection_probe(context, address, key, probe),
            PeerEvent::PeerReachable(ref peer) => {
                context.redeem_invite_at(peer);
                context.send_endorsement_requests();
                context.link_payable_member();
                context.send_moderation_backlog(peer);
                context.send_archive_requests(peer);
            }
            PeerEvent::SearchNeeded(target, failure_count) => {
                self.routing.start_search(context, target, failure_count)
            }
            PeerEvent::RouteCheckNeeded(peer) => self.routing.check_route(context, &peer),
            PeerEvent::RoutedContentReceived(route, content) => {
                self.handle_routed_message(&route, *content)
            }
        }
    }
}
