//! The canonical encoding: postcard, restricted to one byte string per value.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::RecordError;

/// Returns the canonical encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::experimental::serialized_size(value)
        .and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)))
        .expect("record types have no fallible serialization")
}

/// Decodes `bytes`, and rejects trailing bytes and padded integers.
pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, RecordError> {
    let value: T =
        postcard::from_bytes(bytes).map_err(|error| RecordError::Malformed(error.to_string()))?;
    // Padding and trailing bytes are postcard's only freedoms, and both lengthen the input.
    match postcard::experimental::serialized_size(&value) {
        Ok(size) if size == bytes.len() => Ok(value),
        _ => Err(RecordError::NotCanonical),
    }
}
