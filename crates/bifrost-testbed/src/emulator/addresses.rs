//! The two loopback addresses of each peer, and the division of peers among machines.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};

use anyhow::{Context, Result};
use bifrost_trace::PeerSpec;
use serde::{Deserialize, Serialize};

/// Limit of the address scheme: 128 × 256 subnets.
pub const MAX_PEER_COUNT: usize = 1 << 15;

/// Maps a peer index to its addresses. All of them share one port, which separates clusters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AddressPlan {
    pub port: u16,
}

impl AddressPlan {
    /// Picks a port below the ephemeral range. No other cluster picks it while the returned socket
    /// is open.
    pub fn reserve_port() -> Result<(Self, UdpSocket)> {
        (0..1000)
            .map(|_| rand::random_range(10_000..16_000))
            .find_map(|port| {
                Some((
                    Self { port },
                    UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?,
                ))
            })
            .context("found no free UDP port from 10000 to 15999")
    }

    /// Returns the address that the peer's process binds. Only the emulator sends to it.
    pub fn get_listen_address(self, peer: usize) -> SocketAddrV4 {
        let [high, low] = (peer as u16).to_be_bytes();
        SocketAddrV4::new(Ipv4Addr::new(127, 1, high, low), self.port)
    }

    /// Returns the address at which other peers see the peer; the emulator binds it. Each peer has
    /// its own /24, as unrelated hosts do.
    pub fn get_advertised_address(self, peer: usize) -> SocketAddrV4 {
        SocketAddrV4::new(
            Ipv4Addr::new(127, 64 + (peer % 128) as u8, (peer / 128) as u8, 1),
            self.port,
        )
    }

    /// The inverse of [`Self::get_listen_address`].
    pub(super) fn find_peer(self, address: SocketAddrV4) -> Option<usize> {
        let [_, _, high, low] = address.ip().octets();
        let peer = usize::from(u16::from_be_bytes([high, low]));
        (self.get_listen_address(peer) == address).then_some(peer)
    }
}

/// This machine's part in a cluster that spans several.
#[derive(Clone, Debug)]
pub struct ShardLayout {
    pub index: usize,
    /// The tunnel address of each shard's emulator.
    pub hosts: Vec<SocketAddr>,
    /// The index of the shard that runs each peer; see [`assign_shards`].
    pub shard_by_peer: Vec<usize>,
    /// Marks the tunnel packets of this cluster.
    pub cluster_id: u64,
    /// If false, packets between shards get no emulated delay: the real network supplies it.
    pub adds_model_delay: bool,
}

impl ShardLayout {
    /// Returns the index of the shard that runs `peer`.
    pub fn get_shard(&self, peer: usize) -> usize {
        self.shard_by_peer[peer]
    }
}

/// Returns the shard index of each peer: its number modulo the count of eligible shards. The last
/// `sybil_shard_count` shards run all sybils and no honest peer; if that is 0, all shards run both.
pub fn assign_shards(
    specs: &[PeerSpec],
    shard_count: usize,
    sybil_shard_count: usize,
) -> Vec<usize> {
    let honest_shard_count = shard_count - sybil_shard_count;
    let get_shard = |(peer, spec): (usize, &PeerSpec)| {
        if spec.role.is_honest() || sybil_shard_count == 0 {
            peer % honest_shard_count
        } else {
            honest_shard_count + peer % sybil_shard_count
        }
    };
    specs.iter().enumerate().map(get_shard).collect()
}
