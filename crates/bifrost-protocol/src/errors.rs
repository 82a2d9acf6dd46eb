//! The errors of commands that several components share.

use std::time::Duration;

use bifrost_record::{EditId, RecordError, Validity, VideoId};

use crate::store::StoreError;

/// Why an edit or a record was not taken. No state has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("the peer is syncing, and cannot yet tell which version is current")]
    Syncing,
    #[error("this peer's key is blocked in the community")]
    Blocked,
    #[error("only a moderator can protect a description")]
    NotModerator,
    #[error("only a member or a moderator can import descriptions")]
    NotMember,
    #[error("video {0} has no description")]
    NotFound(VideoId),
    #[error("parent {parent} is no longer the winning version; reapply the change to the winner")]
    ParentConflict {
        parent: EditId,
        winner: Option<EditId>,
    },
    #[error("the rate of this member's grant is used up; retry in {} ms", .0.as_millis())]
    RateLimited(Duration),
    #[error("the store has too many unwritten changes; the disk is slow or full")]
    StoreBusy,
    #[error("the record is authentic but not valid: {}", describe_validity(*.0))]
    Invalid(Validity),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

fn describe_validity(validity: Validity) -> &'static str {
    match validity {
        Validity::Valid => "no rule refuses it",
        Validity::Pending => "no current member has signed or endorsed it",
        Validity::Proposal => "it is an ordinary edit of a protected description",
        Validity::Unauthorized => {
            "it, or a header that it carries, lacks the authority that it names"
        }
        Validity::Revoked => "a moderator has revoked it, or a record that it depends on",
        Validity::Withheld => "its signer is blocked, or has lost its role",
    }
}
