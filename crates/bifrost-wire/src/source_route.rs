//! The header of a message that carries its own route, so that relays keep no state for it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Violation;

/// A search finds hops that are link ids, and a walk finds hops that are key prefixes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRoute<Hop> {
    /// The hops after the receiver, the next one last. Empty at the destination.
    pub path: Vec<Hop>,
    /// The hops so far, which are the `path` of an answer.
    pub return_path: Vec<Hop>,
}

impl<Hop> SourceRoute<Hop> {
    /// Returns the route of a message at its origin.
    pub fn new(path: Vec<Hop>) -> Self {
        Self {
            path,
            return_path: Vec::new(),
        }
    }

    /// Moves on to `path[index]`, skipping any nearer hops, and records `return_hop`.
    pub fn advance_to(&mut self, index: usize, return_hop: Hop) {
        self.path.truncate(index);
        self.return_path.push(return_hop);
    }

    pub fn check_length(&self, max_hop_count: usize) -> Result<(), Violation> {
        check_hop_count(self.path.len() + self.return_path.len(), 0..=max_hop_count)
    }
}

pub fn check_hop_count(hop_count: usize, limits: RangeInclusive<usize>) -> Result<(), Violation> {
    if limits.contains(&hop_count) {
        return Ok(());
    }
    let (min_count, max_count) = limits.into_inner();
    Err(Violation(format!(
        "a route has {hop_count} hops; it must have {min_count} to {max_count}"
    )))
}
