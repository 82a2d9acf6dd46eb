//! The wire format of anti-entropy: stateless requests, each with exactly one response.

use std::ops::RangeInclusive;

use bifrost_record::{Edit, EditId, VerifiedEdit, VideoKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::prefix::{CHILD_COUNT, Prefix, Reference, Salt, ShortHash, ShortKey};
use crate::store::WinnerSummary;

/// Limit on the prefixes in one request.
pub(super) const MAX_PREFIXES_PER_REQUEST: usize = 128;
/// Limit on the references listed for one prefix.
pub(super) const MAX_REFERENCES_PER_PREFIX: usize = 256;
/// Limit on the edits in one request or response.
pub(super) const MAX_EDITS_PER_REQUEST: usize = 256;

/// A message of the sync module.
#[derive(Debug, Serialize, Deserialize)]
pub enum SyncMessage {
    Request {
        id: u32,
        request: Request,
    },
    /// `payload` encodes the type that the request names. `None` means: busy, ask again later.
    Response {
        id: u32,
        payload: Option<Bytes>,
    },
    /// The sender has winners that it did not push.
    Advertise,
}

/// A question about the neighbor's catalog.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by [`FingerprintPage`].
    Fingerprints { salt: Salt, parents: Vec<Prefix> },
    /// Answered by [`ReferenceLists`].
    References { salt: Salt, prefixes: Vec<Prefix> },
    /// Answered by one [`Served`] for each of a non-empty initial part of `items`.
    Edits { salt: Salt, items: Vec<FetchItem> },
    /// Answered by [`RangePage`].
    Range(RangeInclusive<VideoKey>),
    /// Answered by `Option<Edit>`.
    Version(EditId),
}

/// The fingerprints of the children of each requested prefix.
#[derive(Debug, Serialize, Deserialize)]
pub struct FingerprintPage {
    pub video_count: u64,
    pub children: Vec<[ShortHash; CHILD_COUNT]>,
}

/// The winners of each requested prefix; `None` if they exceed [`MAX_REFERENCES_PER_PREFIX`].
pub type ReferenceLists = Vec<Option<Vec<Reference>>>;

/// Asks for the winner of one video.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchItem {
    pub key: ShortKey,
    pub held: Option<HeldVersion>,
}

/// The requester's own winner, in enough detail to skip nearly all versions that do not beat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldVersion {
    anchor: Option<HeldAnchor>,
    edit_number: u64,
    hash: ShortHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct HeldAnchor {
    term: u64,
    fix_number: u64,
    hash: ShortHash,
}

/// The answer to a [`FetchItem`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Served {
    Edit(Box<Edit>),
    /// The server has no winner that beats the held version.
    NotNewer,
    /// Several videos share the short key.
    Ambiguous,
}

/// The first winners of a key range, in key order.
#[derive(Debug, Serialize, Deserialize)]
pub struct RangePage {
    pub edits: Vec<Edit>,
    /// The first key that this page does not cover, if the range has one.
    pub next_key: Option<VideoKey>,
}

impl Request {
    /// Returns whether all sizes and prefixes are within the protocol's limits.
    pub(super) fn is_well_formed(&self) -> bool {
        let are_well_formed = |prefixes: &[Prefix]| {
            prefixes.len() <= MAX_PREFIXES_PER_REQUEST
                && prefixes.iter().all(|prefix| prefix.is_well_formed())
        };
        match self {
            Self::Fingerprints { parents, .. } => {
                are_well_formed(parents)
                    && parents.iter().all(|parent| parent.has_child_fingerprints())
            }
            Self::References { prefixes, .. } => are_well_formed(prefixes),
            Self::Edits { items, .. } => items.len() <= MAX_EDITS_PER_REQUEST,
            Self::Range(keys) => !keys.is_empty(),
            Self::Version(_) => true,
        }
    }

    /// Returns the label under which metrics count the bytes of this request and its response.
    pub(super) fn get_kind(&self) -> &'static str {
        match self {
            Self::Fingerprints { .. } => "fingerprints",
            Self::References { .. } => "references",
            Self::Edits { .. } => "edits",
            Self::Range(_) => "range",
            Self::Version(_) => "version",
        }
    }
}

impl HeldVersion {
    /// Describes `edit`.
    pub fn from_edit(salt: Salt, edit: &VerifiedEdit) -> Self {
        let version = edit.version();
        Self {
            anchor: version.anchor.map(|rank| HeldAnchor {
                term: rank.term,
                fix_number: rank.fix_number,
                hash: salt.hash_id(u128::from_be_bytes(std::array::from_fn(|index| {
                    rank.id.0[index]
                }))),
            }),
            edit_number: version.edit_number,
            hash: salt.hash_id(WinnerSummary::from_edit(edit).short_id),
        }
    }

    /// Returns whether `self` is `other` or certainly beats it. Concurrent versions give false.
    pub fn is_at_least(&self, other: &Self) -> bool {
        let get_counters = |anchor: HeldAnchor| (anchor.term, anchor.fix_number);
        self == other
            || self.anchor.map(get_counters) > other.anchor.map(get_counters)
            || (self.anchor == other.anchor && self.edit_number > other.edit_number)
    }
}
