//! The addresses that refused this peer's wire version.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const MAX_ADDRESS_COUNT: usize = 256;
const ENTRY_LIFETIME: Duration = Duration::from_secs(3600);

/// The addresses whose last dial failed with a protocol mismatch, oldest first. The handshake
/// cannot tell another wire version from another community, nor which version is newer.
#[derive(Default)]
pub(crate) struct IncompatiblePeers(VecDeque<(SocketAddr, Instant)>);

impl IncompatiblePeers {
    pub fn record_handshake(&mut self, address: SocketAddr, is_incompatible: bool, now: Instant) {
        self.0
            .retain(|(other_address, _)| *other_address != address);
        if is_incompatible {
            if self.0.len() == MAX_ADDRESS_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((address, now));
        }
    }

    pub fn count_addresses(&self, now: Instant) -> usize {
        self.0
            .iter()
            .filter(|(_, failed_at)| now - *failed_at < ENTRY_LIFETIME)
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_counts_once_until_it_connects_or_expires() {
        let (mut peers, now) = (IncompatiblePeers::default(), Instant::now());
        for (port, is_incompatible) in [(1, true), (1, true), (2, true), (2, false)] {
            peers.record_handshake(([127, 0, 0, 1], port).into(), is_incompatible, now);
        }
        assert_eq!(peers.count_addresses(now), 1);
        assert_eq!(peers.count_addresses(now + ENTRY_LIFETIME), 0);
    }
}
