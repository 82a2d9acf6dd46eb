//! The address under which other hosts can first try to reach this one.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

/// How often a peer with a wildcard socket looks for a change of the host's address.
pub(crate) const ADDRESS_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Returns `bound_address`, with a wildcard replaced by the address of a network interface:
/// the first IPv4 one if there is any, and loopback if the host has no network.
pub(crate) fn resolve_wildcard(bound_address: SocketAddr) -> SocketAddr {
    if !bound_address.ip().is_unspecified() {
        return bound_address;
    }
    let ip = if_addrs::get_if_addrs()
        .unwrap_or_default()
        .iter()
        .filter(|interface| {
            interface.is_oper_up() && !interface.is_loopback() && !interface.is_link_local()
        })
        .map(if_addrs::Interface::ip)
        .filter(|ip| ip.is_ipv4() || bound_address.is_ipv6())
        .min_by_key(IpAddr::is_ipv6);
    SocketAddr::new(
        ip.unwrap_or(Ipv4Addr::LOCALHOST.into()),
        bound_address.port(),
    )
}
