//! An opt-in cache of valid signatures, for processes that host many peers.

use std::collections::HashSet;
use std::sync::{LazyLock, OnceLock, PoisonError, RwLock};

use crate::identity::SignatureClaim;

/// Limit on the claims in one shard, which is emptied when it is full. All shards take 70 MB.
const MAX_CLAIMS_PER_SHARD: usize = 7000;
const SHARD_COUNT: usize = 64;

static IS_ENABLED: OnceLock<()> = OnceLock::new();
static SHARDS: LazyLock<[RwLock<HashSet<SignatureClaim>>; SHARD_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|_| RwLock::default()));

/// Makes this process verify each valid signature once. No result changes.
///
/// It is off by default because one peer rarely sees a signature twice. The simulator turns it on:
/// thousands of its peers verify the same records (see journal/simulator.md).
pub fn enable_signature_cache() {
    IS_ENABLED.get_or_init(|| ());
}

pub(crate) fn is_enabled() -> bool {
    IS_ENABLED.get().is_some()
}

/// Returns the result of `verify`, or true if it was true for the same key, id and signature.
pub(crate) fn memoize(claim: &SignatureClaim, verify: impl FnOnce() -> bool) -> bool {
    if !is_enabled() {
        return verify();
    }
    let shard = &SHARDS[usize::from(claim.id.0[0]) % SHARD_COUNT];
    if shard.read().is_ok_and(|claims| claims.contains(claim)) {
        return true;
    }
    let is_valid = verify();
    if is_valid {
        let mut claims = shard.write().unwrap_or_else(PoisonError::into_inner);
        if claims.len() >= MAX_CLAIMS_PER_SHARD {
            claims.clear();
        }
        claims.insert(*claim);
    }
    is_valid
}
