//! The total order of a video's versions.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::EditId;

/// The rank of a fix. The derived order compares the fields from top to bottom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AnchorRank {
    pub term: u64,
    pub fix_number: u64,
    pub protected: bool,
    pub timestamp_ms: u64,
    pub id: EditId,
}

/// The rank of an edit; the highest valid one wins. The derived order compares the fields from
/// top to bottom, so the whole anchor counts before anything that an ordinary author chooses.
///
/// The `Display` form sorts bytewise in the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// The fix that the edit builds on, or is. `None` sorts lowest.
    pub anchor: Option<AnchorRank>,
    /// Zero for a fix, and at least 1 for an ordinary edit.
    pub edit_number: u64,
    pub timestamp_ms: u64,
    pub id: EditId,
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.anchor {
            None => write!(formatter, "0")?,
            Some(AnchorRank {
                term,
                fix_number,
                protected,
                timestamp_ms,
                id,
            }) => {
                let protected = u8::from(protected);
                write!(
                    formatter,
                    "1-{term:016x}-{fix_number:016x}-{protected}-{timestamp_ms:016x}-{id}"
                )?;
            }
        }
        write!(
            formatter,
            "-{:016x}-{:016x}-{}",
            self.edit_number, self.timestamp_ms, self.id
        )
    }
}
