//! The durable first-hand log, and the queries on the reputation.

use std::collections::BTreeSet;

use bifrost_record::{PeerId, Role, decode};
use bifrost_reputation::{
    Counters, DEFAULT_MEMORY_BUDGET_BYTES, Pair, Reputation, Transfer, TransferError, TransferLog,
    TransferReport, make_log_id,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Transfers;
use crate::Context;
use crate::message::transfers::ReporterKey;
use crate::store::{StoreError, Table};
use crate::trust::{TOTALS_KEY, UNPUBLISHED_KEY};

/// Bounds the time for which one batch delays edits.
pub const MAX_TRANSFERS_PER_BATCH: usize = 10_000;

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

impl Transfers {
    pub(crate) fn record_transfers(
        &mut self,
        context: &mut Context,
        transfers: &[Transfer],
    ) -> Result<(), RecordTransfersError> {
        if transfers.len() > MAX_TRANSFERS_PER_BATCH {
            return Err(RecordTransfersError::BatchTooLarge(transfers.len()));
        }
        if !context.catalog.is_accepting_writes() {
            return Err(RecordTransfersError::StoreBusy);
        }
        context.reputation.record_transfers(transfers)?;
        let list_partners = |is_included: fn(&&Transfer) -> bool| -> BTreeSet<PeerId> {
            transfers
                .iter()
                .filter(is_included)
                .map(|transfer| transfer.partner)
                .collect()
        };
        context.save_log_entries(list_partners(|transfer| {
            transfer.uploaded_bytes | transfer.downloaded_bytes > 0
        }));
        self.follow_uploaders(
            context,
            list_partners(|transfer| transfer.downloaded_bytes > 0),
        );
        self.schedule_publication(context, false);
        Ok(())
    }

    pub(crate) fn list_guests_by_credit(
        &self,
        context: &Context,
        limit: usize,
    ) -> Vec<CreditedGuest> {
        let reputation = &context.reputation;
        let guests =
            reputation.rank_by_credit(limit, |peer| context.roles.get_role(peer) == Role::Guest);
        let describe = |(peer_id, credit_bytes)| CreditedGuest {
            peer_id,
            credit_bytes,
            first_hand_bytes: reputation.get_first_hand_bytes(&peer_id),
        };
        guests.into_iter().map(describe).collect()
    }

    pub(super) fn load_transfer_log(&mut self, context: &mut Context) -> Result<(), StoreError> {
        // A corrupt entry is skipped. It takes its received and spent bytes with it, so nothing can
        // be spent twice, and the own report restores it.
        let entries = context
            .reader
            .list_metadata(Table::Transfers, &[], usize::MAX)?;
        let stored_log_id = (entries.iter().find(|(key, _)| key == UNPUBLISHED_KEY))
            .and_then(|(_, value)| Some(PeerId(value[..].try_into().ok()?)));
        self.recovery.may_have_lost_log = stored_log_id.is_some();
        // A log id stays in all later reports, so only a log that may replace a lost one gets one.
        let may_have_lost_log = entries.is_empty()
            && !context.config.sync.is_new_identity
            && context.reader.get_last_position() == 0;
        let (owner, run_id) = (context.peer_id(), context.rng.random());
        context.status.unpublished_log_id =
            stored_log_id.or_else(|| may_have_lost_log.then(|| make_log_id(run_id)));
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
                Err(key) if key == TOTALS_KEY => totals = counters,
                Err(_) => {}
            }
        }
        let log = match context.status.unpublished_log_id {
            Some(log_id) => TransferLog::from_unpublished(owner, run_id, log_id, pairs),
            None => TransferLog::new(owner, run_id, pairs, totals),
        };
        self.uploaders = (log.iter_pairs())
            .filter(|pair| pair.counters.downloaded_bytes > 0)
            .map(|pair| (ReporterKey::from(&pair.partner), pair.partner))
            .collect();
        context.reputation = Reputation::new(log, DEFAULT_MEMORY_BUDGET_BYTES);
        self.apply_roles_to_transfers(context);
        Ok(())
    }

    /// Records that a report may include bytes of the stored log, before any such report exists.
    pub(super) fn mark_log_published(&mut self, context: &mut Context) {
        if let Some(log_id) = context.status.unpublished_log_id.take() {
            let counters = bifrost_record::encode(&Counters::default());
            context.write_metadata(Table::Transfers, &log_id.0, Some(counters));
            context.write_metadata(Table::Transfers, UNPUBLISHED_KEY, None);
        }
    }

    /// Raises the log to what this peer's own verified `report` states.
    pub(super) fn recover_transfer_log(&mut self, context: &mut Context, report: &TransferReport) {
        let old_version = context.reputation.get_log().get_version();
        let partners = context.reputation.recover_log(report);
        if context.reputation.get_log().get_version() == old_version && partners.is_empty() {
            return;
        }
        tracing::info!(
            partner_count = partners.len(),
            "recovered transfers from the own report"
        );
        self.mark_log_published(context);
        context.save_log_entries(partners.iter().copied());
        self.follow_uploaders(context, partners);
        self.schedule_publication(context, true);
    }

    /// Gets the reports of those `partners` that have uploaded into the graph.
    fn follow_uploaders(
        &mut self,
        context: &mut Context,
        partners: impl IntoIterator<Item = PeerId>,
    ) {
        let mut uploaders: Vec<_> = partners.into_iter().collect();
        uploaders.retain(|partner| context.reputation.get_first_hand_bytes(partner) > 0);
        for uploader in &uploaders {
            if self.uploaders.insert(uploader.into(), *uploader).is_none() {
                self.apply_role_to_uploader(context, uploader);
                self.adopt_cached_report(context, uploader);
            }
        }
        self.look_up_uploaders(context, uploaders);
    }
}
