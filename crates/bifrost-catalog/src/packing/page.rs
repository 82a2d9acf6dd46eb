//! A response as one zstd frame of bounded size.

use bifrost_record::{RecordError, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A response takes no further edit once it has this size before compression.
pub const RESPONSE_TARGET_BYTES: usize = 320 * 1024;
/// Limit on a page of edits before compression.
pub const MAX_PAGE_BYTES: usize = RESPONSE_TARGET_BYTES + 2 * bifrost_record::MAX_RECORD_BYTES;
/// Higher levels save 6% more at a third of the speed, which would limit a fast first download.
const RANGE_COMPRESSION_LEVEL: i32 = 3;

/// Encodes `page` as one zstd frame.
pub fn compress_page<T: Serialize>(page: &T) -> Vec<u8> {
    zstd::bulk::compress(&encode(page), RANGE_COMPRESSION_LEVEL)
        .expect("compression into a buffer of the bound's size cannot fail")
}

/// Parses the output of [`compress_page`].
pub fn decompress_page<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, RecordError> {
    let encoded = zstd::bulk::decompress(bytes, MAX_PAGE_BYTES)
        .map_err(|error| RecordError::Malformed(error.to_string()))?;
    decode(&encoded)
}
