//! The records that give a key a role, or block a target.

use bifrost_record::{
    PeerId, Rate, RecordError, RecordId, RevocationCommand, Role, RoleTable, Target,
};

use super::RevocationScope;
use super::signer::RecordSigner;
use crate::errors::CommandError;

/// A command that can end an authority. It keeps the records that this peer holds.
#[derive(Clone, Copy, Debug)]
pub enum RoleCommand {
    /// Also lifts the blocks that prevent `role`. A member gets a grant that no invite's block
    /// affects, with `rate`, or else the rate of its current grant, or else the policy's.
    SetRole {
        key: PeerId,
        role: Role,
        rate: Option<Rate>,
    },
    /// Does nothing if the issuer or the owner has blocked the target.
    Block(Target),
}

impl RoleCommand {
    /// Checks that the moderator `issuer` may run this command, and lists the targets to revoke.
    pub(super) fn list_targets(
        self,
        roles: &RoleTable,
        issuer: PeerId,
    ) -> Result<Vec<Target>, CommandError> {
        let (key, role) = match self {
            Self::Block(Target::Key(key)) if roles.is_moderator(&key) => {
                return Err(CommandError::Conflict(format!(
                    "{key} is a moderator; only the owner can block it, by changing its role"
                )));
            }
            Self::Block(Target::Appointment(_)) if issuer != roles.get_owner() => {
                return Err(CommandError::NotOwner);
            }
            Self::Block(target) => {
                return Ok(Vec::from_iter(
                    (!has_lasting_block(roles, target, issuer)).then_some(target),
                ));
            }
            Self::SetRole { key, role, rate } => {
                rate.map_or(Ok(()), check_member_rate)?;
                (key, role)
            }
        };
        if key == roles.get_owner() && role >= Role::Moderator {
            return Ok(Vec::new());
        } else if key == roles.get_owner() || role == Role::Owner {
            return Err(CommandError::InvalidArgument(
                "the charter fixes the owner; that role cannot be given or taken".into(),
            ));
        }
        let is_appointed = roles.list_appointments(&key).next().is_some();
        if issuer != roles.get_owner()
            && (is_appointed || role == Role::Moderator)
            && role != roles.get_role(&key)
        {
            return Err(CommandError::NotOwner);
        }
        let mut targets = Vec::new();
        if role < Role::Moderator && issuer == roles.get_owner() {
            targets.extend(roles.list_appointments(&key).map(Target::Appointment));
        }
        match role {
            Role::Blocked if !has_lasting_block(roles, Target::Key(key), issuer) => {
                targets.push(Target::Key(key))
            }
            Role::Guest => {
                let to_target = |(id, _): (RecordId, _)| Target::Grant(id.into());
                let ended = roles.list_all_grants(&key).map(to_target).filter(|target| {
                    roles.is_blocked(*target) && !has_lasting_block(roles, *target, issuer)
                });
                targets.extend(roles.list_grants(&key).map(to_target).chain(ended));
            }
            _ => {}
        }
        Ok(targets)
    }

    /// Signs the records of this command. `scopes` are those of [`Self::list_targets`].
    pub(super) fn sign_records(
        self,
        signer: &mut RecordSigner<'_>,
        roles: &RoleTable,
        scopes: Vec<RevocationScope>,
    ) -> Result<(), RecordError> {
        // A grant precedes the revocations, so that a demoted moderator is never a guest.
        if let Self::SetRole { key, role, rate } = self
            && role != Role::Blocked
            && key != roles.get_owner()
        {
            for block in roles.list_blocks_to_lift(Target::Key(key), &signer.get_issuer()) {
                signer.sign_unblock(block)?;
            }
            let grant = roles.get_grant(&key);
            let is_sufficient = grant.is_some_and(|grant| {
                grant.invite.is_none()
                    && [signer.get_issuer(), roles.get_owner()].contains(&grant.issuer)
                    && !roles.has_legacy_invite_block(grant)
                    && rate.is_none_or(|rate| rate == grant.rate)
            });
            if role == Role::Moderator && roles.list_appointments(&key).next().is_none() {
                signer.sign_appointment(key)?;
            } else if role == Role::Member && !is_sufficient {
                let rate = rate.or(grant.map(|grant| grant.rate));
                signer.sign_grant(key, None, rate.unwrap_or(roles.get_policy().member_rate))?;
            }
        }
        for scope in scopes {
            let command = match scope.target {
                Target::Appointment(_) | Target::Grant(_) => RevocationCommand::Demotion,
                _ => RevocationCommand::Block,
            };
            signer.sign_revocation(scope, command)?;
        }
        Ok(())
    }
}

/// Returns whether `target` has a block that neither the undo of a rollback ends, nor the rollback
/// of another moderator than `issuer`.
fn has_lasting_block(roles: &RoleTable, target: Target, issuer: PeerId) -> bool {
    roles.list_blocks(target).any(|id| {
        roles.get_revocation(&id).is_none_or(|status| {
            [issuer, roles.get_owner()].contains(&status.revocation.issuer)
                && !matches!(
                    status.revocation.command,
                    RevocationCommand::Rollback { .. }
                )
        })
    })
}

pub(super) fn check_member_rate(rate: Rate) -> Result<(), CommandError> {
    if rate.per_minute == 0 || rate.burst == 0 {
        return Err(CommandError::InvalidArgument(format!(
            "a member's per_minute ({}) and burst ({}) must each be at least 1",
            rate.per_minute, rate.burst
        )));
    }
    Ok(())
}
