//! A binary arithmetic coder whose output has no trailer: the decoder reads zeros past the end.

use std::hint::select_unpredictable;

/// The probability 1/2. Probabilities are in units of 2^-16.
pub(crate) const EVEN_PROBABILITY: u16 = 1 << 15;

/// Either direction of the coder, so that each format is written once. The encoder writes the
/// value that it is given and returns it. The decoder ignores that value and returns what it reads.
pub(crate) trait Coder {
    /// Codes `bit`, which is true with `probability`.
    fn code_bit(&mut self, bit: bool, probability: u16) -> bool;

    /// Codes a `value` that is distributed evenly over `0..=max`.
    fn code_uniform(&mut self, value: usize, max: usize) -> usize {
        let (mut low, mut high) = (0, max);
        while low < high {
            let middle = low.midpoint(high);
            match self.code_bit(value > middle, EVEN_PROBABILITY) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    /// Codes a `length` below 2^31 that is probably 0 or that of a few words.
    fn code_length(&mut self, length: usize) -> usize {
        let mut bit_count = 0;
        while bit_count < 31 {
            let stop_probability = match bit_count {
                1 | 2 => 6_000,
                _ => 24_000,
            };
            if self.code_bit(length >> bit_count == 0, stop_probability) {
                break;
            }
            bit_count += 1;
        }
        let min: usize = (1 << bit_count) >> 1;
        min + self.code_uniform(length.saturating_sub(min), min.saturating_sub(1))
    }
}

/// A byte is shifted out whenever the range falls below this.
const MIN_RANGE: u32 = 1 << 24;

/// Returns the part of `range` that stands for a true bit. Neither part is empty.
fn split_range(range: u32, probability: u16) -> u32 {
    (range >> 16) * u32::from(probability) + 1
}

pub(crate) struct Encoder {
    low: u32,
    range: u32,
    output: Vec<u8>,
}

impl Encoder {
    pub fn new() -> Self {
        Self {
            low: 0,
            range: u32::MAX,
            output: Vec::new(),
        }
    }

    /// Returns a shortest number in the final interval.
    pub fn finish(mut self) -> Vec<u8> {
        let distance_to_carry = self.low.wrapping_neg();
        self.raise_low(match distance_to_carry < self.range {
            true => distance_to_carry,
            false => distance_to_carry % MIN_RANGE,
        });
        self.output.push(self.low.to_be_bytes()[0]);
        while self.output.pop_if(|byte| *byte == 0).is_some() {}
        self.output
    }

    fn raise_low(&mut self, amount: u32) {
        let mut has_carry;
        (self.low, has_carry) = self.low.overflowing_add(amount);
        let mut bytes = self.output.iter_mut().rev();
        while has_carry && let Some(byte) = bytes.next() {
            (*byte, has_carry) = byte.overflowing_add(1);
        }
    }
}

impl Coder for Encoder {
    #[inline]
    fn code_bit(&mut self, bit: bool, probability: u16) -> bool {
        let split = split_range(self.range, probability);
        self.raise_low(select_unpredictable(bit, 0, split));
        self.range = select_unpredictable(bit, split, self.range - split);
        while self.range < MIN_RANGE {
            self.output.push(self.low.to_be_bytes()[0]);
            self.low <<= 8;
            self.range <<= 8;
        }
        bit
    }
}

pub(crate) struct Decoder<'a> {
    /// The distance of the encoded number from the start of the interval.
    offset: u32,
    range: u32,
    input: std::slice::Iter<'a, u8>,
}

impl<'a> Decoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let mut decoder = Self {
            offset: 0,
            range: u32::MAX,
            input: input.iter(),
        };
        (0..4).for_each(|_| decoder.read_byte());
        decoder
    }

    fn read_byte(&mut self) {
        self.offset = self.offset << 8 | u32::from(*self.input.next().unwrap_or(&0));
    }
}

impl Coder for Decoder<'_> {
    #[inline]
    fn code_bit(&mut self, _: bool, probability: u16) -> bool {
        let split = split_range(self.range, probability);
        let bit = self.offset < split;
        self.offset -= select_unpredictable(bit, 0, split);
        self.range = select_unpredictable(bit, split, self.range - split);
        while self.range < MIN_RANGE {
            self.read_byte();
            self.range <<= 8;
        }
        bit
    }
}
