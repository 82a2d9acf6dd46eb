//! The text model's decoder obeys its size limits on any input, and every delta round-trips.

#![no_main]

use bifrost_text::{MAX_EXPANSION, decode_delta, encode_delta};

libfuzzer_sys::fuzz_target!(|input: (u16, &[u8], &[u8])| {
    let (max_bytes, base, bytes) = (usize::from(input.0), input.1, input.2);
    if let Some(text) = decode_delta(base, bytes, max_bytes) {
        assert!(text.len() <= max_bytes.min(base.len() + bytes.len() * MAX_EXPANSION));
    }
    if let Some(delta) = encode_delta(base, bytes, max_bytes) {
        assert!(delta.len() <= max_bytes);
        let text = decode_delta(base, &delta, bytes.len());
        assert_eq!(text.as_deref(), Some(bytes));
    }
});
