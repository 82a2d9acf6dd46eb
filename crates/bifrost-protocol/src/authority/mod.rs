//! Replication of the records that assign roles, and the commands that create them.
//!
//! New records are pushed (`push`). Each new link, and any sign of a difference, leads to a
//! comparison of digests and a pull of what is missing (`reconciliation`).

mod commands;
mod invite;
mod push;
mod reconciliation;
mod role_command;
mod scope;
mod signer;
mod upgrade;

use std::collections::BTreeMap;
use std::sync::Arc;

use bifrost_record::{
    AuthorityRecord, Insertion, RecordId, VerifiedAuthority, encode, verify_authority_records,
};
use serde::{Deserialize, Serialize};

use crate::events::PeerEvent;
use crate::message::Violation;
pub use crate::store::load_role_table;
pub(crate) use crate::store::visit_metadata;
use crate::store::{StoreError, Table};
use crate::{Context, LinkId};
pub use commands::CommandError;
pub use invite::{InviteInfo, InviteMessage, InviteProof, InviteRefusal, Redemption};
pub use reconciliation::{IdRange, PullRequest, PullSalt, RangeDigest, Summary};
pub use role_command::RoleCommand;
pub(crate) use scope::{RevocationScope, list_target_principals, visit_target_parts};

/// Limit on the records or ids in one message. Verifying that many takes about 8 ms.
const MAX_BATCH_COUNT: usize = 512;

/// The first 8 bytes of a record id.
pub type ShortId = [u8; 8];

/// The messages that replicate authority records.
#[derive(Debug, Serialize, Deserialize)]
pub enum AuthorityMessage {
    /// The digest of the sender's role table.
    Summary(Summary),
    /// The sender has these new records.
    Announce(Vec<ShortId>),
    /// Asks for announced records.
    Request(Vec<ShortId>),
    /// Pushed or requested records.
    Records(Vec<AuthorityRecord>),
    /// One step of a reconciliation.
    Pull(PullSalt, Vec<PullRequest>),
    /// Records in answer to [`Self::Pull`].
    PulledRecords(Vec<AuthorityRecord>),
    /// Ends the answer to [`Self::Pull`]: the digests of the parts of each range to split.
    PullEnd(Vec<RangeDigest>),
    /// Asks for a [`Self::Summary`].
    SummaryRequest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AuthorityTimer {
    Announce,
    RequestTimeout,
    StartPull,
    PeriodicSummary,
    Redeem,
}

#[derive(Default)]
pub(crate) struct AuthorityState {
    links: BTreeMap<LinkId, reconciliation::LinkState>,
    /// The last time at which a pull started or added a record.
    pull_progress_at: crate::Instant,
    push: push::PushState,
    redemption: invite::RedemptionState,
    /// The date of the last record that this peer signed.
    last_command_ms: u64,
    /// The targets of format 1 records for which this peer has yet to check for a kept list.
    upgrade_targets: Vec<bifrost_record::Target>,
}

/// Returns the first 8 bytes of `id`.
pub fn shorten_id(id: &RecordId) -> ShortId {
    id.get_prefix().to_be_bytes()
}

fn check_batch_count(count: usize) -> Result<(), Violation> {
    if count > MAX_BATCH_COUNT {
        return Err(Violation(format!(
            "a batch has {count} items; the limit is {MAX_BATCH_COUNT}"
        )));
    }
    Ok(())
}

impl Context {
    pub(crate) fn start_authority(&mut self) -> Result<(), StoreError> {
        self.schedule_periodic_summary();
        self.start_redemption();
        self.load_upgrade_targets();
        Ok(())
    }

    pub(crate) fn handle_authority_message(
        &mut self,
        link: LinkId,
        message: AuthorityMessage,
    ) -> Result<(), Violation> {
        match message {
            AuthorityMessage::Summary(summary) => self.handle_role_summary(link, summary),
            AuthorityMessage::SummaryRequest => self.send_role_summary(link),
            AuthorityMessage::Announce(ids) => {
                check_batch_count(ids.len())?;
                self.handle_authority_announcement(link, ids);
            }
            AuthorityMessage::Request(ids) => {
                check_batch_count(ids.len())?;
                self.handle_authority_request(link, &ids);
            }
            AuthorityMessage::Records(records) => {
                let (added_records, has_unauthorized) = self.receive_authority_records(records)?;
                self.push_authority_records(Some(link), &added_records);
                if has_unauthorized {
                    self.request_role_reconciliation(link);
                }
            }
            AuthorityMessage::Pull(salt, requests) => self.serve_role_pull(link, salt, requests)?,
            AuthorityMessage::PulledRecords(records) => {
                let (added_records, _) = self.receive_authority_records(records)?;
                self.record_pulled_records(link, &added_records);
            }
            AuthorityMessage::PullEnd(digests) => self.finish_role_pull_step(link, &digests)?,
        }
        Ok(())
    }

    pub(crate) fn handle_authority_timer(&mut self, timer: AuthorityTimer) {
        match timer {
            AuthorityTimer::Announce => self.send_authority_announcements(),
            AuthorityTimer::RequestTimeout => self.expire_authority_requests(),
            AuthorityTimer::StartPull => self.start_role_pulls(),
            AuthorityTimer::PeriodicSummary => self.send_periodic_summary(),
            AuthorityTimer::Redeem => self.retry_redemption(),
        }
    }

    pub(crate) fn add_authority_link(&mut self, link: LinkId) {
        self.authority
            .links
            .insert(link, reconciliation::LinkState::default());
        self.send_role_summary(link);
        if let Some(peer) = self.links.get(&link).map(|link| link.peer) {
            self.push_event(PeerEvent::PeerReachable(peer));
        }
    }

    pub(crate) fn remove_authority_link(&mut self, link: LinkId) {
        self.authority.links.remove(&link);
        self.start_role_pulls();
    }

    /// Verifies and adds those of `records` that are new and authorized. Returns them, and whether
    /// any other record was unauthorized.
    fn receive_authority_records(
        &mut self,
        records: Vec<AuthorityRecord>,
    ) -> Result<(Vec<VerifiedAuthority>, bool), Violation> {
        check_batch_count(records.len())?;
        // Each group authorizes the next. A page can belong to a revocation of either earlier group.
        let owner = Some(self.roles.get_owner());
        let (owner_records, records): (Vec<_>, Vec<_>) =
            (records.into_iter()).partition(|record| record.get_signer() == owner);
        let (mut pages, moderator_records): (Vec<_>, Vec<_>) =
            (records.into_iter()).partition(|record| record.get_signer().is_none());
        let mut added_records = Vec::new();
        let mut has_unauthorized = false;
        let mut result = Ok(());
        for mut records in [owner_records, moderator_records] {
            for group in [&mut records, &mut pages] {
                match self.stage_authorized_records(group) {
                    Ok(records) => added_records.extend(records),
                    Err(error) => result = Err(error),
                }
            }
            has_unauthorized |= !records.is_empty();
        }
        has_unauthorized |= !pages.is_empty();
        if !added_records.is_empty() {
            self.on_roles_changed();
        }
        result?;
        Ok((added_records, has_unauthorized))
    }

    /// Takes the authorized ones out of `records`, and returns those that were new.
    fn stage_authorized_records(
        &mut self,
        records: &mut Vec<AuthorityRecord>,
    ) -> Result<Vec<VerifiedAuthority>, bifrost_record::RecordError> {
        let mut new_records = Vec::new();
        for record in std::mem::take(records) {
            let id = record.compute_id(&self.community);
            if self.roles.get_records().contains_key(&id) {
                continue;
            }
            match self.roles.is_authorized(&record, &id) {
                true => new_records.push(record),
                false => records.push(record),
            }
        }
        let mut new_records = verify_authority_records(&self.community, new_records)?;
        new_records.retain(|record| self.stage_authority_record(record));
        Ok(new_records)
    }

    /// Adds `record` to the role table and the store if it is new and authorized.
    fn stage_authority_record(&mut self, record: &VerifiedAuthority) -> bool {
        let is_new = self.apply_authority_record(record);
        if is_new {
            self.write_authority_record(record);
        }
        is_new
    }

    fn write_authority_record(&mut self, record: &VerifiedAuthority) {
        self.write_metadata(Table::Authority, &record.id().0, Some(encode(&**record)));
    }

    /// Returns whether `record` is new and authorized, in which case the caller must write it.
    fn apply_authority_record(&mut self, record: &VerifiedAuthority) -> bool {
        let id = record.id();
        // The table may be shared, so it is copied only for a real change.
        if self.roles.get_records().contains_key(&id) || !self.roles.is_authorized(record, &id) {
            return false;
        }
        if let Insertion::Added(change) = Arc::make_mut(&mut self.roles).insert(record.clone()) {
            self.expect_in_flight_edits(record);
            self.revalidate_catalog(&change);
        }
        self.metrics.add("authority_records", "added", 1);
        true
    }
}
