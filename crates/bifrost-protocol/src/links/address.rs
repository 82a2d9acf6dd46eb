//! Which addresses a neighbor may name.

use std::net::{IpAddr, SocketAddr};

/// Returns whether a neighbor at `source` may direct this peer to `address`. A peer on the
/// internet must not be able to aim probes at this host or its local network.
pub(crate) fn is_plausible_address(address: SocketAddr, source: SocketAddr) -> bool {
    let get_scope = |ip: IpAddr| match ip.to_canonical() {
        ip if ip.is_loopback() => 0,
        IpAddr::V4(ip) if ip.is_private() || ip.is_link_local() => 1,
        IpAddr::V6(ip) if ip.is_unique_local() || ip.is_unicast_link_local() => 1,
        _ => 2,
    };
    let ip = address.ip().to_canonical();
    let is_broadcast = matches!(ip, IpAddr::V4(ip) if ip.is_broadcast());
    let is_unicast = !(ip.is_unspecified() || ip.is_multicast() || is_broadcast);
    is_unicast && address.port() != 0 && get_scope(ip) >= get_scope(source.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_neighbor_cannot_name_local_addresses() {
        let remote = "192.0.2.1:7000".parse().unwrap();
        for local in [
            "127.0.0.1:80",
            "192.168.0.1:80",
            "[::ffff:10.0.0.1]:80",
            "224.0.0.1:80",
        ] {
            assert!(
                !is_plausible_address(local.parse().unwrap(), remote),
                "{local}"
            );
        }
        assert!(is_plausible_address(
            "192.0.2.9:7000".parse().unwrap(),
            remote
        ));
    }
}
