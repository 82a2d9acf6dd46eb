//! Links to peers behind NAT: hole punching, and ports that a router forwards.
//!
//! A peer that lacks neighbors, and learns from a sample of an address that does not answer, probes
//! it and asks the sample's sender to have that peer probe back. Each probe opens its sender's NAT
//! for the other. The address then answers like any other candidate, and the link is direct.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::{Membership, MembershipTimer};
use crate::message::membership::MembershipMessage;
use crate::{Channel, Context, Instant, LinkId};

/// How long the other peer's probe is awaited. A later sample starts the next attempt.
const PUNCH_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the bytes that are wasted on NATs that choose a new port for every destination.
const MAX_PUNCH_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct NatState {
    /// The start of each hole punch in progress.
    punches: BTreeMap<SocketAddr, Instant>,
}

impl Membership {
    pub(crate) fn set_mapped_address(
        &mut self,
        context: &mut Context,
        address: Option<SocketAddr>,
    ) {
        context.status.mapped_address = address;
        for link in context.list_link_ids() {
            self.announce_forwarded_port(context, link);
        }
        context.advance_membership_timer(MembershipTimer::Reachability, Duration::from_secs(1));
    }

    /// Names the forwarded port to a neighbor that this peer dialed, because the NAT may have given
    /// the link another one. A forwarded port on another IP address is of no use to that neighbor.
    pub(super) fn announce_forwarded_port(&mut self, context: &mut Context, link: LinkId) {
        let forwarded_address = context
            .config
            .advertised_address
            .or(context.status.mapped_address);
        if let Some((forwarded, observed)) = forwarded_address.zip(context.status.observed_address)
            && forwarded.ip() == observed.ip()
            && context
                .links
                .get(&link)
                .is_some_and(|state| !state.is_inbound)
        {
            context.send(
                link,
                Channel::Control,
                MembershipMessage::ForwardedPort(forwarded.port()),
            );
        }
    }

    /// Samples and reachability tests use the new address. The transport keeps the link's own.
    pub(super) fn handle_forwarded_port(&mut self, context: &mut Context, link: LinkId, port: u16) {
        if let Some(state) = context
            .links
            .get_mut(&link)
            .filter(|state| state.is_inbound && port != 0)
        {
            state.address.set_port(port);
        }
    }

    /// The neighbor on `link` listed `address` in a sample. Starts a hole punch if an earlier probe
    /// went unanswered, and this peer lacks neighbors.
    pub(super) fn consider_hole_punch(
        &mut self,
        context: &mut Context,
        link: LinkId,
        address: SocketAddr,
    ) {
        let now = context.now;
        self.nat
            .punches
            .retain(|_, started_at| now - *started_at < PUNCH_TIMEOUT);
        let is_silent = context
            .address_book
            .entries
            .get(&address)
            .is_some_and(|entry| entry.failure_count > 0);
        let punches = &self.nat.punches;
        if is_silent
            && punches.len() < MAX_PUNCH_COUNT
            && !punches.contains_key(&address)
            && context.count_missing_links() > 0
            && !context.is_connected(address)
        {
            self.nat.punches.insert(address, now);
            context.metrics.add("hole_punches", "started", 1);
            self.send_ping_probe(context, address);
            context.send(
                link,
                Channel::Datagram,
                MembershipMessage::PunchRequest(address),
            );
        }
    }

    /// Names only the requester's own address to the target, so a request cannot aim probes at a
    /// third host.
    pub(super) fn handle_punch_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        address: SocketAddr,
    ) {
        let target = context
            .links
            .iter()
            .find(|(id, state)| **id != link && state.address == address);
        if let Some((&target, _)) = target
            && self.try_take_probe_token(context, link)
        {
            let requester_address = context.links[&link].address;
            context.send(
                target,
                Channel::Datagram,
                MembershipMessage::ProbeRequest(requester_address),
            );
        }
    }

    /// A probe arrived from `address`. If that completes a hole punch, a new probe now gets through.
    pub(super) fn complete_hole_punch(&mut self, context: &mut Context, address: SocketAddr) {
        if self.nat.punches.remove(&address).is_some() {
            context.metrics.add("hole_punches", "completed", 1);
            self.send_ping_probe(context, address);
        }
    }
}
