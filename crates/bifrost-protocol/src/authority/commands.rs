//! The commands that change roles, blocks and the policy.
//!
//! Each command stages its records and returns. The change is confirmed once a continuation given
//! to [`Peer::run_when_durable`] runs; only then are the records pushed.

use bifrost_record::{
    AuthorityRecord, Block, Grant, InviteId, MAX_SURVIVORS_PER_LIST, Payload, PeerId, Policy, Rate,
    RecordError, RecordId, Revocation, Role, Roster, SurvivorList, Target, Verified,
    VerifiedAuthority,
};

use super::survivors::SurvivorScan;
use crate::Peer;
use crate::store::StoreError;

/// The reason why a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("only a moderator may do this")]
    NotModerator,
    #[error("only the community's owner may appoint or remove moderators, or change the policy")]
    NotOwner,
    #[error("the record's signer {0} lacks the role that this record requires")]
    UnauthorizedSigner(PeerId),
    #[error("the peer is syncing; try again when it is ready")]
    Syncing,
    #[error("the store is not accepting writes; the disk may be full")]
    StoreBusy,
    #[error("{0}")]
    InvalidArgument(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Peer {
    /// Gives `peer` the role `role`, and lifts the blocks that prevent it.
    ///
    /// Removing a moderator keeps its records and its fixes in force. That reads the whole catalog
    /// within this call; [`Self::set_role_in_background`] reads it in a job.
    pub fn set_role(&mut self, peer: PeerId, role: Role) -> Result<(), CommandError> {
        self.apply_role(peer, role, "", SurvivorScan::new(peer, role))
    }

    /// Like [`Self::set_role`]. A block states `reason`. `finish` runs once the change is staged.
    pub fn set_role_in_background(
        &mut self,
        peer: PeerId,
        role: Role,
        reason: String,
        finish: impl FnOnce(Result<(), CommandError>) + Send + 'static,
    ) {
        let removes_moderator = role < Role::Moderator
            && self.roles.get_moderators().contains(&peer)
            && self.get_own_key_as_owner().is_ok();
        let reader = self.reader.clone();
        let scan_catalog = move || {
            let mut scan = SurvivorScan::new(peer, role);
            if removes_moderator {
                scan.read_changes(&*reader)?;
            }
            Ok(scan)
        };
        self.run_job(scan_catalog, move |this, scan| {
            finish(scan.and_then(|scan| this.apply_role(peer, role, &reason, scan)));
        });
    }

    fn apply_role(
        &mut self,
        peer: PeerId,
        role: Role,
        reason: &str,
        mut scan: SurvivorScan,
    ) -> Result<(), CommandError> {
        self.check_moderator()?;
        if role == Role::Owner || peer == self.roles.get_owner() {
            let is_unchanged = peer == self.roles.get_owner() && role >= Role::Moderator;
            return is_unchanged.then_some(()).ok_or_else(|| {
                CommandError::InvalidArgument(
                    "the charter fixes the owner; that role cannot be given or taken".into(),
                )
            });
        }
        let mut records = Vec::new();
        let mut moderators = self.roles.get_moderators().to_vec();
        let was_moderator = moderators.contains(&peer);
        if was_moderator != (role == Role::Moderator) {
            moderators.retain(|moderator| *moderator != peer);
            if was_moderator {
                self.get_own_key_as_owner()?;
                scan.read_changes(&*self.reader)?;
                records.extend(self.sign_survivor_lists(&peer, scan.ids)?);
            } else {
                moderators.push(peer);
            }
            records.push(self.sign_roster(moderators, self.roles.get_policy())?);
        }
        let target = Target::Key(peer);
        match role {
            Role::Blocked if !self.roles.is_blocked(target) => {
                records.insert(0, self.sign_block(target, reason)?)
            }
            Role::Member | Role::Guest => {
                // The grant precedes the roster, so that a demoted moderator is never a guest.
                records.splice(
                    ..0,
                    self.sign_membership_change(peer, role == Role::Member)?,
                );
            }
            _ => {}
        }
        self.publish_authority_records(records);
        Ok(())
    }

    /// Makes `member` a member with its own `rate` of edits and endorsements, as for a bot.
    pub fn set_member_rate(&mut self, member: PeerId, rate: Rate) -> Result<(), CommandError> {
        self.check_moderator()?;
        check_member_rate(rate)?;
        let grant = self.sign_grant(member, None, rate)?;
        self.publish_authority_records(vec![grant]);
        Ok(())
    }

    /// Blocks a key or an invite, or closes the guest allowance. Does nothing if it is blocked.
    pub fn block_target(&mut self, target: Target, reason: &str) -> Result<(), CommandError> {
        self.check_moderator()?;
        if matches!(target, Target::Key(key) if self.roles.is_moderator(&key)) {
            return Err(CommandError::Conflict(
                "a block has no effect on a moderator; the owner must change its role".into(),
            ));
        }
        if !self.roles.is_blocked(target) {
            let block = self.sign_block(target, reason)?;
            self.publish_authority_records(vec![block]);
        }
        Ok(())
    }

    /// Lifts every block of `target`.
    pub fn unblock_target(&mut self, target: Target) -> Result<(), CommandError> {
        self.check_moderator()?;
        if let Target::Key(key) = target
            && let Some(invite) = (self
                .roles
                .list_grants(&key)
                .filter_map(|(_, grant)| grant.invite))
            .find(|invite| self.roles.is_blocked(Target::Invite(*invite)))
        {
            return Err(CommandError::Conflict(format!(
                "the key is blocked through invite {invite}; unblock that, or set the key's role to member"
            )));
        }
        let revocations = self.sign_revocations(self.roles.list_blocks(target))?;
        self.publish_authority_records(revocations);
        Ok(())
    }

    /// Starts a new term with `policy`. A new term also resets exhausted fix numbers.
    pub fn set_policy(&mut self, policy: Policy) -> Result<(), CommandError> {
        self.check_moderator()?;
        check_member_rate(policy.member_rate)?;
        if policy.endorsement_price_bytes == 0 {
            return Err(CommandError::InvalidArgument(
                "endorsement_price_bytes is 0, which would admit unlimited guest edits".into(),
            ));
        }
        let roster = self.sign_roster(self.roles.get_moderators().to_vec(), policy)?;
        self.publish_authority_records(vec![roster]);
        Ok(())
    }

    /// Verifies `record` as gossip does, and adds it. Returns its id.
    pub fn submit_authority_record(
        &mut self,
        record: AuthorityRecord,
    ) -> Result<RecordId, CommandError> {
        let record = record.verify(&self.community)?;
        let id = record.id();
        if !self.roles.is_authorized(&record, &id) {
            return Err(CommandError::UnauthorizedSigner(record.get_signer()));
        }
        if !self.store.is_accepting_writes() {
            return Err(CommandError::StoreBusy);
        }
        self.publish_authority_records(vec![record]);
        Ok(id)
    }

    /// Checks that this peer is a moderator with current roles and a writable store.
    pub fn check_moderator(&self) -> Result<(), CommandError> {
        if !self.is_ready() {
            Err(CommandError::Syncing)
        } else if !self.roles.is_moderator(&self.peer_id()) {
            Err(CommandError::NotModerator)
        } else if !self.store.is_accepting_writes() {
            Err(CommandError::StoreBusy)
        } else {
            Ok(())
        }
    }

    /// Applies `records` here, and pushes them once they are on disk.
    pub(super) fn publish_authority_records(&mut self, mut records: Vec<VerifiedAuthority>) {
        records.retain(|record| self.stage_authority_record(record));
        if !records.is_empty() {
            self.run_when_durable(move |peer| peer.push_authority_records(None, &records));
            self.on_roles_changed();
        }
    }

    pub(super) fn sign_grant(
        &self,
        member: PeerId,
        invite: Option<InviteId>,
        rate: Rate,
    ) -> Result<VerifiedAuthority, CommandError> {
        // The newest grant sets the rate, whatever the clock of the earlier issuer said.
        let earliest_ms = self
            .roles
            .get_grant(&member)
            .map_or(0, |grant| grant.timestamp_ms.saturating_add(1));
        let issuer = self.peer_id();
        self.sign_unique(self.unix_ms.max(earliest_ms), |timestamp_ms| Grant {
            issuer,
            member,
            invite,
            rate,
            timestamp_ms,
        })
    }

    /// Signs the records that leave `peer` unblocked, and with or without a grant.
    fn sign_membership_change(
        &self,
        peer: PeerId,
        is_member: bool,
    ) -> Result<Vec<VerifiedAuthority>, CommandError> {
        let is_invite_blocked = |grant: &Grant| {
            grant
                .invite
                .is_some_and(|id| self.roles.is_blocked(Target::Invite(id)))
        };
        let (kept_grants, revoked_grants): (Vec<_>, Vec<_>) = self
            .roles
            .list_grants(&peer)
            .partition(|(_, grant)| is_member && !is_invite_blocked(grant));
        let mut records = Vec::new();
        if is_member && kept_grants.is_empty() {
            records.push(self.sign_grant(peer, None, self.roles.get_policy().member_rate)?);
        }
        let revoked_ids = revoked_grants.into_iter().map(|(id, _)| id);
        records.extend(
            self.sign_revocations(revoked_ids.chain(self.roles.list_blocks(Target::Key(peer))))?,
        );
        Ok(records)
    }

    fn sign_block(&self, target: Target, reason: &str) -> Result<VerifiedAuthority, CommandError> {
        let issuer = self.peer_id();
        self.sign_unique(self.unix_ms, |timestamp_ms| Block {
            issuer,
            target,
            reason: reason.to_owned(),
            timestamp_ms,
        })
    }

    fn sign_revocations(
        &self,
        ids: impl Iterator<Item = RecordId>,
    ) -> Result<Vec<VerifiedAuthority>, CommandError> {
        let issuer = self.peer_id();
        ids.map(|record| {
            self.sign_unique(self.unix_ms, |timestamp_ms| Revocation {
                issuer,
                record,
                timestamp_ms,
            })
        })
        .collect()
    }

    fn sign_roster(
        &self,
        moderators: Vec<PeerId>,
        policy: Policy,
    ) -> Result<VerifiedAuthority, CommandError> {
        let owner = self.get_own_key_as_owner()?;
        let term = self
            .roles
            .get_term()
            .checked_add(1)
            .ok_or(RecordError::CounterExhausted("term"))?;
        let roster = Roster {
            owner,
            term,
            moderators,
            policy,
            timestamp_ms: self.unix_ms,
        };
        Ok(self.identity.sign(&self.community, roster)?.into())
    }

    /// Signs the lists that keep the edits `ids` and the authority records of `moderator` in force.
    fn sign_survivor_lists(
        &self,
        moderator: &PeerId,
        mut ids: Vec<RecordId>,
    ) -> Result<Vec<VerifiedAuthority>, CommandError> {
        let owner = self.get_own_key_as_owner()?;
        let records = self.roles.get_records().values();
        ids.extend(
            records
                .filter(|record| record.get_signer() == *moderator)
                .map(VerifiedAuthority::id),
        );
        ids.retain(|id| !self.roles.is_survivor(id));
        ids.sort_unstable();
        ids.dedup();
        let sign_list = |ids: &[RecordId]| {
            let list = SurvivorList {
                owner,
                records: ids.to_vec(),
            };
            Ok(self.identity.sign(&self.community, list)?.into())
        };
        ids.chunks(MAX_SURVIVORS_PER_LIST).map(sign_list).collect()
    }

    /// Signs the payload with the first timestamp from `timestamp_ms` that gives a new id. A record
    /// that equals a revoked one would have no effect.
    fn sign_unique<T: Payload>(
        &self,
        mut timestamp_ms: u64,
        make_payload: impl Fn(u64) -> T,
    ) -> Result<VerifiedAuthority, CommandError>
    where
        VerifiedAuthority: From<Verified<T>>,
    {
        while self
            .roles
            .get_records()
            .contains_key(&make_payload(timestamp_ms).compute_id(&self.community))
        {
            timestamp_ms = timestamp_ms.wrapping_add(1);
        }
        Ok(self
            .identity
            .sign(&self.community, make_payload(timestamp_ms))?
            .into())
    }

    fn get_own_key_as_owner(&self) -> Result<PeerId, CommandError> {
        let key = self.peer_id();
        (key == self.roles.get_owner())
            .then_some(key)
            .ok_or(CommandError::NotOwner)
    }
}

fn check_member_rate(rate: Rate) -> Result<(), CommandError> {
    if rate.per_minute == 0 || rate.burst == 0 {
        return Err(CommandError::InvalidArgument(format!(
            "a member's per_minute ({}) and burst ({}) must each be at least 1",
            rate.per_minute, rate.burst
        )));
    }
    Ok(())
}
