//! The addresses whose handshakes are dropped before any cryptography.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Instant;

/// Past this count, the entry that expires first is removed.
const MAX_ADDRESS_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct HandshakeFilter {
    ignored_until: HashMap<SocketAddr, Instant>,
}

impl HandshakeFilter {
    pub fn set_expiry(&mut self, address: SocketAddr, expiry: Instant) {
        self.ignored_until.insert(address, expiry);
        if self.ignored_until.len() > MAX_ADDRESS_COUNT
            && let Some((&oldest, _)) = self.ignored_until.iter().min_by_key(|(_, time)| **time)
        {
            self.ignored_until.remove(&oldest);
        }
    }

    pub fn is_ignored(&self, now: Instant, address: SocketAddr) -> bool {
        (self.ignored_until.get(&address)).is_some_and(|expiry| now < *expiry)
    }
}
