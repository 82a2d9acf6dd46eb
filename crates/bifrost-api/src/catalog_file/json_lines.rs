//! JSON Lines: one object per line.

use std::io::{self, BufRead, Read};

use bifrost_protocol::custody::ImportRow;
use bifrost_record::VerifiedEdit;
use serde_json::{Map, Value};

use super::{FieldIndexes, FileError, MAX_ROW_BYTES, NOT_UTF8_MESSAGE, ParsedRow, split_tags};
use crate::documents::VersionDocument;
use crate::parse_video_id;

pub(super) fn write_rows<'a>(
    edits: impl Iterator<Item = &'a VerifiedEdit>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    for edit in edits {
        serde_json::to_writer(&mut *output, &VersionDocument::from(edit))?;
        output.push(b'\n');
    }
    Ok(())
}

pub(super) fn read_rows(
    mut input: impl BufRead,
    mut visit: impl FnMut(u64, ParsedRow) -> bool,
) -> Result<(), FileError> {
    let mut bytes = Vec::new();
    for line in 1.. {
        bytes.clear();
        (input.by_ref().take(MAX_ROW_BYTES as u64 + 1)).read_until(b'\n', &mut bytes)?;
        if bytes.is_empty() {
            break;
        }
        if line == 1 && bytes.trim_ascii_start().starts_with(b"[") {
            let message = "the file is a JSON array; expected one object per line, which `jq -c '.[]'` produces".to_owned();
            return Err(FileError::Malformed { line, message });
        }
        let should_continue = if bytes.len() > MAX_ROW_BYTES && !bytes.ends_with(b"\n") {
            input.skip_until(b'\n')?;
            visit(line, Err(format!("the line exceeds {MAX_ROW_BYTES} bytes")))
        } else if let Ok(text) = str::from_utf8(&bytes) {
            // Joining two files leaves the second one's byte order mark at the start of a line.
            let text = text.trim_start_matches('\u{feff}').trim();
            let mut values = serde_json::Deserializer::from_str(text).into_iter();
            values.all(|value| {
                visit(
                    line,
                    value.map_err(describe_syntax_error).and_then(parse_row),
                )
            })
        } else {
            visit(line, Err(NOT_UTF8_MESSAGE.to_owned()))
        };
        if !should_continue {
            break;
        }
    }
    Ok(())
}

fn describe_syntax_error(error: serde_json::Error) -> String {
    let message = error.to_string();
    let reason = message.split(" at line ").next().unwrap_or_default();
    format!(
        "invalid JSON at column {}: {reason}; expected one whole object per line, or the format csv",
        error.column()
    )
}

fn parse_row(value: Value) -> ParsedRow {
    let Value::Object(object) = value else {
        return Err("the value is not an object; expected one JSON object per line".to_owned());
    };
    let indexes = FieldIndexes::from_names(&list_names(&object))?;
    let mut values: Vec<Value> = object.into_iter().map(|(_, value)| value).collect();
    let mut take_value = |index: Option<usize>| index.map_or(Value::Null, |i| values[i].take());
    let video_id = parse_text("video_id", take_value(Some(indexes.video_id)))?;
    Ok(ImportRow {
        video: parse_video_id(&video_id.unwrap_or_default()).map_err(|error| error.to_string())?,
        title: parse_text("title", take_value(Some(indexes.title)))?.ok_or("title is null")?,
        tags: match take_value(indexes.tags) {
            Value::String(text) => Some(split_tags(&text)),
            value => serde_json::from_value(value).map_err(|_| "tags is not a list of strings")?,
        },
        synopsis: parse_text("synopsis", take_value(indexes.synopsis))?,
    })
}

fn list_names(object: &Map<String, Value>) -> Vec<&str> {
    object.keys().map(String::as_str).collect()
}

fn parse_text(name: &str, value: Value) -> Result<Option<String>, String> {
    serde_json::from_value(value).map_err(|_| format!("{name} is not a string"))
}
