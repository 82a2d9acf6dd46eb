//! What the protocol needs from durable storage.
//!
//! A write is *staged* when [`Store::write`] returns: [`Store::get_reader`] sees it from then on.
//! It is *durable* once the driver reports [`crate::Input::Durable`]. Writes become durable in
//! order, so a crash loses a suffix of them. A write never fails: on a full disk it stays staged
//! until there is space, and [`Store::is_accepting_writes`] bounds the backlog.
//! Users read durable state only, through an interface that the protocol does not use.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bifrost_record::{
    EditHeader, EditId, Endorsement, EndorsementKind, PeerId, Signed, VerifiedEdit, Version,
    VideoKey,
};

pub use crate::checksum::CatalogChecksum;

/// The longest key prefix for which [`StoreReader::get_fingerprint`] answers.
pub const MAX_FINGERPRINT_PREFIX_BITS: u32 = 16;

/// The position of a write among those since the store was opened, starting at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteSequence(pub u64);

/// One change to the store.
#[derive(Clone, Debug)]
pub enum Write {
    /// Makes `edit` its video's winner, and moves the previous winner to the history. The caller
    /// has checked the version order. Writing the current winner's id again replaces the stored
    /// bytes, which changes the endorsement or repairs corruption.
    Winner { edit: VerifiedEdit, unix_ms: u64 },
    /// Adds a valid edit that is not the winner to the history, which has a size budget.
    History { edit: VerifiedEdit, unix_ms: u64 },
    /// Keeps `edit` for good, whether or not it is valid, so that `get_edit` always finds it.
    /// It does not by itself become a version of its video.
    Retain { edit: VerifiedEdit },
    /// Sets, or with `None` deletes, one value that belongs to a protocol module. `key` must be
    /// shorter than 64 KiB.
    Metadata {
        table: Table,
        key: Vec<u8>,
        value: Option<Vec<u8>>,
    },
    /// Whether history is exempt from its size budget. Holds until the store is closed. An archive
    /// peer writes it before any edit.
    SetArchive(bool),
}

/// A namespace of opaque keys and values. The numbers are part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Table {
    /// Record id to encoded `AuthorityRecord`.
    Authority = 0,
    Overlay = 1,
    Sync = 2,
    /// The status of each of this peer's own edits.
    OwnEdits = 3,
    /// Own edits that are not yet saved, or await an endorsement.
    Outbox = 4,
    Custody = 5,
    Invites = 6,
    Admission = 7,
    Review = 8,
    Transfers = 9,
    TransferReports = 10,
    /// A member's key to its encoded `Signed<Nickname>`.
    Names = 20,
    /// State of the application around the protocol, such as the watchlist.
    Application = 11,
}

/// A read failed. No state has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Stored bytes do not match their checksum.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    #[error("store I/O failed: {0}")]
    Io(String),
}

/// A winner's identity, without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WinnerSummary {
    pub key: VideoKey,
    /// The first 16 bytes of the edit id, big-endian.
    pub short_id: u128,
}

/// A winner, and its position in the order in which this store received winners.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change {
    /// Positive and increasing, also across restarts; not necessarily consecutive.
    pub position: u64,
    pub winner: WinnerSummary,
}

/// The keys that signed a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signers {
    pub author: PeerId,
    pub endorsement: Option<(PeerId, EndorsementKind)>,
}

/// A stored version, without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionSummary {
    pub version: Version,
    pub parent: Option<EditId>,
    pub signers: Signers,
    /// The `unix_ms` with which it was written.
    pub stored_at_ms: u64,
    /// Whether all versions that were stored earlier are known to be lower.
    pub is_highest_so_far: bool,
}

/// A digest of a set of winners. It locates differences, but chosen edits can make it collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint {
    /// The wrapping sum of [`WinnerSummary::short_id`].
    pub sum: u128,
    pub count: u64,
}

/// A key and its value.
pub type MetadataEntry = (Vec<u8>, Vec<u8>);

/// Reads staged and durable state. Jobs call it from other threads while writes continue.
pub trait StoreReader: Send + Sync {
    /// Returns the winner of the video with this key.
    fn get_winner(&self, key: VideoKey) -> Result<Option<VerifiedEdit>, StoreError>;

    /// Starts to read the winners of `keys` from disk in parallel, so that later calls of
    /// [`Self::get_winner`] find them cached. It can block, so call it from a job.
    fn prefetch_winners(&self, _keys: &[VideoKey]) {}

    /// Returns [`truncate_version`] of a winner's version, even if its record is corrupt.
    fn get_winner_version(&self, key: VideoKey) -> Result<Option<Version>, StoreError> {
        let winner = self.get_winner(key)?;
        Ok(winner.map(|winner| truncate_version(winner.version())))
    }

    /// Lists a bounded number of the winners that a read found corrupt, and that have not been
    /// written again since.
    fn list_corrupt_winners(&self) -> Vec<VideoKey> {
        Vec::new()
    }

    /// Returns a winner, a version in the history, or a retained edit.
    fn get_edit(&self, id: &EditId) -> Result<Option<VerifiedEdit>, StoreError>;

    /// Lists the winner, then the history from the most recently stored, up to `limit` in all.
    fn list_versions(&self, key: VideoKey, limit: usize) -> Result<Vec<VerifiedEdit>, StoreError>;

    /// Visits the winner, then the history from the most recently stored, until `visit` breaks. It
    /// decompresses no body. A version can be visited twice, and `visit` may read the store.
    fn visit_versions(
        &self,
        key: VideoKey,
        visit: &mut dyn FnMut(VersionSummary) -> ControlFlow<()>,
    ) -> Result<(), StoreError>;

    /// Returns the keys of `changes`, in order, without winners that are known to fail `is_match`,
    /// which takes the signers and the parent. `changes` are consecutive, so a store can read their
    /// headers sequentially.
    fn filter_winners(
        &self,
        changes: &[Change],
        _is_match: &dyn Fn(Signers, Option<EditId>) -> bool,
    ) -> Vec<VideoKey> {
        changes.iter().map(|change| change.winner.key).collect()
    }

    /// Lists the first `limit` winners in `keys`, in key order.
    fn list_winners(
        &self,
        keys: RangeInclusive<VideoKey>,
        limit: usize,
    ) -> Result<Vec<WinnerSummary>, StoreError>;

    /// Lists the first `limit` current winners with a position above `after_position`, in order.
    fn list_changes(&self, after_position: u64, limit: usize) -> Result<Vec<Change>, StoreError>;

    /// Returns the position of the newest winner, or 0.
    fn get_last_position(&self) -> u64;

    /// Returns a position below that of every winner written at or after `unix_ms`. It may be
    /// early by the changes of about a second.
    fn find_position(&self, unix_ms: u64) -> Result<u64, StoreError>;

    /// Returns the digest of the winners whose key's top `prefix_bits` bits equal `prefix`, without
    /// reading them. `(0, 0)` covers the catalog. See [`MAX_FINGERPRINT_PREFIX_BITS`].
    fn get_fingerprint(&self, prefix_bits: u32, prefix: u32) -> Fingerprint;

    /// Returns the fingerprint and the checksum of the catalog at one moment, without reading it.
    /// They need not include staged writes.
    fn get_checksum(&self) -> (Fingerprint, CatalogChecksum);

    /// Returns one value.
    fn get_metadata(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    /// Lists the first `limit` entries whose key is at least `first_key`, in key order.
    ///
    /// Corrupt values are left out, so that one of them cannot stop the peer.
    fn list_metadata(
        &self,
        table: Table,
        first_key: &[u8],
        limit: usize,
    ) -> Result<Vec<MetadataEntry>, StoreError>;
}

/// The write side, which one [`crate::Peer`] owns.
pub trait Store: Send {
    /// Returns the view that includes staged writes.
    fn get_reader(&self) -> Arc<dyn StoreReader>;

    /// Stages `write` without blocking on the disk.
    fn write(&mut self, write: Write) -> WriteSequence;

    /// Returns false while the staged writes exceed their memory budget. The protocol then takes
    /// no new edits.
    fn is_accepting_writes(&self) -> bool;

    /// Returns the limit on the store's size, if it has one.
    fn get_disk_limit(&self) -> Option<DiskLimitState> {
        None
    }
}

/// A limit on the size of a store.
#[derive(Clone, Copy, Debug)]
pub struct DiskLimitState {
    pub bytes: u64,
    /// Whether the data that cannot be dropped leaves no space for more.
    pub is_reached: bool,
}

/// Returns `version` with the last 16 bytes of its ids set to zero, which keeps the order.
pub fn truncate_version(version: &Version) -> Version {
    let mut version = *version;
    version.id.0[16..].fill(0);
    if let Some(anchor) = &mut version.anchor {
        anchor.id.0[16..].fill(0);
    }
    version
}

impl Signers {
    /// Returns the signers of an edit with these parts.
    pub fn new(header: &EditHeader, endorsement: Option<&Signed<Endorsement>>) -> Self {
        Self {
            author: header.author,
            endorsement: endorsement.map(|signed| (signed.payload.endorser, signed.payload.kind)),
        }
    }

    /// Returns the signers of `edit`.
    pub fn from_edit(edit: &VerifiedEdit) -> Self {
        Self::new(&edit.header.payload, edit.endorsement.as_ref())
    }
}

impl VersionSummary {
    /// Returns the summary of `edit`.
    pub fn from_edit(edit: &VerifiedEdit, stored_at_ms: u64) -> Self {
        Self {
            version: *edit.version(),
            parent: edit.parent(),
            signers: Signers::from_edit(edit),
            stored_at_ms,
            is_highest_so_far: false,
        }
    }
}

impl WinnerSummary {
    /// Returns the summary of `edit`.
    pub fn from_edit(edit: &VerifiedEdit) -> Self {
        let id = edit.id();
        Self {
            key: edit.key(),
            short_id: u128::from_be_bytes(std::array::from_fn(|index| id.0[index])),
        }
    }
}

impl Fingerprint {
    /// Accounts for a video's winner changing from `previous_short_id` to `short_id`.
    pub fn replace_winner(&mut self, previous_short_id: Option<u128>, short_id: u128) {
        self.sum = self
            .sum
            .wrapping_sub(previous_short_id.unwrap_or(0))
            .wrapping_add(short_id);
        self.count += u64::from(previous_short_id.is_none());
    }

    /// Returns the digest of the union of two disjoint sets.
    pub fn merge(self, other: Self) -> Self {
        Self {
            sum: self.sum.wrapping_add(other.sum),
            count: self.count + other.count,
        }
    }
}
