//! The messages of the `overlay` component.

use serde::{Deserialize, Serialize};

/// The kinds of request that have separate pauses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RequestKind {
    /// Any custody request.
    Custody,
    /// A custody request for an edit without an endorsement.
    UnendorsedCustody,
    Endorsement,
    /// Any pushed edit.
    Push,
}
