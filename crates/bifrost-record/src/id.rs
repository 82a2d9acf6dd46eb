//! Fixed-size identifiers. They are raw bytes in records and lower-case hex in text.

use std::fmt;
use std::str::FromStr;

use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RecordError;

macro_rules! define_id {
    ($(#[$attribute:meta])* $type:ident, $length:literal, $name:literal, $expected:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $type(pub [u8; $length]);

        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                HEXLOWER.encode_write(&self.0, formatter)
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                HEXLOWER.encode_write(&self.0[..6], formatter)
            }
        }

        impl FromStr for $type {
            type Err = RecordError;

            fn from_str(text: &str) -> Result<Self, RecordError> {
                parse_hex(text)
                    .map(Self)
                    .ok_or(RecordError::InvalidId { name: $name, expected: $expected })
            }
        }

        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_id!(
    /// An Ed25519 public key.
    PeerId, 32, "peer id", "64 hex digits"
);
define_id!(
    /// The hash of a community's charter.
    CommunityId, 32, "community id", "64 hex digits"
);
define_id!(
    /// The hash of a payload, its kind and its community. This is the message that is signed.
    RecordId, 32, "record id", "64 hex digits"
);
define_id!(
    /// The hash of an encoded [`crate::Body`].
    BodyHash, 32, "body hash", "64 hex digits"
);
define_id!(
    /// The public name of an invite: half of the public key that its secret generates.
    InviteId, 16, "invite id", "32 hex digits"
);

define_id!(
    /// The first 16 bytes of a [`RecordId`], by which records name each other where size matters.
    IdPrefix128, 16, "id prefix", "32 hex digits"
);

impl From<RecordId> for IdPrefix128 {
    fn from(id: RecordId) -> Self {
        Self(std::array::from_fn(|index| id.0[index]))
    }
}

/// Returns the id of the appointment that a roster of format 1 gives to a key.
impl From<PeerId> for IdPrefix128 {
    fn from(key: PeerId) -> Self {
        RecordId(key.0).into()
    }
}

/// The [`RecordId`] of an edit's header.
pub type EditId = RecordId;

impl RecordId {
    /// Returns the first 8 bytes as a big-endian integer.
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }
}

/// A BitTorrent infohash. The serde form is binary; use `Display` and `FromStr` for text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum VideoId {
    /// The SHA-1 infohash of a version 1 or hybrid torrent.
    V1([u8; 20]),
    /// The SHA-256 infohash of a version 2 torrent.
    V2([u8; 32]),
}

/// A uniformly distributed hash of a [`VideoId`]: the catalog's key and sort order.
///
/// Authors choose video ids freely, so ranges and short prefixes of the ids themselves could be
/// arbitrarily unbalanced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VideoKey(#[serde(with = "postcard::fixint::be")] pub u128);

impl VideoId {
    /// Returns the 20 or 32 bytes of the infohash.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::V1(bytes) => bytes,
            Self::V2(bytes) => bytes,
        }
    }

    /// Returns the catalog key of this video.
    pub fn compute_key(&self) -> VideoKey {
        let hash = blake3::hash(self.as_bytes());
        VideoKey(u128::from_be_bytes(std::array::from_fn(|index| {
            hash.as_bytes()[index]
        })))
    }
}

impl fmt::Display for VideoId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        HEXLOWER.encode_write(self.as_bytes(), formatter)
    }
}

impl fmt::Debug for VideoId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for VideoId {
    type Err = RecordError;

    fn from_str(text: &str) -> Result<Self, RecordError> {
        parse_hex(text)
            .map(Self::V1)
            .or_else(|| parse_hex(text).map(Self::V2))
            .ok_or(RecordError::InvalidId {
                name: "video id",
                expected: "40 or 64 hex digits",
            })
    }
}

fn parse_hex<const LENGTH: usize>(text: &str) -> Option<[u8; LENGTH]> {
    HEXLOWER_PERMISSIVE
        .decode(text.as_bytes())
        .ok()?
        .try_into()
        .ok()
}
