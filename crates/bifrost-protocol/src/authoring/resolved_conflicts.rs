//! Closes the conflicts that a resolution ends, and lists one again if a successor for which the
//! resolution left out a part of its change is revoked.

use bifrost_record::{EditId, RoleTable, Validity, VerifiedEdit};

use super::Authoring;
use super::own_edit::{OwnEdit, check_own_headers};
use super::table::{Entry, MergeRecord, State, SuccessorList};
use crate::Context;
use crate::errors::{CommandError, ConflictCause};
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
        && has_revoked_edit(roles, &SuccessorList::Resolution.read(reader, &own.edit))
}

fn has_revoked_edit(roles: &RoleTable, edits: &[VerifiedEdit]) -> bool {
    (edits.iter()).any(|edit| check_own_headers(roles, edit) == Validity::Revoked)
}

/// Stores the `successors` for which a preview leaves out a part of `edit`, if that is an own
/// conflict. When the user publishes that text, they can be revoked or unreachable.
pub(crate) fn record_preview_successors(
    context: &mut Context,
    edit: &VerifiedEdit,
    mut successors: Vec<VerifiedEdit>,
) -> Result<(), CommandError> {
    let entry = Entry::read(&*context.reader, edit.key(), &edit.id())?;
    let mut stored_successors = SuccessorList::Preview.read(&*context.reader, edit);
    successors.truncate(MAX_SUCCESSOR_COUNT);
    successors.retain(|successor| !stored_successors.contains(successor));
    if successors.is_empty()
        || !entry.is_some_and(|entry| matches!(entry.state, State::Conflict(_)))
    {
        return Ok(());
    } else if !context.catalog.is_accepting_writes() {
        return Err(CommandError::StoreBusy);
    }
    // The form of an earlier preview can still be open.
    stored_successors.truncate(MAX_SUCCESSOR_COUNT);
    stored_successors.extend(successors);
    context.write(SuccessorList::Preview.make_write(&edit.id(), &stored_successors));
    Ok(())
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
        } else if let Ok(entry) = self.close_conflict(context, &conflict.id) {
            // Neighbors get no closure, which would end the conflict again once it is reopened.
            let is_outdated = has_revoked_edit(&context.roles, &conflict.successors);
            conflict.successors.truncate(MAX_SUCCESSOR_COUNT);
            context.write(SuccessorList::Resolution.make_write(&conflict.id, &conflict.successors));
            if is_outdated {
                self.reopen_conflict(context, &entry);
            }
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
        context.write(SuccessorList::Resolution.make_write(&id, &[]));
        self.examine_own_edits(context, key);
    }
}
