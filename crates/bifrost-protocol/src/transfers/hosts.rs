//! Which peer runs at the IP address of a torrent client.
//!
//! Only an authenticated link from or to an address binds it. A signed claim would not do: anyone
//! could claim a seeder's address, and take its credit.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bifrost_record::PeerId;

use crate::{Instant, LinkId, Peer};

/// How long an address stays bound after its last link. Home addresses are reassigned.
const BINDING_LIFETIME: Duration = Duration::from_secs(900);

/// How often an address in use is probed while there is no link to it.
const PROBE_INTERVAL: Duration = Duration::from_secs(300);

/// Limit on the tracked addresses. Further ones are unknown until others expire.
const MAX_HOST_COUNT: usize = 4096;

/// Limit on the addresses probed in one call, which spreads the handshakes of a large swarm.
const MAX_PROBE_COUNT: usize = 8;

/// Who runs at an IP address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostIdentity {
    /// There has been no recent link to the address.
    Unknown,
    /// Exactly one peer has had a recent link from the address.
    Peer(PeerId),
    /// Several peers have, so bytes cannot be assigned to one.
    Shared,
}

#[derive(Default)]
struct Host {
    /// The two most recently linked peers, the latest first.
    linked_peers: [Option<(PeerId, Instant)>; 2],
    probed_at: Option<Instant>,
    is_pong_expected: bool,
    requested_at: Instant,
}

impl Host {
    fn record_link(&mut self, peer: PeerId, now: Instant) {
        if self.linked_peers[0].is_some_and(|(latest, _)| latest != peer) {
            self.linked_peers[1] = self.linked_peers[0];
        }
        self.linked_peers[0] = Some((peer, now));
    }

    fn get_identity(&self, now: Instant) -> HostIdentity {
        match self
            .linked_peers
            .map(|link| link.filter(|&(_, time)| now - time < BINDING_LIFETIME))
        {
            [Some((peer, _)), None] => HostIdentity::Peer(peer),
            [Some(_), Some(_)] => HostIdentity::Shared,
            [None, _] => HostIdentity::Unknown,
        }
    }
}

/// The addresses that the application has recently asked about.
#[derive(Default)]
pub(super) struct HostTable(BTreeMap<IpAddr, Host>);

impl Peer {
    /// Returns who runs at each of `addresses`. An address without a link gets a probe on each of
    /// `probe_ports`, and is dialed if it answers, so a later call may know more.
    pub fn identify_hosts(
        &mut self,
        addresses: &[IpAddr],
        probe_ports: &[u16],
    ) -> Vec<HostIdentity> {
        let (hosts, now) = (&mut self.transfers.hosts.0, self.now);
        hosts.retain(|_, host| now - host.requested_at < BINDING_LIFETIME);
        for address in addresses.iter().map(IpAddr::to_canonical) {
            if hosts.len() < MAX_HOST_COUNT || hosts.contains_key(&address) {
                hosts.entry(address).or_default().requested_at = now;
            }
        }
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.bind_link_host(link);
        }
        let mut probed_addresses = Vec::new();
        let mut identify = |address: IpAddr| {
            let Some(host) = self.transfers.hosts.0.get_mut(&address) else {
                return HostIdentity::Unknown;
            };
            let contacted_at = host
                .probed_at
                .max(host.linked_peers[0].map(|(_, time)| time));
            if contacted_at.is_none_or(|time| now - time >= PROBE_INTERVAL)
                && probed_addresses.len() < MAX_PROBE_COUNT
            {
                (host.probed_at, host.is_pong_expected) = (Some(now), !probe_ports.is_empty());
                probed_addresses.push(address);
            }
            host.get_identity(now)
        };
        let identities = addresses
            .iter()
            .map(|address| identify(address.to_canonical()))
            .collect();
        for address in probed_addresses {
            probe_ports
                .iter()
                .for_each(|&port| self.send_ping_probe((address, port).into()));
        }
        identities
    }

    /// Dials `address` if it answers a probe of [`Self::identify_hosts`].
    pub(crate) fn handle_host_pong(&mut self, address: SocketAddr) {
        if let Some(host) = self.transfers.hosts.0.get_mut(&address.ip().to_canonical())
            && std::mem::take(&mut host.is_pong_expected)
        {
            self.dial(address);
        }
    }

    pub(super) fn bind_link_host(&mut self, link: LinkId) {
        if let Some(state) = self.links.get(&link)
            && let Some(host) = self
                .transfers
                .hosts
                .0
                .get_mut(&state.address.ip().to_canonical())
        {
            host.record_link(state.peer, self.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_is_shared_until_the_other_peers_binding_expires() {
        let [first, second] = [1, 2].map(|byte| PeerId([byte; 32]));
        let mut host = Host::default();
        host.record_link(first, Instant(0));
        host.record_link(second, Instant(1));
        host.record_link(second, Instant(2));
        assert_eq!(host.get_identity(Instant(2)), HostIdentity::Shared);
        assert_eq!(
            host.get_identity(Instant(1) + BINDING_LIFETIME),
            HostIdentity::Peer(second)
        );
    }
}
