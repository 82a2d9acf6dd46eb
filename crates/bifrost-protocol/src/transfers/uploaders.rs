//! The peers that uploaded to this one.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bifrost_record::PeerId;

use crate::message::transfers::ReporterKey;

/// Several ids can share a [`ReporterKey`], because a user can log a mistyped id.
#[derive(Default)]
pub(super) struct UploaderSet(pub BTreeSet<PeerId>);

impl UploaderSet {
    pub fn find_ids(&self, key: ReporterKey) -> impl Iterator<Item = &PeerId> {
        self.0.range(make_id_range(key))
    }

    pub fn contains_key(&self, key: &ReporterKey) -> bool {
        self.find_ids(*key).next().is_some()
    }
}

/// Returns the ids that start with `key`.
pub(super) fn make_id_range(key: ReporterKey) -> RangeInclusive<PeerId> {
    let pad_key = |padding| {
        PeerId(std::array::from_fn(|index| {
            key.0.get(index).copied().unwrap_or(padding)
        }))
    };
    pad_key(0)..=pad_key(u8::MAX)
}
