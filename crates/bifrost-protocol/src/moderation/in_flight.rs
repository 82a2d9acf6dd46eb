//! Admits to the review queue a blocked author's edits that the issuer of the block had not received.
//!
//! A blocked key can sign such edits at any time, so each block admits a fixed number, once.

use bifrost_record::{Authority, VerifiedEdit};

use super::IN_FLIGHT_PREFIX;
use crate::Context;
use crate::decisions::make_review_key;
use crate::store::Table;

/// Limit on the edits that one block ever admits at one moderator.
const MAX_ADMITTED_COUNT: usize = 200;

/// Returns whether [`try_admit_edit`] has admitted `edit`.
pub(super) fn is_admitted(context: &Context, edit: &VerifiedEdit) -> bool {
    make_block_prefix(context, edit).is_some_and(|prefix| {
        let key = [&prefix, &edit.id().0[..]].concat();
        matches!(
            context.reader.get_metadata(Table::Review, &key),
            Ok(Some(_))
        )
    })
}

/// Counts `edit` against the limit of the block that covers it, and returns whether it is within it.
pub(super) fn try_admit_edit(context: &mut Context, edit: &VerifiedEdit) -> bool {
    let Some(prefix) = make_block_prefix(context, edit) else {
        return false;
    };
    let rows = (context.reader).list_metadata(Table::Review, &prefix, MAX_ADMITTED_COUNT);
    let has_capacity = rows.is_ok_and(|rows| {
        (rows.get(MAX_ADMITTED_COUNT - 1)).is_none_or(|(key, _)| !key.starts_with(&prefix))
    });
    let is_new = has_capacity && !is_admitted(context, edit);
    if is_new {
        let key = [&prefix, &edit.id().0[..]].concat();
        context.write_metadata(Table::Review, &key, Some(Vec::new()));
    }
    is_new
}

/// Returns `None` if no revocation covers `edit`, or if it was not valid without that either.
fn make_block_prefix(context: &Context, edit: &VerifiedEdit) -> Option<Vec<u8>> {
    let id = context.roles.find_revocation(edit.get_headers())?;
    (edit.header.payload.authority != Authority::Guest || edit.endorsement.is_some())
        .then(|| make_review_key(IN_FLIGHT_PREFIX, &id.0))
}
