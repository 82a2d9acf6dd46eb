//! The last decoded packs. Without them, a walk along a video's parents decodes a pack for each step.

use std::sync::Arc;

use bifrost_catalog::store::StoreError;
use bifrost_record::CommunityId;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use crate::StoredEdit;
use crate::pack::Pack;

/// A decoded pack usually takes 0.1 MB, and at most 2 MB.
const CAPACITY: usize = 8;

pub(crate) struct PackCache(Mutex<Cache<u128, Arc<[StoredEdit]>>>);

impl Default for PackCache {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(CAPACITY)))
    }
}

impl PackCache {
    /// Returns the result of [`Pack::unpack`].
    pub fn unpack(
        &self,
        pack: &Pack,
        community: &CommunityId,
    ) -> Result<Arc<[StoredEdit]>, StoreError> {
        let hash = pack.hash_headers();
        if let Some(versions) = self.0.lock().get(&hash) {
            return Ok(versions.clone());
        }
        let versions: Arc<[_]> = pack.unpack(community)?.into();
        self.0.lock().insert(hash, versions.clone());
        Ok(versions)
    }
}
