//! The hashes of a text's blocks, by which a sender finds them in its own text, as in rsync.

use bifrost_record::Body;
use bifrost_text::CommonRun;
use serde::{Deserialize, Serialize};

use super::body::flatten;

/// Limit on the blocks by which a receiver describes one body.
const MAX_BLOCK_COUNT: usize = 64;
const MIN_BLOCK_BYTES: usize = 16;
/// The square of the block size, per byte of text. It balances hashes against resent text, for an
/// uplink with a quarter of the downlink's rate.
const BLOCK_SIZE_FACTOR: usize = 4;

/// A false match has a probability of 2^-24 for each block and each changed byte.
type BlockHash = [u8; 3];

/// Describes a base to a sender that may lack it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHashes {
    text_bytes: u16,
    /// The last block ends with the text, so it can overlap the one before.
    hashes: Vec<BlockHash>,
}

/// The division of a base into blocks, and their rolling hash.
pub(super) struct BlockLayout {
    base_bytes: usize,
    block_bytes: usize,
    multiplier: u64,
}

impl BlockHashes {
    /// Describes `body`. Another `salt` gives other false matches.
    pub fn from_body(body: &Body, salt: [u8; 4]) -> Self {
        let text = flatten(body);
        Self {
            text_bytes: text.len() as u16,
            hashes: choose_layout(text.len(), salt).hash_blocks(&text),
        }
    }

    /// Returns whether the number of hashes fits the length. Check it on any received value.
    pub fn is_well_formed(&self) -> bool {
        self.hashes.len() == choose_layout(self.get_text_bytes(), [0; 4]).count_blocks()
    }

    pub(super) fn get_text_bytes(&self) -> usize {
        self.text_bytes.into()
    }

    /// Lists the blocks that `text` probably contains, in the order of `text`.
    pub(super) fn find_matches(&self, text: &[u8], salt: [u8; 4]) -> Vec<CommonRun> {
        choose_layout(self.get_text_bytes(), salt).find_matches(&self.hashes, text)
    }
}

fn choose_layout(base_bytes: usize, salt: [u8; 4]) -> BlockLayout {
    let block_bytes = ((BLOCK_SIZE_FACTOR * base_bytes).isqrt())
        .max(base_bytes.div_ceil(MAX_BLOCK_COUNT))
        .max(MIN_BLOCK_BYTES);
    BlockLayout::new(base_bytes, block_bytes, salt)
}

impl BlockLayout {
    pub fn new(base_bytes: usize, block_bytes: usize, salt: [u8; 4]) -> Self {
        let digest = blake3::hash(&salt);
        Self {
            base_bytes,
            block_bytes,
            multiplier: u64::from_le_bytes(std::array::from_fn(|index| digest.as_bytes()[index]))
                | 1,
        }
    }

    pub fn hash_blocks(&self, base: &[u8]) -> Vec<BlockHash> {
        (0..self.count_blocks())
            .map(|index| truncate_hash(self.hash_first_block(&base[self.get_offset(index)..])))
            .collect()
    }

    /// Lists the parts of `text` that have one of `hashes`, without overlaps and in order.
    pub fn find_matches(&self, hashes: &[BlockHash], text: &[u8]) -> Vec<CommonRun> {
        let length = self.block_bytes;
        let mut sorted_hashes = Vec::from_iter(hashes.iter().copied().zip(0..));
        sorted_hashes.sort_unstable();
        // A repetitive base has equal blocks, of which the next one continues the last match.
        let find_block = |hash: u64, next_index: usize| {
            let hash = truncate_hash(hash);
            if hashes.get(next_index) == Some(&hash) {
                return Some(next_index);
            }
            let position = sorted_hashes.binary_search_by_key(&hash, |(hash, _)| *hash);
            Some(sorted_hashes[position.ok()?].1)
        };
        let first_weight = self.multiplier.wrapping_pow(length as u32);
        let (mut matches, mut offset, mut next_index) = (Vec::<CommonRun>::new(), 0, 0);
        let (mut rolled_hash, mut matched_bytes) = (None, 0_usize);
        while offset + length <= text.len() {
            let hash = rolled_hash
                .take()
                .unwrap_or_else(|| self.hash_first_block(&text[offset..]));
            if let Some(index) = find_block(hash, next_index) {
                let (base_offset, overlap) =
                    (self.get_offset(index), matched_bytes.saturating_sub(offset));
                matches.push(CommonRun {
                    text_offset: offset + overlap,
                    base_offset: base_offset + overlap,
                    length: length - overlap,
                });
                (next_index, matched_bytes) = (index + 1, offset + length);
                offset += match next_index < hashes.len() {
                    true => self.get_offset(next_index) - base_offset,
                    false => length,
                };
            } else {
                let remainder = hash.wrapping_sub(first_weight.wrapping_mul(text[offset].into()));
                rolled_hash =
                    (text.get(offset + length)).map(|byte| self.append_byte(remainder, *byte));
                offset += 1;
            }
        }
        matches
    }

    fn count_blocks(&self) -> usize {
        match self.base_bytes < self.block_bytes {
            true => 0,
            false => self.base_bytes.div_ceil(self.block_bytes),
        }
    }

    fn get_offset(&self, index: usize) -> usize {
        (index * self.block_bytes).min(self.base_bytes - self.block_bytes)
    }

    fn hash_first_block(&self, text: &[u8]) -> u64 {
        (text[..self.block_bytes].iter()).fold(0, |hash, byte| self.append_byte(hash, *byte))
    }

    fn append_byte(&self, hash: u64, byte: u8) -> u64 {
        hash.wrapping_add(byte.into()).wrapping_mul(self.multiplier)
    }
}

fn truncate_hash(hash: u64) -> BlockHash {
    let [first, second, third, ..] = hash.to_be_bytes();
    [first, second, third]
}
