//! The trained model: logistic regression over hashed contexts. Public for the training program.
//!
//! A byte is coded as two nibbles, and a nibble as a path through a binary tree of 15 nodes. Each
//! context selects one row, which has a check byte and a weight for each node. The logit of a bit
//! is the sum of those weights, plus a weight for the prediction of the [`Matcher`].

use std::hint::select_unpredictable;

use crate::coder::Coder;
use crate::features::{Context, MATCH_CLASS_COUNT, Match, Matcher};

/// The number of rows.
pub const ROW_COUNT: usize = 3 << 16;
/// The size of a row.
pub const ROW_BYTES: usize = 16;
/// The number of weights for matches.
pub const MATCH_WEIGHT_COUNT: usize = MATCH_CLASS_COUNT * 8 * 16;
/// The stored weight that stands for a logit of 1.
pub const LOGIT_SCALE: i32 = 16;
/// Stored logits are clamped to `-LOGIT_LIMIT..LOGIT_LIMIT`.
pub const LOGIT_LIMIT: i32 = 11 * LOGIT_SCALE;

const MATCH_WEIGHTS_OFFSET: usize = ROW_COUNT * ROW_BYTES;
const PROBABILITIES_OFFSET: usize = MATCH_WEIGHTS_OFFSET + MATCH_WEIGHT_COUNT;
const MODEL_BYTES: usize = PROBABILITIES_OFFSET + 4 * LOGIT_LIMIT as usize;

/// Keeps each row within one cache line.
#[repr(align(64))]
struct Aligned([u8; MODEL_BYTES]);

/// The rows, the match weights, and the probability of each logit as a little-endian `u16`.
static MODEL: Aligned = Aligned(*include_bytes!("../model/weights.bin"));

/// Returns the row index and the check byte of a context's `hash`.
#[inline]
pub fn locate_row(hash: u64, row_count: usize) -> (usize, u8) {
    (
        (((hash >> 32) * row_count as u64) >> 32) as usize,
        (hash >> 32) as u8,
    )
}

/// Returns the index of the match weight for the bit after `prefix`, and the weight's factor: 1 or
/// -1 for a predicted one or zero, and 0 if `prefix` refutes the match. `logit` is the rows' sum.
#[inline]
pub fn locate_match_weight(
    prediction: Match,
    prefix: u32,
    bit_index: usize,
    logit: i32,
) -> (usize, i32) {
    let predicted_prefix = (u32::from(prediction.byte) | 0x100) >> (7 - bit_index);
    let sign = (predicted_prefix & 1) as i32 * 2 - 1;
    let agreement = (logit * sign + 8 * LOGIT_SCALE).clamp(0, 16 * LOGIT_SCALE - 1) / LOGIT_SCALE;
    let index = (usize::from(prediction.class) * 8 + bit_index) * 16 + agreement as usize;
    (index, sign * i32::from(predicted_prefix >> 1 == prefix))
}

/// Codes `text`, which follows `preceding`. A decoder overwrites it.
pub(crate) fn code_text(
    coder: &mut impl Coder,
    matcher: &mut Matcher,
    preceding: &[u8],
    text: &mut [u8],
) {
    let mut context = Context::from_text(preceding);
    for byte in &preceding[preceding.len().saturating_sub(3)..] {
        matcher.push_byte(*byte);
    }
    for byte in text {
        let prediction = matcher.get_match();
        let mut prefix = 1;
        for first_bit in [0, 4] {
            let mut logits = sum_rows(&context, prefix);
            add_match_weights(&mut logits, prediction, prefix, first_bit);
            let mut node = 1;
            for bit_index in first_bit..first_bit + 4 {
                let probability = get_probability(logits[node % ROW_BYTES].into());
                let bit = coder.code_bit(*byte << bit_index >= 0x80, probability);
                node = 2 * node + usize::from(bit);
                prefix = 2 * prefix + u32::from(bit);
            }
        }
        *byte = prefix as u8;
        context.push_byte(*byte);
        matcher.push_byte(*byte);
    }
}

/// Has no branch on a row's content, so that the cache misses of all rows overlap.
#[inline]
fn sum_rows(context: &Context, prefix: u32) -> [i16; ROW_BYTES] {
    let (rows, _) = MODEL.0.as_chunks::<ROW_BYTES>();
    let mut logits = [0; ROW_BYTES];
    for hash in context.compute_hashes(prefix) {
        let (index, check) = locate_row(hash, ROW_COUNT);
        let row = select_unpredictable(rows[index][0] == check, &rows[index], &[0; ROW_BYTES]);
        for (logit, weight) in logits.iter_mut().zip(row) {
            *logit += i16::from(weight.cast_signed());
        }
    }
    logits
}

/// Adjusts the four nodes on the path of `prediction`, outside the decoder's chain of dependent steps.
#[inline]
fn add_match_weights(
    logits: &mut [i16; ROW_BYTES],
    prediction: Match,
    mut prefix: u32,
    first_bit: usize,
) {
    let mut node = 1;
    for bit_index in first_bit..first_bit + 4 {
        let logit = &mut logits[node % ROW_BYTES];
        let (index, factor) = locate_match_weight(prediction, prefix, bit_index, (*logit).into());
        *logit += factor as i16 * i16::from(MODEL.0[MATCH_WEIGHTS_OFFSET + index].cast_signed());
        let bit = prediction.byte << bit_index >= 0x80;
        node = 2 * node + usize::from(bit);
        prefix = 2 * prefix + u32::from(bit);
    }
}

#[inline]
fn get_probability(logit: i32) -> u16 {
    let (probabilities, _) = MODEL.0[PROBABILITIES_OFFSET..].as_chunks();
    u16::from_le_bytes(
        probabilities[(logit.clamp(-LOGIT_LIMIT, LOGIT_LIMIT - 1) + LOGIT_LIMIT) as usize],
    )
}
