//! A body as the smaller of a splice of its base and a zstd frame with the base as its dictionary.

use std::cell::RefCell;

use bifrost_record::{Body, MAX_ENCODED_BODY_BYTES};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, DCtx, MAGICNUMBER, compress_bound};

use super::script::measure_common_ends;

/// Ends each field of a flattened body. UTF-8 never contains it.
const SEPARATOR: u8 = 0xff;
/// The highest level that stays near 100 µs on a 2 KB body.
const COMPRESSION_LEVEL: i32 = 9;
/// A zstd frame is never shorter than a splice with this much text.
const MIN_COMPRESSIBLE_BYTES: usize = 24;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// The body of an edit that is sent alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBody {
    text: PackedText,
    /// Kept apart, because it has nothing in common with the base's.
    summary: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum PackedText {
    /// The base, with `removed_bytes` at `offset` replaced by `inserted`.
    Splice {
        offset: u16,
        removed_bytes: u16,
        inserted: Bytes,
    },
    /// A zstd frame without its magic number.
    Compressed(Bytes),
}

impl PackedBody {
    pub fn pack(body: &Body, base: Option<&Body>) -> Self {
        let (text, base) = (flatten(body), base.map(flatten).unwrap_or_default());
        let (offset, suffix_bytes) = measure_common_ends(&text, &base);
        let inserted = &text[offset..text.len() - suffix_bytes];
        let frame = (inserted.len() > MIN_COMPRESSIBLE_BYTES)
            .then(|| compress(&text, &base))
            .flatten();
        let text = match frame.filter(|frame| frame.len() < inserted.len()) {
            Some(frame) => PackedText::Compressed(frame),
            // A base is a verified body, so its length fits.
            None => PackedText::Splice {
                offset: offset as u16,
                removed_bytes: (base.len() - suffix_bytes - offset) as u16,
                inserted: Bytes::copy_from_slice(inserted),
            },
        };
        Self {
            text,
            summary: body.summary.clone(),
        }
    }

    pub fn unpack(&self, base: Option<&Body>) -> Option<Body> {
        let base = base.map(flatten).unwrap_or_default();
        let text = match &self.text {
            PackedText::Splice {
                offset,
                removed_bytes,
                inserted,
            } => {
                let (prefix, rest) = base.split_at_checked(usize::from(*offset))?;
                [prefix, inserted, rest.get(usize::from(*removed_bytes)..)?].concat()
            }
            PackedText::Compressed(frame) => decompress(frame, &base)?,
        };
        unflatten(&text, self.summary.clone())
    }
}

/// Undoes [`flatten`].
pub(super) fn unflatten(text: &[u8], summary: String) -> Option<Body> {
    if text.len() > MAX_ENCODED_BODY_BYTES {
        return None;
    }
    let mut fields = text
        .split(|byte| *byte == SEPARATOR)
        .map(|field| String::from_utf8(field.to_vec()).ok());
    let deleted = !fields.next_back()??.is_empty();
    let (title, synopsis) = (fields.next()??, fields.next_back()??);
    Some(Body {
        title,
        tags: fields.collect::<Option<_>>()?,
        synopsis,
        summary,
        deleted,
    })
}

const _: () = assert!(MAX_ENCODED_BODY_BYTES <= u16::MAX as usize);

/// Joins the fields without length prefixes, so that one change of text is one change of bytes.
pub(super) fn flatten(body: &Body) -> Vec<u8> {
    let fields = [&body.title]
        .into_iter()
        .chain(&body.tags)
        .chain([&body.synopsis])
        .map(String::as_bytes);
    let deletion_mark: &[u8] = if body.deleted { b"x" } else { b"" };
    fields
        .chain([deletion_mark])
        .collect::<Vec<_>>()
        .join(&SEPARATOR)
}

/// zstd would parse a `base` that starts with its dictionary magic number, but that is not UTF-8.
fn compress(text: &[u8], base: &[u8]) -> Option<Bytes> {
    let mut frame = Vec::with_capacity(compress_bound(text.len()));
    COMPRESSOR
        .with_borrow_mut(|context| {
            context.compress_using_dict(&mut frame, text, base, COMPRESSION_LEVEL)
        })
        .ok()?;
    frame
        .strip_prefix(&MAGICNUMBER.to_le_bytes())
        .map(Bytes::copy_from_slice)
}

fn decompress(frame: &[u8], base: &[u8]) -> Option<Vec<u8>> {
    let frame = [&MAGICNUMBER.to_le_bytes(), frame].concat();
    let mut text = Vec::with_capacity(MAX_ENCODED_BODY_BYTES);
    DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress_using_dict(&mut text, &frame, base))
        .ok()?;
    Some(text)
}
