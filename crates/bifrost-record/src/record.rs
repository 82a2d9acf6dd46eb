//! The self-contained form in which users export and submit records.

use serde::{Deserialize, Serialize};

use crate::error::check_size;
use crate::{AuthorityRecord, Edit, RecordError, decode, encode};

/// The version of the record encoding. Every signature covers it.
pub const RECORD_FORMAT_VERSION: u8 = 1;
/// Limit on an encoded record of any kind.
pub const MAX_RECORD_BYTES: usize = 32 * 1024;

const MAGIC: &[u8] = b"BFR";

/// A record that has not been verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Edit(Box<Edit>),
    Authority(AuthorityRecord),
}

impl Record {
    /// Returns the magic bytes, the format version and the canonical encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        [MAGIC, &[RECORD_FORMAT_VERSION], &encode(self)].concat()
    }

    /// Parses the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, RecordError> {
        check_size("the record", bytes.len(), MAX_RECORD_BYTES)?;
        match bytes.strip_prefix(MAGIC) {
            Some([RECORD_FORMAT_VERSION, encoded @ ..]) => decode(encoded),
            Some([found, ..]) => Err(RecordError::UnsupportedVersion {
                found: *found,
                supported: RECORD_FORMAT_VERSION,
            }),
            _ => Err(RecordError::Malformed(
                "it does not start with \"BFR\" and a version".into(),
            )),
        }
    }
}
