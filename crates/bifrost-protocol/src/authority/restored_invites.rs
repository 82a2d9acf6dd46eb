//! Closes the invites whose uses a restored issuer cannot count.
//!
//! A revoked grant has used its invite, but peers do not replicate it.

use bifrost_record::{RevocationCommand, Target, UNBOUNDED_MS, VerifiedAuthority};

use super::{AuthorityComponent, RevocationScope};
use crate::Context;
use crate::message::sync::DiskState;

const REASON: &str =
    "The issuer was restored from a backup, and cannot count the uses that its rollback revoked";

impl AuthorityComponent {
    /// Closes this peer's invites if its disk is restored, and `new_records` has the owner's rollback of it.
    pub(super) fn close_uncountable_invites(
        &mut self,
        context: &mut Context,
        new_records: &[VerifiedAuthority],
    ) {
        let (roles, key) = (&context.roles, context.peer_id());
        let mut revocations = new_records
            .iter()
            .filter_map(|record| record.as_revocation());
        let is_uncountable = context.status.disk == DiskState::Replaced
            && key != roles.get_owner()
            && revocations.any(|revocation| {
                revocation.is_rollback()
                    && revocation.issuer == roles.get_owner()
                    && roles.list_target_keys(revocation.target).contains(&key)
            });
        if !is_uncountable {
            return;
        }
        for info in self.list_invites(context).unwrap_or_default() {
            let target = Target::Redemption(info.id);
            if !context.roles.is_blocked(target) {
                let scope = RevocationScope::new(target, 0..UNBOUNDED_MS);
                self.publish_automatic_revocation(context, scope, RevocationCommand::Block, REASON);
            }
        }
    }
}
