//! A rateless invertible Bloom lookup table whose first symbols are kept up to date.
//!
//! An item is added to symbol `i` with probability `1 / (1 + i / 2)`, so any prefix of the symbols
//! is a usable table. The receiver subtracts its own symbols, and stops the stream once peeling has
//! emptied symbol 0, which holds every item.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The sum of some items.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Symbol {
    sum: u128,
    checksum: u64,
    count: i32,
}

/// The first symbols of one set.
#[derive(Clone)]
pub struct Table {
    pub symbols: Vec<Symbol>,
}

/// The increasing indexes of the symbols that hold one item.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mapping {
    index: usize,
    state: u64,
}

/// The SplitMix64 finalizer. A deployment would need a cryptographic hash, which is slower.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn compute_checksum(item: u128) -> u64 {
    mix_bits(item as u64 ^ mix_bits((item >> 64) as u64))
}

impl Mapping {
    fn new(item: u128) -> Self {
        Self {
            index: 0,
            state: compute_checksum(item),
        }
    }

    /// Draws the gap to the next index by inverting its distribution.
    fn advance_index(&mut self) {
        self.state = self.state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let uniform = (mix_bits(self.state) as f64 + 1.0) / 2f64.powi(64);
        let gap = (self.index as f64 + 1.5) * (1.0 / uniform.sqrt() - 1.0);
        self.index = self.index.saturating_add((gap.ceil() as usize).max(1));
    }
}

impl Symbol {
    fn add_item(&mut self, item: u128, sign: i32) {
        self.sum ^= item;
        self.checksum ^= compute_checksum(item);
        self.count += sign;
    }

    fn is_pure(&self) -> bool {
        self.count.abs() == 1 && self.checksum == compute_checksum(self.sum)
    }
}

impl Table {
    pub fn new(symbol_count: usize) -> Self {
        Self {
            symbols: vec![Symbol::default(); symbol_count],
        }
    }

    /// Adds `item` with `sign` 1, or removes it with -1. Returns the number of symbols changed.
    pub fn add_item(&mut self, item: u128, sign: i32) -> usize {
        let (mut mapping, mut changed_count) = (Mapping::new(item), 0);
        while let Some(symbol) = self.symbols.get_mut(mapping.index) {
            symbol.add_item(item, sign);
            mapping.advance_index();
            changed_count += 1;
        }
        changed_count
    }

    /// Streams `remote`'s symbols until the difference decodes. Returns how many that took, and the
    /// items that only `remote` has; or `None` if the tables are too short.
    pub fn decode_difference(&self, remote: &Self) -> Option<(usize, Vec<u128>)> {
        let (mut symbols, mut remote_items) = (Vec::<Symbol>::new(), Vec::new());
        let mut peeled = BinaryHeap::<Reverse<(Mapping, u128, i32)>>::new();
        for (index, (own, other)) in self.symbols.iter().zip(&remote.symbols).enumerate() {
            let mut symbol = Symbol {
                sum: own.sum ^ other.sum,
                checksum: own.checksum ^ other.checksum,
                count: other.count - own.count,
            };
            while let Some(mut next) = peeled.peek_mut().filter(|next| next.0.0.index == index) {
                let (mapping, item, sign) = &mut next.0;
                symbol.add_item(*item, -*sign);
                mapping.advance_index();
            }
            symbols.push(symbol);
            let mut candidates = vec![index];
            while let Some(candidate) = candidates.pop() {
                let Symbol {
                    sum: item,
                    count: sign,
                    ..
                } = symbols[candidate];
                if !symbols[candidate].is_pure() {
                    continue;
                }
                let mut mapping = Mapping::new(item);
                while mapping.index <= index {
                    symbols[mapping.index].add_item(item, -sign);
                    candidates.push(mapping.index);
                    mapping.advance_index();
                }
                peeled.push(Reverse((mapping, item, sign)));
                remote_items.extend((sign == 1).then_some(item));
            }
            if symbols[0] == Symbol::default() {
                return Some((index + 1, remote_items));
            }
        }
        None
    }
}
