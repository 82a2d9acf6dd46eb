//! Adding a record to the role table, at a cost that follows the keys and records that it affects.

use std::collections::BTreeSet;

use super::{RoleTable, Validity};
use crate::{AuthorityRecord, IdPrefix128, PeerId, RecordId, Target, VerifiedAuthority};

/// What each revocation, reinstatement and roster of the owner adds to the epoch. It exceeds the
/// number of other revocations that such a record can remove from the epoch.
const OWNER_EPOCH_WEIGHT: u64 = 1 << 32;

/// The result of [`RoleTable::insert`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Insertion {
    Added(RoleChange),
    AlreadyPresent,
    /// The signer lacks the authority for this record. Nothing changed.
    Unauthorized,
}

/// The edits whose validity a new record may have changed: those with a [`crate::SignedPart`] by
/// one of `keys`, and with `affects_allowance` those with an endorsement from the guest allowance.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoleChange {
    pub keys: BTreeSet<PeerId>,
    pub affects_allowance: bool,
    /// Whether a stored edit may have become invalid.
    pub may_invalidate: bool,
    /// Whether an edit may have become valid.
    pub may_validate: bool,
}

impl RoleTable {
    /// Builds the table from stored records, in any order.
    pub fn from_records(owner: PeerId, mut records: Vec<VerifiedAuthority>) -> Self {
        let mut table = Self::new(owner);
        let mut change = RoleChange::default();
        // Pages wait in `suspended` for their revocations. The owner's records authorize the rest.
        records.sort_by_key(|record| record.get_signer().map(|signer| signer != owner));
        for record in records {
            table.index_signer(&record);
            table.update_record(record, &mut change);
        }
        table.update_role_cache(&change);
        table
    }

    /// Adds `record` if its signer has the authority for it.
    pub fn insert(&mut self, record: VerifiedAuthority) -> Insertion {
        if self.get_records().contains_key(&record.id()) {
            return Insertion::AlreadyPresent;
        }
        if !self.is_authorized(&record, &record.id()) {
            return Insertion::Unauthorized;
        }
        let mut change = RoleChange::default();
        let previous_owner_count = self.epoch / OWNER_EPOCH_WEIGHT;
        self.index_signer(&record);
        self.set_record_state(&record, true, &mut change);
        if self.get_governing_records().contains_key(&record.id())
            || self.epoch / OWNER_EPOCH_WEIGHT > previous_owner_count
        {
            self.update_moderator_records(&mut change);
        }
        self.update_role_cache(&change);
        Insertion::Added(change)
    }

    /// Returns a change that covers every edit that was once valid and no longer is.
    pub fn collect_invalidations(&self) -> RoleChange {
        let mut change = RoleChange::default();
        let entries = (self.revocations.list_entries()).chain(self.legacy.blocks.list_entries());
        let suspended_members =
            (self.suspended.as_map().values()).filter_map(|record| match &**record {
                AuthorityRecord::Grant(grant) => Some(grant.payload.member),
                _ => None,
            });
        let appointees = (self.appointees.values()).filter(|_| self.legacy.roster.is_some());
        let keys = suspended_members.chain(appointees.copied());
        for target in (entries.map(|(target, _)| target)).chain(keys.map(Target::Key)) {
            self.add_target(&mut change, target, false, true);
        }
        change
    }

    /// Returns whether [`Self::insert`] accepts `record`, whose id is `id`.
    pub fn is_authorized(&self, record: &AuthorityRecord, id: &RecordId) -> bool {
        self.check_record(record, id) == Validity::Valid
    }

    fn check_record(&self, record: &AuthorityRecord, id: &RecordId) -> Validity {
        match (record.get_signer(), record.get_part(*id)) {
            (None, _) if self.page_references.contains_key((*id).into()) => Validity::Valid,
            (Some(signer), _) if signer == self.owner => Validity::Valid,
            (_, Some(part)) => self.check_part(&part).validity,
            _ => Validity::Unauthorized,
        }
    }

    fn index_signer(&mut self, record: &VerifiedAuthority) {
        if let Some(signer) = record.get_signer().filter(|signer| *signer != self.owner) {
            self.moderator_records.set_entry(signer, record.id(), true);
        }
    }

    fn update_role_cache(&mut self, change: &RoleChange) {
        for key in &change.keys {
            self.role_cache.insert(*key, self.compute_role(key));
        }
    }

    /// Checks the authority of all records that the keys of `change` signed.
    fn update_moderator_records(&mut self, change: &mut RoleChange) {
        let records: Vec<_> = (change.keys.iter())
            .flat_map(|key| self.moderator_records.list_ids(*key))
            .filter_map(|id| self.find_any_record(id.into()))
            .collect();
        for record in records {
            self.update_record(record, change);
        }
    }

    /// Like [`Self::find_record`], including suspended records.
    pub fn find_any_record(&self, id: IdPrefix128) -> Option<VerifiedAuthority> {
        let record = self.find_record(id);
        (record.or_else(|| self.suspended.find_by_prefix(id))).cloned()
    }

    /// Puts the stored `record` in force or suspends it, as its authority requires.
    fn update_record(&mut self, record: VerifiedAuthority, change: &mut RoleChange) {
        let is_in_force = self
            .check_record(&record, &record.id())
            .is_valid_if_stored();
        if is_in_force != self.get_records().contains_key(&record.id()) {
            self.set_record_state(&record, is_in_force, change);
        } else if !is_in_force {
            self.suspended.insert(record);
        }
    }

    fn set_record_state(
        &mut self,
        record: &VerifiedAuthority,
        is_in_force: bool,
        change: &mut RoleChange,
    ) {
        let id = record.id();
        let (source, destination) = match is_in_force {
            true => (&mut self.suspended, &mut self.records),
            false => (&mut self.records, &mut self.suspended),
        };
        source.remove(&id);
        destination.insert(record.clone());
        if record.get_signer() == Some(self.owner) {
            self.index_owner_record(record, change);
        }
        match &**record {
            AuthorityRecord::Grant(grant) => {
                let member = grant.payload.member;
                self.grants.set_entry(member, id, is_in_force);
                if let Some(invite) = grant.payload.invite {
                    self.invite_grants.set_entry(invite, id, is_in_force);
                    let count = self.invite_use_counts.entry(invite).or_default();
                    *count = count.saturating_add_signed(if is_in_force { 1 } else { -1 });
                }
                self.add_target(change, Target::Key(member), is_in_force, !is_in_force);
            }
            AuthorityRecord::Revocation(signed) => {
                let target = signed.payload.target;
                self.revocations.set_entry(target, id, is_in_force);
                for page_id in signed.payload.list_page_ids() {
                    self.page_references.set_entry(page_id, id, is_in_force);
                    self.update_page(page_id, change);
                }
                self.update_completeness(record, change);
                self.add_target(change, target, !is_in_force, false);
            }
            AuthorityRecord::IdPage(_) if self.missing_pages.contains(&id.into()) => {
                self.missing_pages.remove(&id.into());
                let revocations: Vec<_> = (self.page_references.list_ids(id.into()))
                    .filter_map(|id| self.get_records().get(&id).cloned())
                    .collect();
                for revocation in revocations {
                    self.update_completeness(&revocation, change);
                }
            }
            AuthorityRecord::Reinstatement(signed) => {
                let subject = signed.payload.revocation;
                self.reinstatements.set_entry(subject, id, is_in_force);
                if let Some(target) = self.find_record_target(&subject) {
                    self.add_target(change, target, is_in_force, !is_in_force);
                }
            }
            AuthorityRecord::LegacyBlock(signed) => {
                let target = signed.payload.target;
                self.legacy.blocks.set_entry(target, id, is_in_force);
                self.add_target(change, target, !is_in_force, false);
            }
            AuthorityRecord::Withdrawal(signed) => {
                let subject = signed.payload.record;
                self.legacy.withdrawals.set_entry(subject, id, is_in_force);
                if let Some(target) = self.find_record_target(&subject) {
                    self.add_target(change, target, true, false);
                }
            }
            _ => {}
        }
    }

    /// Updates the indexes that only the owner's records enter. Those are never suspended.
    fn index_owner_record(&mut self, record: &VerifiedAuthority, change: &mut RoleChange) {
        let id = record.id();
        match &**record {
            AuthorityRecord::Appointment(signed) => {
                let moderator = signed.payload.moderator;
                self.appointees.insert(id.into(), moderator);
                self.appointments.set_entry(moderator, id, true);
                self.add_target(change, Target::Key(moderator), true, false);
            }
            AuthorityRecord::PolicyChange(signed) => {
                let timestamp_ms = signed.payload.timestamp_ms;
                self.policy_changes.insert((timestamp_ms, id));
                self.policy = self.compute_policy();
                return;
            }
            AuthorityRecord::Roster(signed) => {
                let roster = &signed.payload;
                for key in &roster.moderators {
                    self.appointees.insert((*key).into(), *key);
                }
                let current = self.legacy.roster.as_ref();
                if Some((roster.term, id)) > current.map(|(id, roster)| (roster.term, *id)) {
                    self.legacy.roster = Some((id, roster.clone()));
                    self.policy = self.compute_policy();
                }
                self.epoch = self.epoch.saturating_add(OWNER_EPOCH_WEIGHT);
                change.keys.extend(self.appointees.values());
                (change.may_validate, change.may_invalidate) = (true, true);
            }
            AuthorityRecord::SurvivorList(signed) => {
                self.legacy.survivors.extend(&signed.payload.records);
                let signers = self.moderator_records.list_entries().map(|(key, _)| key);
                change
                    .keys
                    .extend(signers.chain(self.appointees.values().copied()));
                change.may_validate = true;
            }
            AuthorityRecord::Reinstatement(_) => {
                self.epoch = self.epoch.saturating_add(OWNER_EPOCH_WEIGHT);
            }
            AuthorityRecord::Revocation(_) => {}
            _ => return,
        }
        self.governing_records.insert(record.clone());
    }

    /// A page is in force while a revocation in force names it.
    fn update_page(&mut self, id: IdPrefix128, change: &mut RoleChange) {
        match self.find_any_record(id) {
            Some(page) if page.get_signer().is_none() => self.update_record(page, change),
            _ if self.page_references.contains_key(id) => drop(self.missing_pages.insert(id)),
            _ => drop(self.missing_pages.remove(&id)),
        }
    }

    /// A revocation counts in the epoch from the moment at which it can invalidate stored edits.
    fn update_completeness(&mut self, record: &VerifiedAuthority, change: &mut RoleChange) {
        let (id, Some(revocation)) = (record.id(), record.as_revocation()) else {
            return;
        };
        let weight = match revocation.issuer == self.owner {
            true => OWNER_EPOCH_WEIGHT,
            false => 1,
        };
        if !self.get_records().contains_key(&id) {
            if self.complete_revocations.remove(&id) {
                self.epoch -= weight;
            }
        } else if self.is_list_complete(&revocation.kept_pages)
            && self.is_list_complete(&revocation.revoked_pages)
            && self.complete_revocations.insert(id)
        {
            self.epoch = self.epoch.saturating_add(weight);
            let has_kept_ids = !revocation.kept_pages.is_empty();
            self.add_target(change, revocation.target, has_kept_ids, true);
        }
    }

    fn find_record_target(&self, id: &RecordId) -> Option<Target> {
        match &**self.get_records().get(id)? {
            AuthorityRecord::Grant(signed) => Some(Target::Key(signed.payload.member)),
            AuthorityRecord::Revocation(signed) => Some(signed.payload.target),
            AuthorityRecord::LegacyBlock(signed) => Some(signed.payload.target),
            _ => None,
        }
    }

    fn add_target(
        &self,
        change: &mut RoleChange,
        target: Target,
        may_validate: bool,
        may_invalidate: bool,
    ) {
        change.keys.extend(self.list_target_keys(target));
        change.affects_allowance |= target == Target::GuestAllowance;
        change.may_validate |= may_validate;
        change.may_invalidate |= may_invalidate;
    }
}
