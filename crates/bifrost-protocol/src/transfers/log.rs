//! The durable first-hand log, and the queries on the reputation.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bifrost_record::{PeerId, Role, decode, encode};
use bifrost_reputation::{
    Counters, DEFAULT_MEMORY_BUDGET_BYTES, Pair, Reputation, Transfer, TransferError, TransferLog,
    TransferReport,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::ReporterKey;
use crate::Peer;
use crate::store::{StoreError, Table};

/// Bounds the time for which one batch delays edits.
pub const MAX_TRANSFERS_PER_BATCH: usize = 10_000;

/// The key of the totals in [`Table::Transfers`]. A key of 32 bytes is a partner's id.
const TOTALS_KEY: &[u8] = b"totals";

/// Present, with an empty value, while no report includes any byte of the stored log.
const UNPUBLISHED_KEY: &[u8] = b"unpublished";

/// Why transfers were not recorded. Nothing has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordTransfersError {
    #[error(transparent)]
    Invalid(#[from] TransferError),
    #[error("the batch has {0} transfers; the limit is {MAX_TRANSFERS_PER_BATCH}")]
    BatchTooLarge(usize),
    #[error("the disk is not keeping up with writes, or is full")]
    StoreBusy,
}

/// A guest that has uploaded, and that a moderator may want to make a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditedGuest {
    pub peer_id: PeerId,
    pub credit_bytes: u64,
    /// What this peer itself received from the guest.
    pub first_hand_bytes: u64,
}

impl Peer {
    /// Stages all of `transfers`, or none. Confirm them to the caller with
    /// [`Self::run_when_durable`].
    pub fn record_transfers(&mut self, transfers: &[Transfer]) -> Result<(), RecordTransfersError> {
        if transfers.len() > MAX_TRANSFERS_PER_BATCH {
            return Err(RecordTransfersError::BatchTooLarge(transfers.len()));
        }
        if !self.store.is_accepting_writes() {
            return Err(RecordTransfersError::StoreBusy);
        }
        self.transfers.reputation.record_transfers(transfers)?;
        let list_partners = |is_included: fn(&&Transfer) -> bool| -> BTreeSet<PeerId> {
            transfers
                .iter()
                .filter(is_included)
                .map(|transfer| transfer.partner)
                .collect()
        };
        self.save_log_entries(list_partners(|transfer| {
            transfer.uploaded_bytes | transfer.downloaded_bytes > 0
        }));
        self.follow_uploaders(list_partners(|transfer| transfer.downloaded_bytes > 0));
        self.schedule_publication(false);
        Ok(())
    }

    /// Returns this peer's view of the others, staged transfers included.
    pub fn get_reputation(&self) -> &Reputation {
        &self.transfers.reputation
    }

    /// Lists the `limit` guests with the most credit, highest first.
    pub fn list_guests_by_credit(&self, limit: usize) -> Vec<CreditedGuest> {
        let reputation = self.get_reputation();
        let guests =
            reputation.rank_by_credit(limit, |peer| self.roles.get_role(peer) == Role::Guest);
        let describe = |(peer_id, credit_bytes)| CreditedGuest {
            peer_id,
            credit_bytes,
            first_hand_bytes: reputation.get_first_hand_bytes(&peer_id),
        };
        guests.into_iter().map(describe).collect()
    }

    /// Returns the credit of `peer` in bytes. This is on the path of every edit.
    pub(crate) fn get_credit(&self, peer: &PeerId) -> u64 {
        self.transfers.reputation.get_credit_bytes(peer)
    }

    /// Stages the spending of `price_bytes` of what this peer itself received from `author`, if
    /// that much is unspent. What they pay for must not leave this peer before that is durable.
    pub(crate) fn try_spend_received_bytes(&mut self, author: &PeerId, price_bytes: u64) -> bool {
        let is_spent = self.transfers.reputation.spend_bytes(author, price_bytes);
        if is_spent && price_bytes > 0 {
            self.save_log_entries([*author]);
            self.schedule_publication(true);
        }
        is_spent
    }

    /// Lists up to `limit` partners that got at least `min_bytes` from this peer, the largest first.
    pub(crate) fn list_upload_recipients(&self, limit: usize, min_bytes: u64) -> Vec<PeerId> {
        self.list_largest_partners(limit, |counters| {
            if counters.uploaded_bytes >= min_bytes {
                counters.uploaded_bytes
            } else {
                0
            }
        })
    }

    /// Lists up to `limit` partners for which `get_bytes` is positive, the largest value first.
    pub(super) fn list_largest_partners(
        &self,
        limit: usize,
        get_bytes: impl Fn(&Counters) -> u64,
    ) -> Vec<PeerId> {
        let pairs = self.get_reputation().get_log().iter_pairs();
        let mut ranks: Vec<_> = pairs
            .map(|pair| (Reverse(get_bytes(&pair.counters)), pair.partner))
            .filter(|(Reverse(bytes), _)| *bytes > 0)
            .collect();
        if ranks.len() > limit {
            ranks.select_nth_unstable(limit);
            ranks.truncate(limit);
        }
        ranks.sort_unstable();
        ranks.into_iter().map(|(_, partner)| partner).collect()
    }

    pub(super) fn load_transfer_log(&mut self) -> Result<(), StoreError> {
        // A corrupt entry is skipped. It takes its received and spent bytes with it, so nothing can
        // be spent twice, and the own report restores it.
        let entries = self
            .reader
            .list_metadata(Table::Transfers, &[], usize::MAX)?;
        let is_unpublished = entries.iter().any(|(key, _)| key == UNPUBLISHED_KEY);
        self.transfers.recovery.may_have_lost_log = is_unpublished;
        self.transfers.recovery.is_log_unpublished = is_unpublished || entries.is_empty();
        let mut totals = Counters::default();
        let mut pairs = Vec::new();
        for (key, value) in entries {
            let Ok(counters) = decode::<Counters>(&value) else {
                continue;
            };
            match <[u8; 32]>::try_from(key) {
                Ok(partner) => pairs.push(Pair {
                    partner: PeerId(partner),
                    counters,
                }),
                Err(_) => totals = counters,
            }
        }
        let log = match is_unpublished {
            true => TransferLog::from_unpublished(self.peer_id(), self.rng.random(), pairs),
            false => TransferLog::new(self.peer_id(), self.rng.random(), pairs, totals),
        };
        self.transfers.uploaders = (log.iter_pairs())
            .filter(|pair| pair.counters.downloaded_bytes > 0)
            .map(|pair| (ReporterKey::from(&pair.partner), pair.partner))
            .collect();
        self.transfers.reputation = Reputation::new(log, DEFAULT_MEMORY_BUDGET_BYTES);
        self.apply_roles_to_transfers();
        Ok(())
    }

    /// Records that a report may include bytes of the stored log, before any such report exists.
    pub(super) fn mark_log_published(&mut self) {
        if std::mem::take(&mut self.transfers.recovery.is_log_unpublished) {
            self.write_metadata(Table::Transfers, UNPUBLISHED_KEY, None);
        }
    }

    /// Raises the log to what this peer's own verified `report` states.
    pub(super) fn recover_transfer_log(&mut self, report: &TransferReport) {
        let old_version = self.get_reputation().get_log().get_version();
        let partners = self.transfers.reputation.recover_log(report);
        if self.get_reputation().get_log().get_version() == old_version && partners.is_empty() {
            return;
        }
        tracing::info!(
            partner_count = partners.len(),
            "recovered transfers from the own report"
        );
        self.mark_log_published();
        self.save_log_entries(partners.iter().copied());
        self.follow_uploaders(partners);
        self.schedule_publication(true);
    }

    /// Gets the reports of those `partners` that have uploaded into the graph.
    fn follow_uploaders(&mut self, partners: impl IntoIterator<Item = PeerId>) {
        let mut uploaders: Vec<_> = partners.into_iter().collect();
        uploaders.retain(|partner| self.get_reputation().get_first_hand_bytes(partner) > 0);
        for uploader in &uploaders {
            if self
                .transfers
                .uploaders
                .insert(uploader.into(), *uploader)
                .is_none()
            {
                self.apply_role_to_uploader(uploader);
                self.adopt_cached_report(uploader);
            }
        }
        self.look_up_uploaders(uploaders);
    }

    fn save_log_entries(&mut self, partners: impl IntoIterator<Item = PeerId>) {
        if self.transfers.recovery.is_log_unpublished {
            self.write_metadata(Table::Transfers, UNPUBLISHED_KEY, Some(Vec::new()));
        }
        for partner in partners {
            let counters = self.get_reputation().get_log().get_counters(&partner);
            self.write_metadata(Table::Transfers, &partner.0, Some(encode(&counters)));
        }
        let totals = self.get_reputation().get_log().get_totals();
        self.write_metadata(Table::Transfers, TOTALS_KEY, Some(encode(&totals)));
    }
}
