//! Operations on bounded collections.

use std::collections::VecDeque;

/// Appends `item`, and drops the oldest one if `queue` already has `limit` items.
pub(crate) fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, limit: usize) {
    if queue.len() >= limit {
        queue.pop_front();
    }
    queue.push_back(item);
}
