//! Holds each connection's bytes until the peer behind it is known.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bifrost_protocol::transfers::HostIdentity;
use bifrost_record::PeerId;
use bifrost_reputation::Transfer;
use serde::Serialize;

use crate::Bytes;
use crate::meter::ConnectionId;

/// How long bytes wait for their address to be identified. A later occupant must not get them.
const PENDING_LIFETIME: Duration = Duration::from_secs(600);

/// Limit on the connections with waiting bytes. It is below the limit on one batch of transfers.
const MAX_PENDING_COUNT: usize = 4096;

/// Where the observed bytes went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// Logged for a peer.
    pub attributed: Bytes,
    /// Traded with addresses at which no peer is known, so far.
    pub unknown_address: Bytes,
    /// Traded with addresses at which several peers run.
    pub shared_address: Bytes,
}

#[derive(Default)]
pub(crate) struct Attribution {
    /// The waiting bytes, which count as `unknown_address`, and when the first of them were read.
    pending: BTreeMap<ConnectionId, (Bytes, Instant)>,
    totals: Totals,
}

impl Attribution {
    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    pub fn add_increment(&mut self, connection: ConnectionId, increment: Bytes, now: Instant) {
        self.totals.unknown_address = self.totals.unknown_address.saturating_add(increment);
        if self.pending.len() < MAX_PENDING_COUNT || self.pending.contains_key(&connection) {
            let (bytes, _) = self
                .pending
                .entry(connection)
                .or_insert((Bytes::default(), now));
            *bytes = bytes.saturating_add(increment);
        }
    }

    /// Drops expired bytes, and lists those that still wait.
    pub fn list_pending_bytes(
        &mut self,
        now: Instant,
    ) -> impl Iterator<Item = (&ConnectionId, Bytes)> {
        self.pending
            .retain(|_, (_, read_at)| now - *read_at < PENDING_LIFETIME);
        self.pending
            .iter()
            .map(|(connection, (bytes, _))| (connection, *bytes))
    }

    /// Returns the transfers that [`Self::resolve_connections`] will count as attributed.
    pub fn build_transfers(&self, identities: &[(ConnectionId, HostIdentity)]) -> Vec<Transfer> {
        let transfers = identities
            .iter()
            .filter_map(|(connection, identity)| match identity {
                HostIdentity::Partner(partner) | HostIdentity::Host(partner) => self
                    .get_resolved_bytes(connection, *identity)
                    .to_transfer(*partner),
                HostIdentity::Unknown | HostIdentity::Shared => None,
            });
        transfers.collect()
    }

    /// Ends the wait of the bytes that `identities` decide.
    pub fn resolve_connections(&mut self, identities: &[(ConnectionId, HostIdentity)]) {
        for (connection, identity) in identities {
            let bytes = self.get_resolved_bytes(connection, *identity);
            let total = match identity {
                HostIdentity::Shared => &mut self.totals.shared_address,
                _ => &mut self.totals.attributed,
            };
            *total = total.saturating_add(bytes);
            self.totals.unknown_address = self.totals.unknown_address.saturating_sub(bytes);
            if let Some((pending_bytes, _)) = self.pending.get_mut(connection) {
                *pending_bytes = pending_bytes.saturating_sub(bytes);
            }
        }
        self.pending
            .retain(|_, (bytes, _)| *bytes != Bytes::default());
    }

    fn get_resolved_bytes(&self, connection: &ConnectionId, identity: HostIdentity) -> Bytes {
        match (identity, self.pending.get(connection)) {
            (HostIdentity::Unknown, _) | (_, None) => Bytes::default(),
            (HostIdentity::Host(_), Some(&(bytes, _))) => Bytes {
                uploaded_bytes: 0,
                ..bytes
            },
            (HostIdentity::Partner(_) | HostIdentity::Shared, Some(&(bytes, _))) => bytes,
        }
    }
}

impl Bytes {
    /// Returns `None` if no byte moved.
    pub(crate) fn to_transfer(self, partner: PeerId) -> Option<Transfer> {
        (self != Self::default()).then_some(Transfer {
            partner,
            uploaded_bytes: self.uploaded_bytes,
            downloaded_bytes: self.downloaded_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARTNER: PeerId = PeerId([1; 32]);

    fn make_bytes(uploaded_bytes: u64, downloaded_bytes: u64) -> Bytes {
        Bytes {
            uploaded_bytes,
            downloaded_bytes,
        }
    }

    #[test]
    fn bytes_wait_for_their_partner_and_are_logged_once_and_a_link_proves_no_debit() {
        let [late, shared, expired, linked] =
            [1, 2, 3, 4].map(|last_byte| (String::new(), [127, 0, 0, last_byte].into()));
        let mut attribution = Attribution::default();
        let start = Instant::now();
        attribution.add_increment(expired.clone(), make_bytes(0, 1), start);
        let now = start + PENDING_LIFETIME;
        attribution.add_increment(shared.clone(), make_bytes(0, 20), now);
        attribution.add_increment(late.clone(), make_bytes(0, 100), now);
        attribution.resolve_connections(&[(late.clone(), HostIdentity::Unknown)]);
        attribution.add_increment(late.clone(), make_bytes(5, 200), now);
        attribution.add_increment(linked.clone(), make_bytes(70, 4000), now);
        assert_eq!(attribution.list_pending_bytes(now).count(), 3);

        let identities = [
            (late, HostIdentity::Partner(PARTNER)),
            (shared, HostIdentity::Shared),
            (expired, HostIdentity::Partner(PARTNER)),
            (linked, HostIdentity::Host(PARTNER)),
        ];
        let expected_transfers = [make_bytes(5, 300), make_bytes(0, 4000)]
            .map(|bytes| bytes.to_transfer(PARTNER).unwrap());
        assert_eq!(attribution.build_transfers(&identities), expected_transfers);
        attribution.resolve_connections(&identities);
        assert_eq!(attribution.build_transfers(&identities), []);
        let expected_totals = Totals {
            attributed: make_bytes(5, 4300),
            unknown_address: make_bytes(70, 1),
            shared_address: make_bytes(0, 20),
        };
        assert_eq!(attribution.get_totals(), expected_totals);
    }
}
