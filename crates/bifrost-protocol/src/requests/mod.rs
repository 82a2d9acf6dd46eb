//! The requests that await an answer, and the delays before they are repeated.

mod backoff;

use std::collections::BTreeMap;

pub(crate) use self::backoff::Backoff;
use crate::Instant;
use crate::time::TimerTable;

/// Outstanding requests, each with a deadline. Its owner needs one timer for all of them, which it
/// sets to [`Self::get_next_deadline`].
pub(crate) struct RequestTable<K, T> {
    requests: BTreeMap<K, T>,
    deadlines: TimerTable<K>,
}

impl<K: Ord + Copy, T> Default for RequestTable<K, T> {
    fn default() -> Self {
        Self {
            requests: BTreeMap::new(),
            deadlines: TimerTable::new(),
        }
    }
}

impl<K: Ord + Copy, T> RequestTable<K, T> {
    /// Adds `request`, which replaces any other with `key`.
    pub fn insert(&mut self, key: K, request: T, deadline: Instant) {
        self.requests.insert(key, request);
        self.deadlines.set(key, deadline);
    }

    /// Removes the request that an answer names. Returns `None` if it is unknown or has expired.
    pub fn complete(&mut self, key: K) -> Option<T> {
        self.deadlines.cancel(key);
        self.requests.remove(&key)
    }

    /// Removes the request with the earliest deadline, if that is not after `now`.
    pub fn poll_expired(&mut self, now: Instant) -> Option<(K, T)> {
        self.requests
            .remove_entry(&self.deadlines.pop_expired(now)?)
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.get_next_deadline()
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut T> {
        self.requests.get_mut(&key)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut T)> {
        self.requests.iter_mut()
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_either_completes_or_expires() {
        let mut table = RequestTable::default();
        for (key, deadline) in [('a', 30), ('b', 20), ('c', 10), ('d', 5), ('d', 40)] {
            table.insert(key, deadline, Instant(deadline));
        }
        assert_eq!(table.complete('c'), Some(10));
        let expired = std::iter::from_fn(|| table.poll_expired(Instant(30)));
        assert!(expired.eq([('b', 20), ('a', 30)]));
        assert_eq!(table.complete('a'), None);
        assert_eq!(table.get_next_deadline(), Some(Instant(40)));
    }
}
