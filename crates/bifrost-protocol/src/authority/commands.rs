//! The commands that change roles, blocks and the policy.
//!
//! Each command stages its records and returns. The change is confirmed once a continuation given
//! to [`Context::run_when_durable`] runs; only then are the records pushed.

use bifrost_record::{
    AuthorityRecord, PeerId, PolicyFields, Rate, RecordError, RecordId, Role, Target,
    VerifiedAuthority,
};

use super::role_command::{check_member_rate, compute_block_scopes};
use super::{RevocationScope, RoleCommand};
use crate::Context;
use crate::store::StoreError;

/// The reason why a command changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("only a moderator may do this")]
    NotModerator,
    #[error("only the community's owner may appoint or remove moderators, or change the policy")]
    NotOwner,
    #[error("the record's signer lacks the role that this record requires")]
    UnauthorizedSigner,
    #[error(
        "the rollback changes {video_count} descriptions, and removes {removed_count} of them; repeat it with --yes (API: confirm) to proceed"
    )]
    ConfirmationRequired {
        video_count: usize,
        removed_count: usize,
    },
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
    #[error("the edit cannot be merged: {0}")]
    Merge(crate::authoring::ConflictCause),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Context {
    /// Runs `command`, and lists the records to keep in a job. `finish` runs once the change is
    /// staged, possibly within this call.
    pub fn start_role_command(
        &mut self,
        command: RoleCommand,
        reason: String,
        finish: impl FnOnce(&mut Self, Result<(), CommandError>) + Send + 'static,
    ) {
        let targets = self.list_command_targets(command).unwrap_or_default();
        if targets.is_empty() {
            let result = self.run_role_command(command, &reason);
            return finish(self, result);
        }
        let (reader, roles, unix_ms) = (self.reader.clone(), self.roles.clone(), self.unix_ms);
        self.run_job(
            move || {
                (
                    compute_block_scopes(&*reader, &roles, &targets, unix_ms),
                    targets,
                )
            },
            move |peer, (scopes, targets)| {
                if peer.list_command_targets(command) != Ok(targets) {
                    return peer.start_role_command(command, reason, finish);
                }
                let result = (scopes.map_err(Into::into))
                    .and_then(|scopes| peer.publish_role_command(command, &reason, scopes));
                finish(peer, result);
            },
        );
    }

    /// Runs [`RoleCommand::SetRole`], and reads the records to keep within this call.
    pub fn set_role(&mut self, key: PeerId, role: Role) -> Result<(), CommandError> {
        let rate = None;
        self.run_role_command(RoleCommand::SetRole { key, role, rate }, "")
    }

    /// Makes `key` a member with its own `rate` of edits and endorsements, as for a bot.
    pub fn set_member_rate(&mut self, key: PeerId, rate: Rate) -> Result<(), CommandError> {
        let (role, rate) = (Role::Member, Some(rate));
        self.run_role_command(RoleCommand::SetRole { key, role, rate }, "")
    }

    /// Runs [`RoleCommand::Block`], and reads the records to keep within this call.
    pub fn block_target(&mut self, target: Target, reason: &str) -> Result<(), CommandError> {
        self.run_role_command(RoleCommand::Block(target), reason)
    }

    /// Lifts every block of `target` from now on. What it signed while blocked stays revoked.
    pub fn unblock_target(&mut self, target: Target, reason: &str) -> Result<(), CommandError> {
        self.check_moderator()?;
        if matches!(target, Target::Appointment(_)) && self.peer_id() != self.roles.get_owner() {
            return Err(CommandError::NotOwner);
        }
        let blocks = self.roles.list_blocks_to_lift(target, &self.peer_id());
        if let Target::Key(key) = target
            && self.roles.get_authority(&key) == bifrost_record::Authority::Guest
            && let Some(invite) = self
                .roles
                .list_grants(&key)
                .find_map(|(_, grant)| grant.invite)
        {
            return Err(CommandError::Conflict(format!(
                "the key is blocked through invite {invite}; unblock that, or set the key's role to member"
            )));
        }
        let mut signer = self.create_record_signer(reason);
        for block in blocks {
            signer.sign_unblock(block)?;
        }
        self.publish_authority_records(signer.records);
        Ok(())
    }

    /// Cancels the revocation `id` and the others of its command, as if they had never been signed.
    pub fn undo_revocation(&mut self, id: &RecordId, reason: &str) -> Result<(), CommandError> {
        self.check_moderator()?;
        let (issuer, owner) = (self.peer_id(), self.roles.get_owner());
        let statuses = self.roles.list_command_revocations(id);
        if statuses.is_empty() {
            return Err(CommandError::NotFound(format!(
                "there is no revocation {id}"
            )));
        }
        let mut signer = self.create_record_signer(reason);
        for status in statuses {
            let affects_moderator = match status.revocation.target {
                Target::Key(key) => {
                    key == owner || self.roles.list_appointments(&key).next().is_some()
                }
                target => matches!(target, Target::Appointment(_)),
            };
            if affects_moderator && status.revocation.issuer == owner && issuer != owner {
                return Err(CommandError::NotOwner);
            } else if !self.roles.is_cancelled_for(status.id, &issuer) {
                signer.sign_reinstatement(status.id, None)?;
            }
        }
        self.publish_authority_records(signer.records);
        Ok(())
    }

    /// Changes the given `fields` of the policy.
    pub fn set_policy(&mut self, fields: PolicyFields, reason: &str) -> Result<(), CommandError> {
        self.check_moderator()?;
        fields.member_rate.map_or(Ok(()), check_member_rate)?;
        if fields.endorsement_price_bytes == Some(0) {
            return Err(CommandError::InvalidArgument(
                "endorsement_price_bytes is 0, which would admit unlimited guest edits".into(),
            ));
        } else if self.peer_id() != self.roles.get_owner() {
            return Err(CommandError::NotOwner);
        }
        let mut signer = self.create_record_signer(reason);
        if fields != PolicyFields::default() {
            signer.sign_policy_change(fields)?;
        }
        self.publish_authority_records(signer.records);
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
            return Err(CommandError::UnauthorizedSigner);
        }
        if !self.store.is_accepting_writes() {
            return Err(CommandError::StoreBusy);
        }
        self.publish_authority_records(vec![record]);
        Ok(id)
    }

    /// Checks that this peer is a moderator with a writable store. It may be `syncing`.
    pub fn check_moderator(&self) -> Result<(), CommandError> {
        if !self.roles.is_moderator(&self.peer_id()) {
            Err(CommandError::NotModerator)
        } else if !self.store.is_accepting_writes() {
            Err(CommandError::StoreBusy)
        } else {
            Ok(())
        }
    }

    /// Applies `records` here, and pushes them once they are on disk.
    pub(crate) fn publish_authority_records(&mut self, mut records: Vec<VerifiedAuthority>) {
        records.retain(|record| self.apply_authority_record(record));
        // A crash must not leave a revocation without its pages, which no other peer has.
        let (pages, signed_records): (Vec<_>, Vec<_>) =
            (records.iter()).partition(|record| record.get_signer().is_none());
        for record in pages.into_iter().chain(signed_records) {
            self.write_authority_record(record);
        }
        let is_own = |record: &&VerifiedAuthority| record.get_signer() == Some(self.peer_id());
        if let Some(unix_ms) = records
            .iter()
            .rfind(is_own)
            .and_then(|record| record.get_timestamp_ms())
        {
            self.authority.last_command_ms = unix_ms;
        }
        if !records.is_empty() {
            self.run_when_durable(move |peer| peer.push_authority_records(None, &records));
            self.on_roles_changed();
        }
    }

    /// Refuses the id of a stored edit, which has the length of a key.
    pub(crate) fn check_target_type(&self, target: Target) -> Result<(), CommandError> {
        if let Target::Key(key) = target
            && let Ok(Some(edit)) = self.reader.get_version(&RecordId(key.0))
        {
            return Err(CommandError::InvalidArgument(format!(
                "{key} is the id of an edit, not of a peer; the edit's author is {}",
                edit.author()
            )));
        }
        Ok(())
    }

    fn list_command_targets(&self, command: RoleCommand) -> Result<Vec<Target>, CommandError> {
        self.check_moderator()?;
        let targets = command.list_targets(&self.roles, self.peer_id())?;
        (targets.iter()).try_for_each(|target| self.check_target_type(*target))?;
        Ok(targets)
    }

    fn run_role_command(&mut self, command: RoleCommand, reason: &str) -> Result<(), CommandError> {
        let targets = self.list_command_targets(command)?;
        let scopes = compute_block_scopes(&*self.reader, &self.roles, &targets, self.unix_ms)?;
        self.publish_role_command(command, reason, scopes)
    }

    fn publish_role_command(
        &mut self,
        command: RoleCommand,
        reason: &str,
        scopes: Vec<RevocationScope>,
    ) -> Result<(), CommandError> {
        let mut signer = self.create_record_signer(reason);
        command.sign_records(&mut signer, &self.roles, scopes)?;
        self.publish_authority_records(signer.records);
        Ok(())
    }
}
