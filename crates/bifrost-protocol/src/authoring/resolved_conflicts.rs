//! Closes the conflicts that a resolution ends, and lists one again if a successor for which the
//! resolution left out a part of its change is revoked.

use bifrost_record::{EditId, RoleTable, Validity, VerifiedEdit};

use super::Authoring;
use super::own_edit::{OwnEdit, check_own_headers};
use super::table::{Entry, MergeRecord, State, make_successors_write, read_successors};
use crate::Context;
use crate::errors::ConflictCause;
use crate::store::StoreReader;

/// Limit on the stored successors of one resolved conflict.
const MAX_SUCCESSOR_COUNT: usize = 16;

/// A conflict that an [`super::EditRequest`] resolves.
#[derive(Clone, Debug)]
pub struct ResolvedConflict {
    pub id: EditId,
    /// The successors of other authors for which the resolution leaves out a part of its change.
    pub successors: Vec<VerifiedEdit>,
}

/// Returns whether the resolution of `own` left out a part for a successor that is now revoked.
pub(super) fn is_resolution_outdated(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    own: &OwnEdit,
) -> bool {
    own.entry.state == State::Closed
        && (read_successors(reader, &own.edit).iter())
            .any(|edit| check_own_headers(roles, edit) == Validity::Revoked)
}

impl Authoring {
    /// Call it once the resolution is staged, and before an examination can reapply what it left out.
    pub(crate) fn close_resolved_conflict(
        &mut self,
        context: &mut Context,
        mut conflict: ResolvedConflict,
    ) {
        if conflict.successors.is_empty() {
            let _ = self.dismiss_conflict(context, &conflict.id);
        } else if self.close_conflict(context, &conflict.id).is_ok() {
            // Neighbors get no closure, which would end the conflict again once it is reopened.
            conflict.successors.truncate(MAX_SUCCESSOR_COUNT);
            context.write(make_successors_write(&conflict.id, &conflict.successors));
        }
    }

    pub(super) fn reopen_conflict(&mut self, context: &mut Context, entry: &Entry) {
        let (key, id) = (entry.key, entry.rank.id);
        // The user may have left out other parts deliberately, so only the user can publish it again.
        let record = MergeRecord {
            is_recalled: true,
            ..MergeRecord::read(&*context.reader, key, &id).unwrap_or_default()
        };
        context.write(record.to_write(key, &id));
        self.update_entry(context, key, &id, |entry| {
            entry.state = State::Conflict(ConflictCause::MissingHistory)
        });
        context.write(make_successors_write(&id, &[]));
        self.examine_own_edits(context, key);
    }
}
