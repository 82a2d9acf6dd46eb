//! Finding the edits that must stay valid when a moderator is removed.

use bifrost_record::{EditId, PeerId, Role};

use super::PAGE_ENTRY_COUNT;
use crate::store::{StoreError, StoreReader};

/// Limit on the listed ordinary edits, which every peer stores at 32 bytes each. Members pass on
/// the others with their own endorsement. Fixes have no such substitute, so all are listed.
const MAX_ORDINARY_EDIT_COUNT: usize = 20_000;

/// A resumable pass over the winners, in the order of their arrival.
pub(super) struct SurvivorScan {
    moderator: PeerId,
    /// How many more ordinary edits may be listed.
    remaining_count: usize,
    position: u64,
    pub ids: Vec<EditId>,
}

impl SurvivorScan {
    /// A moderator whose `new_role` is member needs no list for its ordinary edits.
    pub fn new(moderator: PeerId, new_role: Role) -> Self {
        let remaining_count = if new_role < Role::Member {
            MAX_ORDINARY_EDIT_COUNT
        } else {
            0
        };
        Self {
            moderator,
            remaining_count,
            position: 0,
            ids: Vec::new(),
        }
    }

    /// Reads the winners that arrived since the last call.
    pub fn read_changes(&mut self, reader: &dyn StoreReader) -> Result<(), StoreError> {
        loop {
            let changes = reader.list_changes(self.position, PAGE_ENTRY_COUNT)?;
            let keys: Vec<_> = changes.iter().map(|change| change.winner.key).collect();
            reader.prefetch_winners(&keys);
            for change in &changes {
                self.position = change.position;
                let Some(winner) = reader.get_winner(change.winner.key)? else {
                    continue;
                };
                if winner
                    .get_fix_header()
                    .is_some_and(|fix| fix.payload.author == self.moderator)
                {
                    self.ids.extend(winner.rank().anchor.map(|rank| rank.id));
                }
                if !winner.is_fix()
                    && winner.sponsor() == self.moderator
                    && self.remaining_count > 0
                {
                    self.remaining_count -= 1;
                    self.ids.push(winner.id());
                }
            }
            if changes.len() < PAGE_ENTRY_COUNT {
                return Ok(());
            }
        }
    }
}
