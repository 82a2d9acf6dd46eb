//! The versions of the stored nicknames, with a digest for each range of keys.

use std::collections::BTreeMap;

use bifrost_record::{PeerId, Verified};

use super::Nickname;
use crate::message::names::KeyRange;

/// The derived order is the order of one member's nicknames.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NicknameVersion {
    timestamp_ms: u64,
    id_prefix: u64,
}

#[derive(Default)]
pub(super) struct NicknameIndex {
    versions: BTreeMap<PeerId, NicknameVersion>,
    /// The XOR of all id prefixes.
    digest: u64,
}

impl NicknameIndex {
    /// Returns the digest of all entries, which is 0 without any.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn compute_range_digest(&self, range: KeyRange) -> u64 {
        (self.iter_range(range)).fold(0, |digest, (_, version)| digest ^ version.id_prefix)
    }

    /// Returns `None` if `range` has more than `limit` keys.
    pub fn list_keys(&self, range: KeyRange, limit: usize) -> Option<Vec<PeerId>> {
        let keys = Vec::from_iter(self.iter_range(range).take(limit + 1).map(|(key, _)| *key));
        (keys.len() <= limit).then_some(keys)
    }

    /// Returns false, and changes nothing, unless `nickname` is its member's highest so far.
    pub fn insert(&mut self, nickname: &Verified<Nickname>) -> bool {
        let version = NicknameVersion {
            timestamp_ms: nickname.timestamp_ms,
            id_prefix: nickname.id().get_prefix(),
        };
        let is_higher = self.versions.get(&nickname.member) < Some(&version);
        if is_higher {
            self.remove(&nickname.member);
            self.versions.insert(nickname.member, version);
            self.digest ^= version.id_prefix;
        }
        is_higher
    }

    pub fn remove(&mut self, key: &PeerId) {
        if let Some(version) = self.versions.remove(key) {
            self.digest ^= version.id_prefix;
        }
    }

    fn iter_range(&self, range: KeyRange) -> impl Iterator<Item = (&PeerId, &NicknameVersion)> {
        self.versions
            .range(range.get_bound(0)..=range.get_bound(0xff))
    }
}

#[cfg(test)]
mod tests {
    use bifrost_record::{CommunityId, Identity};

    use super::*;

    fn sign_nickname(seed: u8, timestamp_ms: u64, text: &str) -> Verified<Nickname> {
        let identity = Identity::from_seed([seed; 32]);
        let nickname = Nickname {
            member: identity.peer_id(),
            timestamp_ms,
            text: text.into(),
        };
        identity.sign(&CommunityId::default(), nickname).unwrap()
    }

    #[test]
    fn digest_is_independent_of_insertion_order() {
        let nicknames = [(1, 5, "a"), (1, 5, "b"), (1, 4, "c"), (2, 1, "d")]
            .map(|(seed, timestamp_ms, text)| sign_nickname(seed, timestamp_ms, text));
        let (mut forward, mut backward) = (NicknameIndex::default(), NicknameIndex::default());
        for (first, last) in nicknames.iter().zip(nicknames.iter().rev()) {
            forward.insert(first);
            backward.insert(last);
        }
        assert_eq!(forward.get_digest(), backward.get_digest());
        assert!(nicknames.iter().all(|nickname| !forward.insert(nickname)));
    }

    #[test]
    fn children_partition_their_range_at_every_depth() {
        let mut index = NicknameIndex::default();
        for seed in 0..100 {
            index.insert(&sign_nickname(seed, 1, "a"));
        }
        let (mut range, mut digest) = (KeyRange::default(), index.get_digest());
        while let Some(children) = range.split() {
            let digests = children.map(|child| index.compute_range_digest(child));
            assert_eq!(digests.iter().fold(0, |sum, digest| sum ^ digest), digest);
            (range, digest) = children
                .into_iter()
                .zip(digests)
                .rfind(|(_, digest)| *digest != 0)
                .unwrap();
            assert!(range.is_valid());
        }
        assert_eq!(index.list_keys(range, 1).unwrap().len(), 1);
        for (digit_count, prefix) in [(0, 1), (1, 16), (16, 0), (255, 0)] {
            assert!(
                !KeyRange {
                    digit_count,
                    prefix
                }
                .is_valid()
            );
        }
    }
}
