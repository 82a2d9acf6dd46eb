//! Key prefixes, and the salted short hashes by which two peers compare winners.

use std::ops::RangeInclusive;

use bifrost_catalog::store::{
    Fingerprint, MAX_FINGERPRINT_PREFIX_BITS, StoreReader, WinnerSummary,
};
use bifrost_record::VideoKey;
use serde::{Deserialize, Serialize};

/// Bits that one level of the reconciliation adds to a prefix.
const LEVEL_BITS: u8 = 4;
/// The number of children of a [`Prefix`].
pub const CHILD_COUNT: usize = 1 << LEVEL_BITS;
/// Length of a [`ShortKey`]. Among 2 million videos, 2 in a million share theirs with another.
const SHORT_KEY_BITS: u8 = 40;

/// The keys whose top `bits` bits equal `value`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    bits: u8,
    value: u64,
}

/// The top 40 bits of a key. Videos that share them are fetched as a key range instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShortKey([u8; 5]);

/// Random bytes that the requester draws for each pull, so no author can prepare a collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub [u8; 4]);

/// A salted hash. Different inputs collide once in 2^32 comparisons, independently for each salt.
pub type ShortHash = [u8; 4];

/// Salted hashes of both results of [`StoreReader::get_checksum`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogHashes {
    fingerprint: ShortHash,
    checksum: ShortHash,
}

/// Names a video and one version of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    pub key: ShortKey,
    pub hash: ShortHash,
}

impl Prefix {
    /// All keys.
    pub const ROOT: Self = Self { bits: 0, value: 0 };

    /// Returns whether the reconciliation can reach this prefix. Check it on any received value.
    pub fn is_well_formed(self) -> bool {
        self.bits <= SHORT_KEY_BITS
            && self.bits.is_multiple_of(LEVEL_BITS)
            && self.value >> self.bits == 0
    }

    /// Returns whether the store keeps fingerprints of this prefix's children.
    pub fn has_child_fingerprints(self) -> bool {
        u32::from(self.bits) + u32::from(LEVEL_BITS) <= MAX_FINGERPRINT_PREFIX_BITS
    }

    /// Returns whether the children are well-formed.
    pub fn has_children(self) -> bool {
        self.bits < SHORT_KEY_BITS
    }

    /// Lists the children in key order.
    pub fn list_children(self) -> impl Iterator<Item = Self> {
        (0..CHILD_COUNT as u64).map(move |index| Self {
            bits: self.bits + LEVEL_BITS,
            value: self.value << LEVEL_BITS | index,
        })
    }

    /// Returns the first and the last key.
    pub fn get_keys(self) -> RangeInclusive<VideoKey> {
        let first = u128::from(self.value).unbounded_shl(128 - u32::from(self.bits));
        VideoKey(first)..=VideoKey(first | u128::MAX >> self.bits)
    }

    /// Returns how many of `video_count` uniformly distributed keys have this prefix.
    pub fn estimate_count(self, video_count: u64) -> u64 {
        video_count >> self.bits
    }

    /// Reads the fingerprint of a prefix of at most [`MAX_FINGERPRINT_PREFIX_BITS`].
    pub fn get_fingerprint(self, reader: &dyn StoreReader) -> Fingerprint {
        reader.get_fingerprint(self.bits.into(), self.value as u32)
    }
}

impl ShortKey {
    /// Truncates `key`.
    pub fn from_key(key: VideoKey) -> Self {
        let bytes = key.0.to_be_bytes();
        Self(std::array::from_fn(|index| bytes[index]))
    }

    /// Returns the first and the last key that truncate to this value.
    pub fn get_keys(self) -> RangeInclusive<VideoKey> {
        let append_byte = |value: u64, byte: &u8| value << 8 | u64::from(*byte);
        let prefix = Prefix {
            bits: SHORT_KEY_BITS,
            value: self.0.iter().fold(0, append_byte),
        };
        prefix.get_keys()
    }
}

impl CatalogHashes {
    /// Hashes the catalog of `reader`.
    pub fn from_store(salt: Salt, reader: &dyn StoreReader) -> Self {
        let (fingerprint, checksum) = reader.get_checksum();
        let digest = checksum.compute_digest();
        Self {
            fingerprint: salt.hash_fingerprint(fingerprint),
            checksum: salt.hash_id(u128::from_be_bytes(std::array::from_fn(|index| {
                digest[index]
            }))),
        }
    }

    /// Returns whether the catalogs differ although their fingerprints are equal.
    pub fn is_collision(self, other: Self) -> bool {
        self.fingerprint == other.fingerprint && self.checksum != other.checksum
    }
}

impl Salt {
    /// Hashes the sum and the count.
    pub fn hash_fingerprint(self, fingerprint: Fingerprint) -> ShortHash {
        self.compute_hash(fingerprint.sum, fingerprint.count)
    }

    /// Hashes [`WinnerSummary::short_id`].
    pub fn hash_id(self, short_id: u128) -> ShortHash {
        self.compute_hash(short_id, 1)
    }

    /// Returns the reference to `winner`.
    pub fn make_reference(self, winner: &WinnerSummary) -> Reference {
        Reference {
            key: ShortKey::from_key(winner.key),
            hash: self.hash_id(winner.short_id),
        }
    }

    fn compute_hash(self, sum: u128, count: u64) -> ShortHash {
        let mut input = [0; 28];
        input[..4].copy_from_slice(&self.0);
        input[4..20].copy_from_slice(&sum.to_be_bytes());
        input[20..].copy_from_slice(&count.to_be_bytes());
        let hash = blake3::hash(&input);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn children_partition_their_parent_down_to_a_short_key() {
        let mut parent = Prefix::ROOT;
        assert_eq!(parent.get_keys(), VideoKey(0)..=VideoKey(u128::MAX));
        while parent.has_children() {
            let children: Vec<_> = parent.list_children().collect();
            assert!(children.iter().all(|child| child.is_well_formed()));
            assert_eq!(children[0].get_keys().start(), parent.get_keys().start());
            assert_eq!(children[15].get_keys().end(), parent.get_keys().end());
            for pair in children.windows(2) {
                assert_eq!(pair[0].get_keys().end().0 + 1, pair[1].get_keys().start().0);
            }
            parent = children[11];
        }
        let short_key = ShortKey::from_key(*parent.get_keys().end());
        assert_eq!(short_key.get_keys(), parent.get_keys());
    }

    #[test]
    fn malformed_prefixes_are_detected() {
        for (bits, value) in [(255, 0), (44, 0), (3, 0), (4, 16), (0, 1)] {
            assert!(!Prefix { bits, value }.is_well_formed(), "{bits} {value}");
        }
    }
}
