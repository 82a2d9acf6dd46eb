//! Interned peer ids, each with its second-hand credit.

use std::hash::{BuildHasher, RandomState};

use bifrost_record::PeerId;
use hashbrown::HashTable;

/// An upper estimate of the heap bytes per interned peer, spare capacity included.
pub(crate) const BYTES_PER_PEER: usize = 72;

/// Maps each peer that some pair names to a small index.
///
/// Indexes depend only on the order of calls, so the random hash key, which keeps reporters from
/// choosing colliding ids, does not affect any result.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerTable {
    slots: Vec<Slot>,
    /// The head of a list of unreferenced slots.
    free_index: Option<u32>,
    indexes: HashTable<u32>,
    hasher: RandomState,
}

#[derive(Clone, Debug)]
enum Slot {
    Occupied {
        peer: PeerId,
        reference_count: u32,
        credit_bytes: u64,
    },
    Free {
        next_index: Option<u32>,
    },
}

impl Slot {
    fn get_peer(&self) -> Option<&PeerId> {
        match self {
            Self::Occupied { peer, .. } => Some(peer),
            Self::Free { .. } => None,
        }
    }

    fn get_credit(&self) -> Option<(PeerId, u64)> {
        match *self {
            Self::Occupied {
                peer, credit_bytes, ..
            } => Some((peer, credit_bytes)),
            Self::Free { .. } => None,
        }
    }
}

impl PeerTable {
    pub fn get_peer_count(&self) -> usize {
        self.indexes.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<Slot>() + self.indexes.allocation_size()
    }

    pub fn find_index(&self, peer: &PeerId) -> Option<u32> {
        if self.indexes.is_empty() {
            return None;
        }
        let is_match = |&index: &u32| self.slots[index as usize].get_peer() == Some(peer);
        self.indexes
            .find(self.hasher.hash_one(Some(peer)), is_match)
            .copied()
    }

    pub fn get_peer(&self, index: u32) -> Option<PeerId> {
        self.slots[index as usize].get_peer().copied()
    }

    pub fn get_credit_bytes(&self, peer: &PeerId) -> u64 {
        let credit = self
            .find_index(peer)
            .and_then(|index| self.slots[index as usize].get_credit());
        credit.map_or(0, |(_, credit_bytes)| credit_bytes)
    }

    pub fn iter_credits(&self) -> impl Iterator<Item = (PeerId, u64)> {
        self.slots.iter().filter_map(Slot::get_credit)
    }

    /// Replaces one pair's share of the credit of the peer at `index`.
    pub fn replace_flow(&mut self, index: u32, old_flow_bytes: u64, new_flow_bytes: u64) {
        if let Slot::Occupied { credit_bytes, .. } = &mut self.slots[index as usize] {
            *credit_bytes = credit_bytes
                .wrapping_sub(old_flow_bytes)
                .wrapping_add(new_flow_bytes);
        }
    }

    /// Adds a reference to `peer`, and returns its index.
    pub fn acquire(&mut self, peer: PeerId) -> u32 {
        let index = self.find_index(&peer).unwrap_or_else(|| self.insert(peer));
        if let Slot::Occupied {
            reference_count, ..
        } = &mut self.slots[index as usize]
        {
            *reference_count += 1;
        }
        index
    }

    /// Removes a reference to the peer at `index`, and frees the slot with the last one.
    pub fn release(&mut self, index: u32) {
        let slot = &mut self.slots[index as usize];
        let Slot::Occupied {
            reference_count, ..
        } = slot
        else {
            return;
        };
        *reference_count -= 1;
        if *reference_count > 0 {
            return;
        }
        let hash = self.hasher.hash_one(slot.get_peer());
        if let Ok(entry) = self
            .indexes
            .find_entry(hash, |&candidate| candidate == index)
        {
            entry.remove();
        }
        *slot = Slot::Free {
            next_index: self.free_index.replace(index),
        };
        if self.indexes.is_empty() {
            *self = Self::default();
        }
    }

    fn insert(&mut self, peer: PeerId) -> u32 {
        let index = self.free_index.unwrap_or_else(|| {
            push_with_small_reserve(&mut self.slots, Slot::Free { next_index: None })
        });
        let slot = Slot::Occupied {
            peer,
            reference_count: 0,
            credit_bytes: 0,
        };
        if let Slot::Free { next_index } = std::mem::replace(&mut self.slots[index as usize], slot)
        {
            self.free_index = next_index;
        }
        let hash_slot = |&index: &u32| self.hasher.hash_one(self.slots[index as usize].get_peer());
        self.indexes
            .insert_unique(hash_slot(&index), index, hash_slot);
        index
    }
}

/// Appends `item` and returns its index. Doubling would spend much of the budget on spare capacity.
pub(crate) fn push_with_small_reserve<T>(items: &mut Vec<T>, item: T) -> u32 {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 16 + 2);
    }
    items.push(item);
    items.len() as u32 - 1
}
