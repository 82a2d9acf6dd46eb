//! The records of the log. The order of variants and fields is the disk format.
//!
//! A frame names the index entry that it replaces, so replaying it reads nothing.

use bifrost_protocol::store::{Signers, StoreError, VersionSummary, Write};
use bifrost_record::{
    AnchorRank, CommunityId, Edit, EditHeader, EditId, Endorsement, RecordId, Signed, VerifiedEdit,
    Version, VideoKey, encode,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{BodyCodec, Effort};
use crate::error::convert_decode_error;
use crate::log::Location;

/// The first half of an edit id.
pub(crate) type ShortId = [u8; 16];

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    Winner {
        edit: PackedEdit,
        position: u64,
        stored_at_ms: u64,
        previous: Option<WinnerEntry>,
    },
    History {
        edit: PackedEdit,
        position: u64,
        stored_at_ms: u64,
        /// The history epoch of a relocated version. `None` means the current one.
        epoch: Option<u64>,
    },
    Retained {
        edit: PackedEdit,
        previous: Option<Location>,
    },
    Metadata {
        table: u8,
        key: Bytes,
        value: Bytes,
        previous: Option<Location>,
    },
    MetadataDeletion {
        table: u8,
        key: Bytes,
        /// The segment in which this deletion was first written. No later one has an older value.
        first_segment: Option<u64>,
        previous: Option<Location>,
    },
    /// Retains a winner or a version in the history without a second copy. Instead of evicting
    /// that version, the cleaner turns it into a `Retained` frame.
    Pin {
        id: ShortId,
        previous: Option<Location>,
    },
}

/// An edit with a compressed body.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedEdit {
    pub header: Signed<EditHeader>,
    anchor: Option<Box<Signed<EditHeader>>>,
    endorsement: Option<Box<Signed<Endorsement>>>,
    pub is_deleted: bool,
    body: Bytes,
}

/// What the index knows about a winner.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WinnerEntry {
    pub location: Location,
    pub position: u64,
    pub is_deleted: bool,
    pub version: ShortVersion,
}

/// A [`Version`] with short ids. The derived order is the version order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ShortVersion {
    /// The term, fix number, protection, timestamp and id.
    anchor: Option<(u64, u64, bool, u64, ShortId)>,
    edit_number: u64,
    timestamp_ms: u64,
    pub id: ShortId,
}

impl Frame {
    /// Returns the frame that records `write`, with `previous` still unresolved.
    pub fn from_write(
        write: &Write,
        position: u64,
        codec: &BodyCodec,
        effort: Effort,
    ) -> Option<Self> {
        Some(match write {
            Write::Winner { edit, unix_ms } => Self::Winner {
                edit: PackedEdit::pack(edit, codec, effort),
                position,
                stored_at_ms: *unix_ms,
                previous: None,
            },
            Write::History { edit, unix_ms } => Self::History {
                edit: PackedEdit::pack(edit, codec, effort),
                position,
                stored_at_ms: *unix_ms,
                epoch: None,
            },
            Write::Retain { edit } => Self::Retained {
                edit: PackedEdit::pack(edit, codec, effort),
                previous: None,
            },
            Write::Metadata { table, key, value } => {
                let (table, key) = (*table as u8, Bytes::copy_from_slice(key));
                match value {
                    Some(value) => Self::Metadata {
                        table,
                        key,
                        value: Bytes::copy_from_slice(value),
                        previous: None,
                    },
                    None => Self::MetadataDeletion {
                        table,
                        key,
                        first_segment: None,
                        previous: None,
                    },
                }
            }
            Write::SetArchive(_) => return None,
        })
    }
}

impl PackedEdit {
    fn pack(edit: &Edit, codec: &BodyCodec, effort: Effort) -> Self {
        Self {
            header: edit.header.clone(),
            anchor: edit.anchor.clone().map(Box::new),
            endorsement: edit.endorsement.clone().map(Box::new),
            is_deleted: edit.body.deleted,
            body: codec.compress_body(&encode(&edit.body), effort).into(),
        }
    }

    /// Decompresses the body, and checks it against the hash in the header.
    pub fn unpack(
        self,
        community: &CommunityId,
        codec: &BodyCodec,
    ) -> Result<VerifiedEdit, StoreError> {
        let encoded = codec.decompress_body(&self.body)?;
        let edit = Edit {
            header: self.header,
            body: postcard::from_bytes(&encoded).map_err(convert_decode_error)?,
            anchor: self.anchor.map(|anchor| *anchor),
            endorsement: self.endorsement.map(|endorsement| *endorsement),
        };
        (edit.restore_from_storage(community)).map_err(convert_decode_error)
    }

    pub fn compute_key(&self) -> VideoKey {
        self.header.payload.video.compute_key()
    }

    pub fn get_parent(&self) -> Option<EditId> {
        self.header.payload.parent
    }

    pub fn get_signers(&self) -> Signers {
        Signers::new(&self.header.payload, self.endorsement.as_deref())
    }

    pub fn make_summary(
        &self,
        community: &CommunityId,
        stored_at_ms: u64,
        is_highest_so_far: bool,
    ) -> Result<VersionSummary, StoreError> {
        Ok(VersionSummary {
            version: self.compute_full_version(community)?,
            parent: self.header.payload.parent,
            signers: self.get_signers(),
            stored_at_ms,
            is_highest_so_far,
        })
    }

    fn compute_full_version(&self, community: &CommunityId) -> Result<Version, StoreError> {
        let anchor = self.anchor.as_ref().map(|anchor| &anchor.payload);
        let version = self.header.payload.compute_version(community, anchor);
        version.map_err(convert_decode_error)
    }

    pub fn compute_version(&self, community: &CommunityId) -> Result<ShortVersion, StoreError> {
        let version = self.compute_full_version(community)?;
        Ok(ShortVersion {
            anchor: version.anchor.map(|fix| {
                let id = shorten_id(&fix.id);
                (
                    fix.term,
                    fix.fix_number,
                    fix.protected,
                    fix.timestamp_ms,
                    id,
                )
            }),
            edit_number: version.edit_number,
            timestamp_ms: version.timestamp_ms,
            id: shorten_id(&version.id),
        })
    }
}

impl WinnerEntry {
    /// Returns the id in the form of `WinnerSummary::short_id`.
    pub fn get_short_id(&self) -> u128 {
        u128::from_be_bytes(self.version.id)
    }
}

impl ShortVersion {
    /// Returns the version with its ids padded with zeros.
    pub fn to_version(self) -> Version {
        let pad_id =
            |id: ShortId| RecordId(std::array::from_fn(|index| *id.get(index).unwrap_or(&0)));
        let convert_anchor = |(term, fix_number, protected, timestamp_ms, id)| AnchorRank {
            term,
            fix_number,
            protected,
            timestamp_ms,
            id: pad_id(id),
        };
        Version {
            anchor: self.anchor.map(convert_anchor),
            edit_number: self.edit_number,
            timestamp_ms: self.timestamp_ms,
            id: pad_id(self.id),
        }
    }
}

pub(crate) fn shorten_id(id: &EditId) -> ShortId {
    std::array::from_fn(|index| id.0[index])
}
