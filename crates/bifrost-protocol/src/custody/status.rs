//! What a user is told about an edit.

use bifrost_record::{EditId, PeerId, RoleTable, Validity, VerifiedEdit};
use serde::{Deserialize, Serialize};

use super::Custody;
use crate::Context;
use crate::store::StoreError;

/// Whether an edit survives the loss of its author.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SaveState {
    /// This peer does not know of 3 acknowledgements. Only the author's peer collects them.
    #[default]
    Queued,
    /// The edit is on the disks of its author and of 3 other peers.
    Saved,
}

/// How an edit relates to the description that this peer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Visibility {
    Shown,
    /// A higher version is shown, or the edit is revoked.
    Superseded,
    /// The edit awaits a member's endorsement.
    Pending,
    /// The description is protected, so the edit awaits a moderator.
    Proposal,
}

/// The acknowledgements that this peer has collected for an edit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CustodyStatus {
    pub state: SaveState,
    pub acknowledged_by: Vec<PeerId>,
}

/// An edit, its durability and its visibility.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EditStatus {
    pub edit: VerifiedEdit,
    pub custody: CustodyStatus,
    pub visibility: Visibility,
}

impl Visibility {
    /// Returns the visibility of `edit` while `winner` is its video's winner.
    pub fn compute(edit: &VerifiedEdit, winner: Option<&VerifiedEdit>, roles: &RoleTable) -> Self {
        match winner {
            Some(winner) if winner.id() == edit.id() => Self::Shown,
            _ if roles.check_edit(edit) == Validity::Proposal => Self::Proposal,
            _ if roles.check_edit(edit) == Validity::Revoked => Self::Superseded,
            Some(winner) if winner.rank() > edit.rank() => Self::Superseded,
            _ => Self::Pending,
        }
    }
}

impl Custody {
    pub(crate) fn get_edit_status(
        &self,
        context: &Context,
        id: &EditId,
    ) -> Result<Option<EditStatus>, StoreError> {
        let Some(edit) = context.reader.get_edit(id)? else {
            return Ok(None);
        };
        let winner = context.reader.get_winner(edit.key())?;
        Ok(Some(EditStatus {
            custody: self.get_custody_status(context, id)?,
            visibility: Visibility::compute(&edit, winner.as_ref(), &context.roles),
            edit,
        }))
    }
}
