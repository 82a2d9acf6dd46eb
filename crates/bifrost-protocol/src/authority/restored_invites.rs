//! The invites whose uses a restored issuer cannot count.
//!
//! A revoked grant has used its invite, but peers do not replicate it.

use bifrost_record::{InviteId, RecordId, Target, VerifiedAuthority};

use super::AuthorityComponent;
use crate::Context;
use crate::decisions::make_review_key;
use crate::message::sync::DiskState;
use crate::store::{Table, visit_metadata};

const UNCOUNTABLE_INVITE_PREFIX: u8 = 18;

impl AuthorityComponent {
    /// Marks this peer's invites if its disk is restored, and `record` is the owner's rollback of it.
    pub(super) fn mark_uncountable_invites(
        &self,
        context: &mut Context,
        record: &VerifiedAuthority,
    ) {
        let roles = &context.roles;
        let is_uncountable = context.status.disk == DiskState::Replaced
            && context.peer_id() != roles.get_owner()
            && record.as_revocation().is_some_and(|revocation| {
                revocation.is_rollback()
                    && revocation.issuer == roles.get_owner()
                    && matches!(revocation.target, Target::Key(_) | Target::Appointment(_))
                    && (roles.list_target_keys(revocation.target)).contains(&context.peer_id())
            });
        if !is_uncountable {
            return;
        }
        for info in self.list_invites(context).unwrap_or_default() {
            let suffix = [&info.id.0[..], &record.id().0].concat();
            let key = make_review_key(UNCOUNTABLE_INVITE_PREFIX, &suffix);
            context.write_metadata(Table::Review, &key, Some(Vec::new()));
        }
    }
}

/// Returns whether a rollback in force may have revoked grants of `invite` that this peer lacks.
pub(super) fn is_invite_uncountable(context: &Context, invite: InviteId) -> bool {
    let prefix = make_review_key(UNCOUNTABLE_INVITE_PREFIX, &invite.0);
    let (roles, mut is_uncountable) = (&context.roles, false);
    let result = visit_metadata(&*context.reader, Table::Review, &prefix, |(key, _)| {
        is_uncountable |= (key[prefix.len()..].try_into())
            .is_ok_and(|id| !roles.is_cancelled_for(RecordId(id), &roles.get_owner()));
    });
    is_uncountable || result.is_err()
}
