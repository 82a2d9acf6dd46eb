//! The addresses that refused this peer's wire version.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const MAX_ADDRESS_COUNT: usize = 256;
const ENTRY_LIFETIME: Duration = Duration::from_secs(3600);
/// Test handshakes start after this time without a new neighbor.
const MIN_ISOLATION: Duration = Duration::from_secs(10);
const MAX_TEST_INTERVAL: Duration = Duration::from_secs(600);

/// A handshake cannot tell another wire version from another community, nor which version is newer.
#[derive(Default)]
pub(crate) struct IncompatiblePeers {
    /// The addresses whose last handshake failed with a protocol mismatch, oldest first.
    refusals: VecDeque<(SocketAddr, Instant)>,
    isolation: Option<Isolation>,
}

/// A period with few neighbors, and without a new one.
struct Isolation {
    started_at: Instant,
    next_test_at: Instant,
    probed_addresses: VecDeque<SocketAddr>,
}

impl IncompatiblePeers {
    /// Records a probe to `address`, and returns an address to test with a handshake if one is due.
    /// The protocol dials only addresses that answer its probes, which another wire version may
    /// not understand.
    pub fn record_isolated_probe(
        &mut self,
        address: SocketAddr,
        now: Instant,
    ) -> Option<SocketAddr> {
        let isolation = self.isolation.get_or_insert_with(|| Isolation {
            started_at: now,
            next_test_at: now + MIN_ISOLATION,
            probed_addresses: VecDeque::new(),
        });
        let addresses = &mut isolation.probed_addresses;
        // This probe has had no time for an answer.
        let has_silent_address = !addresses.is_empty();
        if addresses.len() < MAX_ADDRESS_COUNT && !addresses.contains(&address) {
            addresses.push_back(address);
        }
        if now < isolation.next_test_at || !has_silent_address {
            return None;
        }
        isolation.next_test_at = now + ((now - isolation.started_at) / 4).min(MAX_TEST_INTERVAL);
        addresses.pop_front()
    }

    /// Records a probe from `address`, which then needs no test: the protocol dials it if necessary.
    pub fn record_answer(&mut self, address: SocketAddr) {
        if let Some(isolation) = &mut self.isolation {
            isolation
                .probed_addresses
                .retain(|other_address| *other_address != address);
        }
    }

    pub fn record_neighbor(&mut self, address: SocketAddr, now: Instant) {
        self.isolation = None;
        self.record_handshake(address, false, now);
    }

    pub fn record_handshake(&mut self, address: SocketAddr, is_incompatible: bool, now: Instant) {
        self.refusals
            .retain(|(other_address, _)| *other_address != address);
        if is_incompatible {
            if self.refusals.len() == MAX_ADDRESS_COUNT {
                self.refusals.pop_front();
            }
            self.refusals.push_back((address, now));
        }
    }

    pub fn count_addresses(&self, now: Instant) -> usize {
        self.refusals
            .iter()
            .filter(|(_, failed_at)| now - *failed_at < ENTRY_LIFETIME)
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_handshakes_start_late_take_turns_and_become_rare() {
        let (mut peers, start) = (IncompatiblePeers::default(), Instant::now());
        let mut tests = Vec::new();
        for second in 0..3600 {
            for port in [1, 2] {
                let now = start + Duration::from_secs(second);
                let address = peers.record_isolated_probe(([127, 0, 0, 1], port).into(), now);
                tests.extend(address.map(|address| (second, address.port())));
            }
        }
        assert_eq!(tests[..3], [(10, 1), (13, 2), (17, 1)]);
        assert!(tests.len() < 30, "{tests:?}");
    }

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
