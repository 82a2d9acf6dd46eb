//! An opt-in cache of decoded deltas, for processes that host many peers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use bifrost_record::MAX_ENCODED_BODY_BYTES;

/// Limit on the entries of one thread's cache, which is emptied when it is full.
const MAX_ENTRY_COUNT: usize = 512;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

struct Entry {
    base: Vec<u8>,
    text: Vec<u8>,
}

thread_local! {
    static ENTRIES_BY_DELTA: RefCell<BTreeMap<Vec<u8>, Entry>> = RefCell::default();
}

/// Makes each thread of this process decode each pushed delta once. No result changes.
///
/// It is off by default because one peer never decodes a push twice. The simulator turns it on:
/// thousands of its peers decode the same pushes (see journal/text-model.md).
pub fn enable_delta_cache() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

/// Applies `delta` to `base`, up to the size of a body.
pub(super) fn decode_body_delta(base: &[u8], delta: &[u8]) -> Option<Vec<u8>> {
    let decode = || bifrost_text::decode_delta(base, delta, MAX_ENCODED_BODY_BYTES);
    if !IS_ENABLED.load(Ordering::Relaxed) {
        return decode();
    }
    ENTRIES_BY_DELTA.with_borrow_mut(|entries| {
        if let Some(entry) = entries.get(delta).filter(|entry| entry.base == base) {
            return Some(entry.text.clone());
        }
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        let text = decode()?;
        entries.insert(
            delta.to_vec(),
            Entry {
                base: base.to_vec(),
                text: text.clone(),
            },
        );
        Some(text)
    })
}
