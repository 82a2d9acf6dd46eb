//! Lists changes for a neighbor that defers the edits of flooding invites.

use bifrost_record::{InviteId, RoleTable};

use crate::message::sync::MAX_CHANGES_PER_PAGE;
use crate::store::{Change, StoreReader};
use crate::trust::deferral::is_in_flood_sample;

/// Limit on the sampled edits of one page, since a ring can sign until an edit is in the sample.
const MAX_SAMPLED_COUNT: usize = 4;

/// Removes the own edits of `deferred_invites` from one page of `changes`, except the latest
/// sampled ones.
///
/// A short page ends the stream. So a full page stays whole, as during an import, unless most of it
/// is the flood: the neighbor then gets the other changes from peers that defer the flood too.
pub(super) fn remove_deferred_changes(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    changes: &mut Vec<Change>,
    deferred_invites: &[InviteId],
) {
    if deferred_invites.is_empty() {
        return;
    }
    let read_deferred_edit = |change: &Change| {
        let edit = reader.get_winner(change.winner.key).ok()??;
        let provenance = roles.get_provenance(&edit);
        (provenance.endorsement.is_none() && deferred_invites.contains(&provenance.invite?))
            .then_some(edit)
    };
    let (mut listed, mut sampled) = (Vec::new(), Vec::new());
    for change in changes.iter() {
        match read_deferred_edit(change) {
            Some(edit) => sampled.extend(is_in_flood_sample(&edit).then_some(*change)),
            None => listed.push(*change),
        }
    }
    if changes.len() < MAX_CHANGES_PER_PAGE || listed.len() < MAX_CHANGES_PER_PAGE / 2 {
        listed.extend(sampled.into_iter().rev().take(MAX_SAMPLED_COUNT));
        *changes = listed;
    }
}
