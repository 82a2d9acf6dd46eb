//! Holds each address's bytes until the peer behind it is known.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bifrost_protocol::transfers::HostIdentity;
use bifrost_reputation::Transfer;
use serde::Serialize;

use crate::Bytes;

/// How long bytes wait for their address to be identified. A later occupant must not get them.
const PENDING_LIFETIME: Duration = Duration::from_secs(600);

/// Limit on the addresses with waiting bytes. It is below the limit on one batch of transfers.
const MAX_PENDING_COUNT: usize = 4096;

/// Where the observed bytes went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// Logged for a peer.
    pub attributed: Bytes,
    /// Traded with addresses that have had no authenticated link, so far.
    pub unknown_address: Bytes,
    /// Traded with addresses at which several peers run.
    pub shared_address: Bytes,
}

#[derive(Default)]
pub(crate) struct Attribution {
    /// The waiting bytes, which count as `unknown_address`, and when the first of them were read.
    pending: BTreeMap<IpAddr, (Bytes, Instant)>,
    totals: Totals,
}

impl Attribution {
    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    pub fn add_increment(&mut self, address: IpAddr, increment: Bytes, now: Instant) {
        self.totals.unknown_address = self.totals.unknown_address.saturating_add(increment);
        let has_slot =
            self.pending.len() < MAX_PENDING_COUNT || self.pending.contains_key(&address);
        if increment != Bytes::default() && has_slot {
            let (bytes, _) = self
                .pending
                .entry(address)
                .or_insert((Bytes::default(), now));
            *bytes = bytes.saturating_add(increment);
        }
    }

    /// Drops expired bytes, and lists the addresses whose bytes still wait.
    pub fn list_pending_addresses(&mut self, now: Instant) -> Vec<IpAddr> {
        self.pending
            .retain(|_, (_, read_at)| now - *read_at < PENDING_LIFETIME);
        self.pending.keys().copied().collect()
    }

    /// Returns the transfers that [`Self::resolve_waiting_addresses`] will count as attributed.
    pub fn build_transfers(&self, identities: &[(IpAddr, HostIdentity)]) -> Vec<Transfer> {
        let transfers = identities.iter().filter_map(|(address, identity)| {
            let (HostIdentity::Peer(partner), (bytes, _)) = (identity, self.pending.get(address)?)
            else {
                return None;
            };
            Some(Transfer {
                partner: *partner,
                uploaded_bytes: bytes.uploaded_bytes,
                downloaded_bytes: bytes.downloaded_bytes,
            })
        });
        transfers.collect()
    }

    /// Ends the wait of each address that is no longer unknown.
    pub fn resolve_waiting_addresses(&mut self, identities: &[(IpAddr, HostIdentity)]) {
        for (address, identity) in identities {
            let total = match identity {
                HostIdentity::Unknown => continue,
                HostIdentity::Peer(_) => &mut self.totals.attributed,
                HostIdentity::Shared => &mut self.totals.shared_address,
            };
            let Some((bytes, _)) = self.pending.remove(address) else {
                continue;
            };
            *total = total.saturating_add(bytes);
            self.totals.unknown_address = self.totals.unknown_address.saturating_sub(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use bifrost_record::PeerId;

    use super::*;

    const PARTNER: PeerId = PeerId([1; 32]);

    fn make_bytes(downloaded_bytes: u64) -> Bytes {
        Bytes {
            uploaded_bytes: 0,
            downloaded_bytes,
        }
    }

    #[test]
    fn bytes_wait_for_their_address_and_are_logged_once() {
        let [late, shared, expired] =
            [1, 2, 3].map(|last_byte| IpAddr::from([127, 0, 0, last_byte]));
        let mut attribution = Attribution::default();
        let start = Instant::now();
        attribution.add_increment(expired, make_bytes(1), start);
        let now = start + PENDING_LIFETIME;
        attribution.add_increment(shared, make_bytes(20), now);
        attribution.add_increment(late, make_bytes(100), now);
        attribution.resolve_waiting_addresses(&[(late, HostIdentity::Unknown)]);
        attribution.add_increment(late, make_bytes(200), now);
        assert_eq!(attribution.list_pending_addresses(now), [late, shared]);

        let identities = [
            (late, HostIdentity::Peer(PARTNER)),
            (shared, HostIdentity::Shared),
            (expired, HostIdentity::Peer(PARTNER)),
        ];
        let expected_transfer = Transfer {
            partner: PARTNER,
            uploaded_bytes: 0,
            downloaded_bytes: 300,
        };
        assert_eq!(
            attribution.build_transfers(&identities),
            [expected_transfer]
        );
        attribution.resolve_waiting_addresses(&identities);
        assert_eq!(attribution.build_transfers(&identities), []);
        let expected_totals = Totals {
            attributed: make_bytes(300),
            unknown_address: make_bytes(1),
            shared_address: make_bytes(20),
        };
        assert_eq!(attribution.get_totals(), expected_totals);
    }
}
