//! The network model: delays between sites, partitions and header overhead.

mod model;

pub use model::{Host, NetworkKind, NetworkModel};

/// Number of sites, arranged on a ring. Larger site numbers wrap around.
pub const SITE_COUNT: usize = 8;

/// Bytes of IPv4 and UDP headers, counted with every datagram.
pub const IP_UDP_HEADER_BYTES: usize = 28;

/// Idle time after which an outbound-only peer stops receiving from an address. It is the Linux
/// conntrack timeout for unreplied UDP flows, and the short end of what home routers use.
pub const NAT_MAPPING_TIMEOUT_MS: u64 = 30_000;

/// Returns the round-trip time: 20 ms inside a site, else 40 ms + 20 ms × ring distance.
pub fn get_round_trip_ms(first_site: usize, second_site: usize) -> u64 {
    let difference = (first_site % SITE_COUNT).abs_diff(second_site % SITE_COUNT);
    match difference.min(SITE_COUNT - difference) {
        0 => 20,
        ring_distance => 40 + 20 * ring_distance as u64,
    }
}

/// Returns half of the round-trip time, in microseconds.
pub fn get_one_way_delay_us(source_site: usize, destination_site: usize) -> u64 {
    get_round_trip_ms(source_site, destination_site) * 500
}

/// Which peers can reach each other. A peer on no side reaches all; the default blocks nothing.
#[derive(Clone, Debug, Default)]
pub struct Partition {
    side_by_peer: Vec<Option<usize>>,
    one_way: bool,
}

impl Partition {
    /// With `one_way`, only packets from a side to the sides after it are dropped.
    pub fn new(sides: &[Vec<usize>], one_way: bool) -> Self {
        let peer_count = sides.iter().flatten().max().map_or(0, |peer| peer + 1);
        let mut side_by_peer = vec![None; peer_count];
        for (side, peers) in sides.iter().enumerate() {
            for &peer in peers {
                side_by_peer[peer] = Some(side);
            }
        }
        Self {
            side_by_peer,
            one_way,
        }
    }

    /// Returns true if a packet from peer `source` to peer `destination` is dropped.
    pub fn is_blocked(&self, source: usize, destination: usize) -> bool {
        let get_side = |peer: usize| self.side_by_peer.get(peer).copied().flatten();
        match (get_side(source), get_side(destination)) {
            (Some(source), Some(destination)) if self.one_way => source < destination,
            (Some(source), Some(destination)) => source != destination,
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_follows_ring_distance() {
        let round_trips: Vec<_> = (0..9).map(|site| get_round_trip_ms(0, site)).collect();
        assert_eq!(round_trips, [20, 60, 80, 100, 120, 100, 80, 60, 20]);
    }

    #[test]
    fn partition_blocks_only_listed_directions() {
        let sides = [vec![0], vec![2]];
        let (two_way, one_way) = (Partition::new(&sides, false), Partition::new(&sides, true));
        assert!(two_way.is_blocked(0, 2) && two_way.is_blocked(2, 0));
        assert!(one_way.is_blocked(0, 2) && !one_way.is_blocked(2, 0));
        assert!(!two_way.is_blocked(0, 1) && !two_way.is_blocked(3, 2));
    }
}
