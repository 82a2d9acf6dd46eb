//! Adding kept lists to the blocks and demotions of record format 1.
//!
//! Those records refuse their targets' edits on arrival, so a new peer would never get the ones
//! that the others show. Only a store that held such a record before its upgrade also holds those
//! edits, so the first start notes the targets, and a moderator's peer signs for no others.

use bifrost_record::{Target, decode, encode};

use super::{AuthorityComponent, RoleCommand};
use crate::Context;
use crate::store::Table;

/// The key in [`Table::Upgrade`] of the targets that the store held at its first start.
const TARGETS_KEY: &[u8] = b"format 1 targets";

impl AuthorityComponent {
    pub(super) fn load_upgrade_targets(&mut self, context: &mut Context) {
        if let Some(value) = context
            .reader
            .get_metadata(Table::Upgrade, TARGETS_KEY)
            .transpose()
        {
            // With a corrupt value, another moderator's peer signs the lists.
            let targets = value.ok().and_then(|value| decode(&value).ok());
            self.upgrade_targets = targets.unwrap_or_default();
            return;
        }
        let has_withheld_edits = |target: &Target| {
            let keys = context.roles.list_target_keys(*target);
            keys.iter().any(|key| !context.roles.is_member(key))
        };
        let targets = context.roles.list_targets_to_upgrade().into_iter();
        self.upgrade_targets = targets.filter(has_withheld_edits).collect();
        let value = encode(&self.upgrade_targets);
        context.write_metadata(Table::Upgrade, TARGETS_KEY, Some(value));
    }

    /// Signs the missing kept lists, one target at a time, if this peer is a ready moderator.
    pub(super) fn upgrade_next_target(&mut self, context: &mut Context) {
        if context.is_ready()
            && context.check_moderator().is_ok()
            && let Some(target) = self.upgrade_targets.pop()
        {
            let command = RoleCommand::Upgrade(target);
            self.start_role_command(context, command, String::new(), move |_: &mut Self, context, result| {
                if let Err(error) = result {
                    tracing::warn!(%error, ?target, "cannot sign a kept list; the next start retries");
                }
                context.defer_until_durable(Self::upgrade_next_target);
            });
        }
    }
}
