//! What the model knows when it predicts a byte. Public for the training program.

use std::hint::select_unpredictable;

/// The number of contexts that predict each nibble.
pub const CONTEXT_COUNT: usize = 7;
/// The number of values of [`Match::class`].
pub const MATCH_CLASS_COUNT: usize = 24;
/// The lengths of the suffixes by which [`Matcher`] finds earlier text.
const MATCH_ORDERS: [u32; 2] = [6, 3];
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A summary of the bytes before the predicted one.
#[derive(Clone, Copy, Default)]
pub struct Context {
    /// The last 8 bytes, the latest in the low bits.
    suffix: u64,
    word_hash: u32,
    previous_word_hash: u32,
}

impl Context {
    /// Returns the context after `text`, which starts as if it followed a sentence.
    pub fn from_text(text: &[u8]) -> Self {
        let mut context = Self::default();
        let bytes = b". ".iter().chain(&text[text.len().saturating_sub(64)..]);
        bytes.for_each(|byte| context.push_byte(*byte));
        context
    }

    /// Advances the context past `byte`.
    #[inline]
    pub fn push_byte(&mut self, byte: u8) {
        self.suffix = self.suffix << 8 | u64::from(byte);
        if byte.is_ascii_alphabetic() || !byte.is_ascii() {
            let letter = u32::from(byte.to_ascii_lowercase());
            self.word_hash = (self.word_hash ^ letter).wrapping_mul(0x0100_0193);
        } else if self.word_hash != 0 {
            self.previous_word_hash = std::mem::take(&mut self.word_hash);
        }
    }

    /// Returns a hash of each context: the last 1, 2, 3, 4 and 6 bytes, the word, and two words.
    /// `prefix` is a one bit followed by the known bits of the predicted byte.
    #[inline]
    pub fn compute_hashes(&self, prefix: u32) -> [u64; CONTEXT_COUNT] {
        let word = u64::from(self.word_hash) << 8 | truncate_suffix(self.suffix, 1);
        let keys = [
            truncate_suffix(self.suffix, 1),
            truncate_suffix(self.suffix, 2),
            truncate_suffix(self.suffix, 3),
            truncate_suffix(self.suffix, 4),
            truncate_suffix(self.suffix, 6),
            word,
            word ^ u64::from(self.previous_word_hash) << 24,
        ];
        std::array::from_fn(|index| {
            (keys[index] << 8 | u64::from(prefix) << 3 | index as u64).wrapping_mul(HASH_MULTIPLIER)
        })
    }
}

fn truncate_suffix(suffix: u64, byte_count: u32) -> u64 {
    suffix & ((1 << (8 * byte_count)) - 1)
}

/// The byte that followed an earlier occurrence of the latest bytes.
#[derive(Clone, Copy)]
pub struct Match {
    pub byte: u8,
    /// Encodes the length of the match and whether `byte` is ASCII.
    pub class: u8,
}

/// Finds repetitions, such as names, in the base and in the text that was coded so far.
pub struct Matcher {
    /// Starts with 8 zeros, so that every position has a suffix.
    history: Vec<u8>,
    suffix: u64,
    /// For each order and hash, the start of the last 8 bytes that ended with such a suffix.
    tables: [Vec<u32>; 2],
    hash_shift: u32,
    /// The index of the predicted byte in `history`.
    position: usize,
    length: u32,
}

impl Matcher {
    /// Indexes `base`, in tables that have room for `inserted_bytes` more.
    pub fn new(base: &[u8], inserted_bytes: usize) -> Self {
        let index_bits = (base.len() + inserted_bytes)
            .clamp(1 << 10, 1 << 14)
            .ilog2()
            + 2;
        let mut matcher = Self {
            history: [&[0; 8], base].concat(),
            suffix: 0,
            tables: MATCH_ORDERS.map(|_| vec![0; 1 << index_bits]),
            hash_shift: 64 - index_bits,
            position: 0,
            length: 0,
        };
        for (index, byte) in base.iter().enumerate() {
            matcher.index_suffix(*byte, index + 1);
        }
        matcher
    }

    /// Returns the prediction for the next byte.
    #[inline]
    pub fn get_match(&self) -> Match {
        let byte = self.history[self.position];
        let length_class = match self.length {
            0..8 => self.length,
            8..12 => 8,
            12..18 => 9,
            18..32 => 10,
            _ => 11,
        };
        Match {
            byte,
            class: 2 * length_class as u8 + (byte >> 7),
        }
    }

    /// Appends `byte` to the history, and selects the longest known match.
    #[inline]
    pub fn push_byte(&mut self, byte: u8) {
        self.length = (self.length + 1) * u32::from(self.history[self.position] == byte);
        self.position += 1;
        self.history.push(byte);
        for start in self.index_suffix(byte, self.history.len() - 8) {
            let candidate = self.history[start..]
                .first_chunk()
                .expect("8 bytes were indexed");
            let length = (u64::from_be_bytes(*candidate) ^ self.suffix).trailing_zeros() / 8;
            self.position = select_unpredictable(length > self.length, start + 8, self.position);
            self.length = self.length.max(length);
        }
    }

    /// Stores `start` for the suffix that ends with `byte`, and returns the entries that it replaces.
    #[inline]
    fn index_suffix(&mut self, byte: u8, start: usize) -> [usize; 2] {
        self.suffix = self.suffix << 8 | u64::from(byte);
        std::array::from_fn(|index| {
            let hash =
                truncate_suffix(self.suffix, MATCH_ORDERS[index]).wrapping_mul(HASH_MULTIPLIER);
            let entry = &mut self.tables[index][(hash >> self.hash_shift) as usize];
            std::mem::replace(entry, start as u32) as usize
        })
    }
}
