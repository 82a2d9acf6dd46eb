//! The partial view: a bounded set of addresses, which persists across restarts.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bifrost_record::{PeerId, decode, encode};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::OverlayTimer;
use super::discovery::PeerLoad;
use crate::store::Table;
use crate::{Context, Instant};

/// Addresses at which this peer has had a neighbor. Unverified ones cannot displace them.
const MAX_VERIFIED_COUNT: usize = 128;
/// Addresses that are known only from samples.
const MAX_UNVERIFIED_COUNT: usize = 96;
/// Below this many verified addresses, an untrusted neighbor's address is also worth keeping.
const MIN_VERIFIED_COUNT: usize = 16;
/// The book changes with every link, and is saved at most this often.
const SAVE_DELAY: Duration = Duration::from_secs(300);
const STORE_KEY: &[u8] = b"address_book";

#[derive(Clone, Default)]
pub(super) struct Entry {
    pub is_verified: bool,
    /// The key last seen at this address.
    pub peer: Option<PeerId>,
    pub round_trip: Option<Duration>,
    /// The round trip of the last answered probe alone.
    pub probe_round_trip: Option<Duration>,
    pub probed_at: Option<Instant>,
    /// The nonce of the unanswered probe.
    pub nonce: Option<u32>,
    /// The last answer to a probe.
    pub answer: Option<(Instant, PeerLoad)>,
    /// Probes and dials since the last success.
    pub failure_count: u8,
    /// When the first of those attempts was made.
    pub failing_since: Option<Instant>,
    /// No dial before this time.
    pub backoff_until: Instant,
}

#[derive(Default)]
pub(super) struct AddressBook {
    pub entries: BTreeMap<SocketAddr, Entry>,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredBook {
    has_had_neighbor: bool,
    accepts_inbound: bool,
    /// Address, whether it is verified, and round-trip time in milliseconds.
    addresses: Vec<(SocketAddr, bool, Option<u16>)>,
}

impl AddressBook {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn count_verified(&self) -> usize {
        self.entries
            .values()
            .filter(|entry| entry.is_verified)
            .count()
    }

    /// Adds `address` if it is new. A full book loses the unverified address that failed most.
    pub fn add_unverified(&mut self, address: SocketAddr, rng: &mut impl Rng) {
        if self.entries.contains_key(&address) {
            return;
        }
        if self.entries.len() - self.count_verified() >= MAX_UNVERIFIED_COUNT {
            let unverified = self.entries.iter().filter(|(_, entry)| !entry.is_verified);
            let victim = unverified.max_by_key(|(_, entry)| (entry.failure_count, rng.next_u32()));
            if let Some((&victim, _)) = victim {
                self.entries.remove(&victim);
            }
        }
        self.entries.insert(address, Entry::default());
    }

    /// Marks `address` as verified. A full book loses a random verified address: evicting those that
    /// fail would forget the other side of a long partition.
    pub fn add_verified(&mut self, address: SocketAddr, rng: &mut impl Rng) {
        let is_new = self
            .entries
            .get(&address)
            .is_none_or(|entry| !entry.is_verified);
        if is_new && self.count_verified() >= MAX_VERIFIED_COUNT {
            let verified = self.entries.iter().filter(|(_, entry)| entry.is_verified);
            if let Some((&victim, _)) = verified.choose(rng) {
                self.entries.remove(&victim);
            }
        }
        self.entries.entry(address).or_default().is_verified = true;
    }
}

impl Context {
    /// Returns the port of a known peer at `ip`.
    pub(crate) fn find_known_port(&self, ip: IpAddr) -> Option<u16> {
        let addresses = SocketAddr::new(ip, 0)..=SocketAddr::new(ip, u16::MAX);
        Some(self.overlay.book.entries.range(addresses).next()?.0.port())
    }

    /// Records that `peer` accepts links at `address`.
    pub(super) fn record_neighbor_address(
        &mut self,
        address: SocketAddr,
        peer: PeerId,
        round_trip: Duration,
    ) {
        // A key proves one address, so a neighbor that names many displaces only its own.
        (self.overlay.book.entries)
            .retain(|other, entry| *other == address || entry.peer != Some(peer));
        let is_book_small = self.overlay.book.count_verified() < MIN_VERIFIED_COUNT;
        let was_verified = self
            .overlay
            .book
            .entries
            .get(&address)
            .is_some_and(|entry| entry.is_verified);
        if is_book_small || self.is_trusted(&peer) {
            self.overlay.book.add_verified(address, &mut self.rng);
            if !was_verified {
                let delay = if is_book_small {
                    Duration::from_secs(1)
                } else {
                    SAVE_DELAY
                };
                self.advance_overlay_timer(OverlayTimer::SaveAddressBook, delay);
            }
        }
        if let Some(entry) = self.overlay.book.entries.get_mut(&address) {
            entry.peer = Some(peer);
            entry.round_trip = Some(
                entry
                    .round_trip
                    .map_or(round_trip, |known| known.min(round_trip)),
            );
            entry.failure_count = 0;
            entry.failing_since = None;
        }
    }

    /// The book can be rebuilt from the ticket, so an unreadable one does not prevent a start.
    pub(super) fn load_address_book(&mut self) {
        let stored = match self.reader.get_metadata(Table::Overlay, STORE_KEY) {
            Ok(None) => StoredBook::default(),
            result => {
                let book = result.ok().flatten().and_then(|bytes| decode(&bytes).ok());
                book.unwrap_or(StoredBook {
                    has_had_neighbor: true,
                    ..StoredBook::default()
                })
            }
        };
        self.overlay.has_had_neighbor = stored.has_had_neighbor;
        for (address, is_verified, round_trip_ms) in stored.addresses {
            let round_trip =
                round_trip_ms.map(|milliseconds| Duration::from_millis(milliseconds.into()));
            self.overlay.book.entries.insert(
                address,
                Entry {
                    is_verified,
                    round_trip,
                    ..Entry::default()
                },
            );
        }
        for address in self.ticket.addresses.clone() {
            if !self.is_own_address(address) {
                self.overlay.book.add_verified(address, &mut self.rng);
            }
        }
        self.overlay.discovery.reached_at = stored.accepts_inbound.then_some(self.now);
    }

    pub(crate) fn save_address_book(&mut self) {
        let convert_entry = |(address, entry): (&SocketAddr, &Entry)| {
            let round_trip_ms = entry
                .round_trip
                .and_then(|time| u16::try_from(time.as_millis()).ok());
            (*address, entry.is_verified, round_trip_ms)
        };
        let book = StoredBook {
            has_had_neighbor: self.overlay.has_had_neighbor,
            accepts_inbound: self.accepts_inbound(),
            addresses: self
                .overlay
                .book
                .entries
                .iter()
                .map(convert_entry)
                .collect(),
        };
        if self.store.is_accepting_writes() {
            self.write_metadata(Table::Overlay, STORE_KEY, Some(encode(&book)));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn unverified_is_bounded_and_displaces_no_verified_address() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut book = AddressBook::default();
        let verified_address = SocketAddr::from(([127, 0, 0, 1], 1));
        book.add_verified(verified_address, &mut rng);
        for port in 2..2000 {
            book.add_unverified(SocketAddr::from(([127, 0, 0, 1], port)), &mut rng);
        }
        assert_eq!(book.entries.len(), MAX_UNVERIFIED_COUNT + 1);
        assert!(book.entries[&verified_address].is_verified);
    }
}
