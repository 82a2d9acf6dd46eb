//! The format of a delta. The first bit tells whether inserted text uses the model or is raw.
//! Each splice is a true bit, the numbers of retained, removed and inserted
//! bytes, and the inserted text. A false bit ends the list, and the rest of the base is retained.

use crate::coder::{Coder, Decoder, EVEN_PROBABILITY, Encoder};
use crate::diff::{MAX_SPLICE_COUNT, Splice, find_splices};
use crate::features::Matcher;
use crate::model::code_text;

/// Limit on the inserted bytes for each byte of a delta, which bounds the time to decode it.
/// The encoder pads a shorter delta with zeros.
pub const MAX_EXPANSION: usize = 8;

const MODEL_PROBABILITY: u16 = 63_000;

/// Codes the inserted text of all splices of one delta.
struct InsertionCoder<'a> {
    base: &'a [u8],
    uses_model: bool,
    /// Created on first use, so that a deletion does not index the base.
    matcher: Option<Matcher>,
}

impl<'a> InsertionCoder<'a> {
    fn new(coder: &mut impl Coder, base: &'a [u8], uses_model: bool) -> Self {
        Self {
            base,
            uses_model: coder.code_bit(uses_model, MODEL_PROBABILITY),
            matcher: None,
        }
    }

    fn code_insertion(&mut self, coder: &mut impl Coder, preceding: &[u8], text: &mut [u8]) {
        if self.uses_model && !text.is_empty() {
            let matcher = self
                .matcher
                .get_or_insert_with(|| Matcher::new(self.base, text.len()));
            return code_text(coder, matcher, preceding, text);
        }
        for byte in text {
            *byte = coder.code_uniform((*byte).into(), u8::MAX.into()) as u8;
        }
    }
}

/// Returns the delta that turns `base`, which may be empty, into `text`. Both must be below 1 GiB.
/// Returns `None` if the delta exceeds `max_bytes`, which also bounds the time to find that out.
/// Bytes that are not natural language can grow, so callers need another encoding too.
pub fn encode_delta(base: &[u8], text: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let splices = find_splices(base, text);
    let inserted_bytes: usize = splices.iter().map(|splice| splice.inserted.len()).sum();
    let min_bytes = inserted_bytes.div_ceil(MAX_EXPANSION);
    if min_bytes > max_bytes {
        return None;
    }
    let mut delta = encode_splices(base, text, &splices, true);
    if delta.len() > inserted_bytes {
        delta = std::cmp::min_by_key(delta, encode_splices(base, text, &splices, false), Vec::len);
    }
    delta.resize(delta.len().max(min_bytes), 0);
    (delta.len() <= max_bytes).then_some(delta)
}

fn encode_splices(base: &[u8], text: &[u8], splices: &[Splice], uses_model: bool) -> Vec<u8> {
    let mut encoder = Encoder::new();
    let mut insertions = InsertionCoder::new(&mut encoder, base, uses_model);
    let mut base_offset = 0;
    for Splice { removed, inserted } in splices {
        encoder.code_bit(true, EVEN_PROBABILITY);
        encoder.code_uniform(removed.start - base_offset, base.len() - base_offset);
        encoder.code_length(removed.len());
        encoder.code_length(inserted.len());
        insertions.code_insertion(
            &mut encoder,
            &text[..inserted.start],
            &mut text[inserted.clone()].to_vec(),
        );
        base_offset = removed.end;
    }
    encoder.code_bit(false, EVEN_PROBABILITY);
    encoder.finish()
}

/// Applies `delta` to `base`. Returns `None` if it is malformed or the text exceeds `max_bytes`.
/// A delta has no checksum: a wrong `base` or an altered `delta` may yield another text.
pub fn decode_delta(base: &[u8], delta: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let mut decoder = Decoder::new(delta);
    let mut insertions = InsertionCoder::new(&mut decoder, base, false);
    let mut insertion_budget = delta.len().saturating_mul(MAX_EXPANSION).min(max_bytes);
    let (mut text, mut rest) = (Vec::with_capacity(base.len() + insertion_budget), base);
    for _ in 0..=MAX_SPLICE_COUNT {
        if !decoder.code_bit(false, EVEN_PROBABILITY) {
            text.extend_from_slice(rest);
            return (text.len() <= max_bytes).then_some(text);
        }
        text.extend_from_slice(rest.split_off(..decoder.code_uniform(0, rest.len()))?);
        rest = rest.get(decoder.code_length(0)..)?;
        let inserted_bytes = decoder.code_length(0);
        insertion_budget = insertion_budget.checked_sub(inserted_bytes)?;
        let start = text.len();
        text.resize(start + inserted_bytes, 0);
        let (preceding, inserted) = text.split_at_mut(start);
        insertions.code_insertion(&mut decoder, preceding, inserted);
    }
    None
}
