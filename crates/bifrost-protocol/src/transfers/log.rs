//! The durable first-hand log, and the queries on the reputation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bifrost_record::{PeerId, Role, decode};
use bifrost_reputation::{
    CLIENT_TOTALS_ID, Counters, DEFAULT_MEMORY_BUDGET_BYTES, Pair, Reputation, RunList, Transfer,
    TransferError, TransferLog, TransferReport,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Transfers;
use super::storage::read_report;
use crate::Context;
use crate::requests::Backoff;
use crate::runtime::{Timer, TransfersTimer};
use crate::store::{StoreError, StoreReader, Table};
use crate::trust::{RUNS_KEY, TOTALS_KEY};

/// Releases before 0.5.0 stored a log id here while all stored bytes belonged to that log.
const UNPUBLISHED_KEY: &[u8] = b"unpublished";

/// A log whose entries do not add up to its totals is read again, over about 6 hours.
const REREAD_BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::MAX);
const MAX_REREAD_COUNT: u32 = 12;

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

/// The readable entries of [`Table::Transfers`].
#[derive(Default)]
struct StoredLog {
    totals: Option<Counters>,
    runs: RunList,
    pairs: Vec<Pair>,
    /// By log id.
    increments: BTreeMap<PeerId, Vec<Pair>>,
    unpublished_log_id: Option<PeerId>,
}

impl StoredLog {
    fn read(reader: &dyn StoreReader) -> Result<Self, StoreError> {
        let mut log = Self::default();
        for (key, value) in reader.list_metadata(Table::Transfers, &[], usize::MAX)? {
            let decode_pair = |partner| {
                let (partner, counters) = (PeerId(partner), decode(&value).ok()?);
                Some(Pair { partner, counters })
            };
            match key.as_chunks::<32>() {
                ([], TOTALS_KEY) => log.totals = decode(&value).ok(),
                ([], RUNS_KEY) => log.runs = decode(&value).unwrap_or_default(),
                ([], UNPUBLISHED_KEY) => {
                    log.unpublished_log_id = value[..].try_into().ok().map(PeerId)
                }
                (&[partner], []) => log.pairs.extend(decode_pair(partner)),
                (&[log_id, partner], []) => {
                    (log.increments.entry(PeerId(log_id)).or_default())
                        .extend(decode_pair(partner));
                }
                _ => {}
            }
        }
        Ok(log)
    }
}

fn schedule_reread(context: &mut Context, attempt_count: u32) {
    let timer = Timer::Transfers(TransfersTimer::RereadLog(attempt_count));
    context.set_timer(timer, REREAD_BACKOFF.compute_delay(attempt_count));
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
        let StoredLog {
            totals,
            runs,
            pairs,
            mut increments,
            unpublished_log_id,
        } = StoredLog::read(&*context.reader)?;
        let has_totals = context.reader.get_metadata(Table::Transfers, TOTALS_KEY) != Ok(None);
        let partner_pairs = pairs.iter().filter(|pair| pair.partner != CLIENT_TOTALS_ID);
        if has_totals && totals != Some(partner_pairs.map(|pair| pair.counters).sum()) {
            schedule_reread(context, 0);
        }
        if let Some(log_id) = unpublished_log_id {
            for pair in &pairs {
                context.save_run_increment(&log_id, &pair.partner, Some(pair.counters));
            }
            context.write_metadata(Table::Transfers, UNPUBLISHED_KEY, None);
            increments.insert(log_id, pairs.clone());
        }
        let owner = context.peer_id();
        self.recovery.may_have_lost_log =
            !pairs.is_empty() && read_report(&*context.reader, &owner).is_none();
        let mut log = TransferLog::new(
            owner,
            context.rng.random(),
            pairs,
            totals.unwrap_or_default(),
        );
        if context
            .reader
            .get_metadata(Table::TransferReports, &owner.0)
            == Ok(None)
        {
            log.set_disk_unpublished();
        }
        let unix_seconds = (context.unix_ms / 1000).try_into().unwrap_or(0);
        for log_id in log.load_runs(&runs, &increments, unix_seconds) {
            for pair in &increments[&log_id] {
                context.save_run_increment(&log_id, &pair.partner, None);
            }
        }
        self.uploaders.0 = (log.iter_pairs())
            .filter(|pair| pair.counters.downloaded_bytes > 0)
            .map(|pair| pair.partner)
            .collect();
        context.reputation = Reputation::new(log, DEFAULT_MEMORY_BUDGET_BYTES);
        self.apply_roles_to_transfers(context);
        Ok(())
    }

    /// Recovers the entries that a temporary read error hid at the start.
    pub(super) fn reread_transfer_log(&mut self, context: &mut Context, attempt_count: u32) {
        let reader = context.reader.clone();
        context.spawn_job(
            move || StoredLog::read(&*reader).unwrap_or_default(),
            move |this: &mut Self, context, stored| {
                let partners = context.reputation.recover_increments(&stored.increments);
                if !partners.is_empty() {
                    this.save_recovered_entries(context, partners);
                }
                if attempt_count + 1 < MAX_REREAD_COUNT {
                    schedule_reread(context, attempt_count + 1);
                }
            },
        );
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
        self.save_recovered_entries(context, partners);
    }

    fn save_recovered_entries(&mut self, context: &mut Context, partners: Vec<PeerId>) {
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
            if self.uploaders.0.insert(*uploader) {
                self.apply_role_to_uploader(context, uploader);
                self.adopt_cached_report(context, uploader);
            }
        }
        self.look_up_uploaders(context, uploaders);
    }
}
