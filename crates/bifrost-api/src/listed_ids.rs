//! The ids that histories have recently listed. A user may name one, although only neighbors store it.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bifrost_record::{EditId, PeerId, VerifiedEdit};

/// Limit on the remembered versions (about 2 MB).
const MAX_VERSION_COUNT: usize = 1 << 14;

#[derive(Clone, Copy)]
pub(crate) struct VersionIds {
    pub version_id: EditId,
    pub edit_id: EditId,
    pub generation: u64,
    pub author: PeerId,
    pub endorser: Option<PeerId>,
}

#[derive(Default)]
pub(crate) struct ListedIds(Mutex<VecDeque<VersionIds>>);

impl ListedIds {
    pub fn record_version(&self, version: &VerifiedEdit) {
        let mut versions = self.lock_versions();
        versions.truncate(MAX_VERSION_COUNT - 1);
        versions.push_front(VersionIds {
            version_id: version.version_id(),
            edit_id: version.id(),
            generation: version.generation(),
            author: version.author(),
            endorser: (version.endorsement.as_ref()).map(|signed| signed.payload.endorser),
        });
    }

    pub fn find_restoration(&self, id: EditId) -> Option<VersionIds> {
        let is_restoration = |ids: &&VersionIds| ids.version_id == id && ids.edit_id != id;
        self.lock_versions().iter().find(is_restoration).copied()
    }

    pub fn lock_versions(&self) -> MutexGuard<'_, VecDeque<VersionIds>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
