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
    /// Sent to the address of a known partner, which has not signed a receipt for them.
    pub unconfirmed: Bytes,
}

#[derive(Default)]
pub(crate) struct Attribution {
    /// The waiting bytes, which count as `unknown_address`, and when the first of them were read.
    pending: BTreeMap<ConnectionId, (Bytes, Instant)>,
    /// The part of `pending` that is in no receipt: downloads in none of this peer, and uploads in
    /// none of the partner.
    unconfirmed: BTreeMap<ConnectionId, Bytes>,
    /// The part of `pending` that counts as [`Totals::unconfirmed`] instead.
    awaiting_receipt: BTreeMap<ConnectionId, Bytes>,
    /// The downloads that wait although their partner is known.
    withheld_downloads: BTreeMap<ConnectionId, u64>,
    /// The time of the last call of [`Self::list_pending_bytes`].
    listed_at: Option<Instant>,
    totals: Totals,
}

impl Attribution {
    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    pub fn add_increment(&mut self, connection: ConnectionId, increment: Bytes, now: Instant) {
        self.totals.unknown_address = self.totals.unknown_address.saturating_add(increment);
        if self.pending.len() < MAX_PENDING_COUNT || self.pending.contains_key(&connection) {
            let unconfirmed = self.unconfirmed.entry(connection.clone()).or_default();
            *unconfirmed = unconfirmed.saturating_add(increment);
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
        self.listed_at = Some(now);
        self.withheld_downloads.clear();
        (self.awaiting_receipt).retain(|connection, _| self.pending.contains_key(connection));
        self.unconfirmed
            .retain(|connection, _| self.pending.contains_key(connection));
        self.pending
            .iter()
            .map(|(connection, (bytes, _))| (connection, *bytes))
    }

    pub fn get_unconfirmed_bytes(&self, connection: &ConnectionId) -> Bytes {
        self.unconfirmed
            .get(connection)
            .copied()
            .unwrap_or_default()
    }

    /// Records that receipts cover all downloads of `connection`, and `uploaded_bytes` more.
    pub fn confirm_bytes(&mut self, connection: &ConnectionId, uploaded_bytes: u64) {
        if let Some(bytes) = self.unconfirmed.get_mut(connection) {
            *bytes = bytes.saturating_sub(Bytes {
                uploaded_bytes,
                ..*bytes
            });
        }
    }

    /// Keeps `byte_count` downloaded bytes of `connection` pending until the next listing.
    pub fn withhold_downloads(&mut self, connection: &ConnectionId, byte_count: u64) {
        self.withheld_downloads
            .insert(connection.clone(), byte_count);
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
            if *identity != HostIdentity::Unknown {
                let remaining_bytes = match identity {
                    HostIdentity::Partner(_) => {
                        self.get_unconfirmed_bytes(connection).uploaded_bytes
                    }
                    _ => 0,
                };
                self.set_awaiting_receipt(connection, remaining_bytes);
            }
            let total = match identity {
                HostIdentity::Shared => &mut self.totals.shared_address,
                _ => &mut self.totals.attributed,
            };
            *total = total.saturating_add(bytes);
            self.totals.unknown_address = self.totals.unknown_address.saturating_sub(bytes);
            if let Some((pending_bytes, read_at)) = self.pending.get_mut(connection) {
                // Receipts lag behind a steady upload, whose newest bytes must not expire.
                if bytes != Bytes::default() {
                    *read_at = self.listed_at.unwrap_or(*read_at);
                }
                *pending_bytes = pending_bytes.saturating_sub(bytes);
            }
        }
        self.pending
            .retain(|_, (bytes, _)| *bytes != Bytes::default());
    }

    fn set_awaiting_receipt(&mut self, connection: &ConnectionId, uploaded_bytes: u64) {
        let new_bytes = Bytes {
            uploaded_bytes,
            downloaded_bytes: 0,
        };
        let old_bytes =
            (self.awaiting_receipt.insert(connection.clone(), new_bytes)).unwrap_or_default();
        let totals = &mut self.totals;
        totals.unconfirmed =
            (totals.unconfirmed.saturating_add(new_bytes)).saturating_sub(old_bytes);
        totals.unknown_address =
            (totals.unknown_address.saturating_add(old_bytes)).saturating_sub(new_bytes);
    }

    fn get_resolved_bytes(&self, connection: &ConnectionId, identity: HostIdentity) -> Bytes {
        match (identity, self.pending.get(connection)) {
            (HostIdentity::Unknown, _) | (_, None) => Bytes::default(),
            (HostIdentity::Host(_), Some(&(bytes, _))) => Bytes {
                uploaded_bytes: 0,
                ..bytes
            },
            (HostIdentity::Shared, Some(&(bytes, _))) => bytes,
            (HostIdentity::Partner(_), Some(&(bytes, _))) => bytes.saturating_sub(Bytes {
                downloaded_bytes: self
                    .withheld_downloads
                    .get(connection)
                    .copied()
                    .unwrap_or(0),
                ..self.get_unconfirmed_bytes(connection)
            }),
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
        attribution.add_increment(late.clone(), make_bytes(8, 200), now);
        attribution.add_increment(linked.clone(), make_bytes(70, 4000), now);
        assert_eq!(attribution.list_pending_bytes(now).count(), 3);
        let unconfirmed_transfers =
            attribution.build_transfers(&[(late.clone(), HostIdentity::Partner(PARTNER))]);
        assert_eq!(unconfirmed_transfers[0].uploaded_bytes, 0);
        attribution.confirm_bytes(&late, 5);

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
            unconfirmed: make_bytes(3, 0),
        };
        assert_eq!(attribution.get_totals(), expected_totals);
    }

    #[test]
    fn withheld_downloads_wait_for_the_partners_claim() {
        let (connection, now): (ConnectionId, _) =
            ((String::new(), [127, 0, 0, 1].into()), Instant::now());
        let identities = [(connection.clone(), HostIdentity::Partner(PARTNER))];
        let mut attribution = Attribution::default();
        attribution.add_increment(connection.clone(), make_bytes(0, 100), now);
        for (withheld_bytes, expected_bytes) in [(96, 4), (90, 6)] {
            assert_eq!(attribution.list_pending_bytes(now).count(), 1);
            attribution.withhold_downloads(&connection, withheld_bytes);
            assert_eq!(
                attribution.build_transfers(&identities)[0].downloaded_bytes,
                expected_bytes
            );
            attribution.resolve_connections(&identities);
        }
    }
}
