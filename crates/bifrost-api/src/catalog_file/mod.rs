//! The file formats of import and export.

mod csv_cell;
mod csv_file;
mod json_lines;

use std::io::{self, BufReader, Read};

use bifrost_protocol::custody::ImportRow;
use bifrost_record::VerifiedEdit;
use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::Deserialize;

/// Limit on one row. The largest description, fully escaped, takes 140 KB.
const MAX_ROW_BYTES: usize = 1 << 20;
const READ_BUFFER_BYTES: usize = 64 * 1024;
const NOT_UTF8_MESSAGE: &str = "the text is not UTF-8; save the file with the UTF-8 encoding";

/// A file format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Format {
    #[default]
    Jsonl,
    Csv,
}

/// A row, or the reason why it is unusable.
pub(crate) type ParsedRow = Result<ImportRow, String>;

/// Why the rest of a file cannot be read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum FileError {
    #[error("line {line}: {message}")]
    Malformed { line: u64, message: String },
    #[error("cannot read the file: {0}")]
    Read(#[from] io::Error),
}

/// A field of a description.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Field {
    VideoId,
    Title,
    Tags,
    Synopsis,
}

/// The position of each [`Field`] among the names of a CSV header or a JSON object.
#[derive(Debug)]
struct FieldIndexes {
    video_id: usize,
    title: usize,
    tags: Option<usize>,
    synopsis: Option<usize>,
}

impl Format {
    pub fn get_content_type(self) -> &'static str {
        match self {
            Self::Jsonl => "application/jsonl",
            Self::Csv => "text/csv; charset=utf-8",
        }
    }

    /// Returns what an export starts with.
    pub fn get_preamble(self) -> &'static str {
        match self {
            Self::Jsonl => "",
            Self::Csv => csv_file::PREAMBLE,
        }
    }

    /// Appends one row for each of `edits` to `output`.
    pub fn write_rows<'a>(
        self,
        edits: impl Iterator<Item = &'a VerifiedEdit>,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        match self {
            Self::Jsonl => json_lines::write_rows(edits, output),
            Self::Csv => csv_file::write_rows(edits, output),
        }
    }

    /// Passes each row of `input` and its line number to `visit`, until that returns false.
    /// The input is UTF-8, or UTF-16 with a byte order mark.
    pub fn read_rows(
        self,
        input: impl Read,
        visit: impl FnMut(u64, ParsedRow) -> bool,
    ) -> Result<(), FileError> {
        let decoder = DecodeReaderBytesBuilder::new()
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input);
        let input = BufReader::with_capacity(READ_BUFFER_BYTES, decoder);
        match self {
            Self::Jsonl => json_lines::read_rows(input, visit),
            Self::Csv => csv_file::read_rows(input, visit),
        }
    }
}

impl Field {
    const ALL: [(Self, &str); 4] = [
        (Self::VideoId, "video_id"),
        (Self::Title, "title"),
        (Self::Tags, "tags"),
        (Self::Synopsis, "synopsis"),
    ];

    /// Ignores letter case, spaces and punctuation.
    fn parse_name(name: &str) -> Option<Self> {
        let letters: String = name.chars().filter(|c| c.is_alphanumeric()).collect();
        match letters.to_lowercase().as_str() {
            "videoid" | "video" | "infohash" | "magnet" | "magnetlink" => Some(Self::VideoId),
            "title" => Some(Self::Title),
            "tags" => Some(Self::Tags),
            "synopsis" | "description" => Some(Self::Synopsis),
            _ => None,
        }
    }
}

impl FieldIndexes {
    /// An exact name takes precedence over other spellings. Unknown names are ignored only when
    /// no field is absent, because one of them could be that field, misspelled.
    fn from_names(names: &[&str]) -> Result<Self, String> {
        let fields: Vec<_> = names.iter().map(|name| Field::parse_name(name)).collect();
        let unknown_name = (names.iter().zip(&fields))
            .find(|(name, field)| field.is_none() && !name.trim().is_empty());
        let [video_id, title, tags, synopsis] = Field::ALL.map(|(field, exact_name)| {
            let mut indexes: Vec<_> = (0..names.len())
                .filter(|index| fields[*index] == Some(field))
                .collect();
            let is_exact = |index: &usize| names[*index].trim().eq_ignore_ascii_case(exact_name);
            if indexes.iter().any(is_exact) {
                indexes.retain(is_exact);
            }
            match (&indexes[..], unknown_name) {
                ([index], _) => Ok(Some(*index)),
                ([], None) => Ok(None),
                ([], Some((name, _))) => Err(format!(
                    "{exact_name} is absent and {name:.40?} is unknown; rename or remove it"
                )),
                _ => Err(format!("{exact_name} appears more than once")),
            }
        });
        Ok(Self {
            video_id: video_id?.ok_or("video_id is absent")?,
            title: title?.ok_or("title is absent")?,
            tags: tags?,
            synopsis: synopsis?,
        })
    }
}

/// Splits a typed list of tags at the first kind of separator that it contains.
fn split_tags(text: &str) -> Vec<String> {
    let separator = TAG_SEPARATORS.into_iter().find(|c| text.contains(*c));
    (text.split(separator.unwrap_or(',')).map(str::trim))
        .filter(|tag| !tag.is_empty())
        .map(str::to_owned)
        .collect()
}

const TAG_SEPARATORS: [char; 4] = [',', ';', '|', '\n'];

#[cfg(test)]
mod tests;
