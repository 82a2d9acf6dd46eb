//! CSV with a header row, as spreadsheets and people write it.

use std::cell::Cell;
use std::io::{self, BufRead, Read};

use bifrost_protocol::custody::ImportRow;
use bifrost_record::VerifiedEdit;
use csv::{ByteRecord, QuoteStyle, ReaderBuilder, Terminator, WriterBuilder};

use super::csv_cell::{decode_tags, decode_text, encode_tags, encode_text};
use super::{Field, FieldIndexes, FileError, MAX_ROW_BYTES, NOT_UTF8_MESSAGE, ParsedRow};
use crate::parse_video_id;

/// Without the byte order mark, Excel reads the file in a legacy encoding.
pub(super) const PREAMBLE: &str = "\u{feff}video_id,title,tags,synopsis\r\n";
const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many lines may precede the header: a title, notes and empty rows.
const MAX_HEADER_LINE: u64 = 30;
/// A last row that is appended to the input. The parser ends an open quotation silently at the
/// end of the input; finding this text inside a cell reveals that.
const END_MARKER: &[u8] = b"\n\xffend";

struct Header {
    delimiter: u8,
    names: Vec<String>,
    indexes: FieldIndexes,
    /// The line of the first row after the header.
    next_line: u64,
    /// Whether lines end in CR or CRLF.
    has_carriage_return: bool,
}

/// Fails once a row is too long, because the parser would buffer any length.
struct RowLimiter<'a, R> {
    input: R,
    row_bytes: &'a Cell<usize>,
}

impl<R: Read> Read for RowLimiter<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.row_bytes.get() > MAX_ROW_BYTES {
            return Err(io::Error::other(format!(
                "the row exceeds {MAX_ROW_BYTES} bytes; is a quotation mark not closed?"
            )));
        }
        let byte_count = self.input.read(buffer)?;
        self.row_bytes.set(self.row_bytes.get() + byte_count);
        Ok(byte_count)
    }
}

pub(super) fn write_rows<'a>(
    edits: impl Iterator<Item = &'a VerifiedEdit>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    // Quoting every cell keeps a spreadsheet that also splits at `;` from finding a formula.
    let mut writer = WriterBuilder::new()
        .quote_style(QuoteStyle::Always)
        .terminator(Terminator::CRLF)
        .from_writer(output);
    for edit in edits {
        writer.write_record([
            edit.video().to_string(),
            encode_text(&edit.body.title),
            encode_tags(&edit.body.tags),
            encode_text(&edit.body.synopsis),
        ])?;
    }
    writer.flush()
}

pub(super) fn read_rows(
    mut input: impl BufRead,
    mut visit: impl FnMut(u64, ParsedRow) -> bool,
) -> Result<(), FileError> {
    let (header, remainder) = find_header(&mut input)?;
    let row_bytes = Cell::new(0);
    let mut reader = create_parser(header.delimiter).from_reader(RowLimiter {
        input: remainder.as_slice().chain(input).chain(END_MARKER),
        row_bytes: &row_bytes,
    });
    let mut record = ByteRecord::new();
    loop {
        let create_error = |reader_line: u64, message: String| FileError::Malformed {
            line: header.next_line + reader_line - 1,
            message,
        };
        let first_line = reader.position().line();
        row_bytes.set(0);
        (reader.read_byte_record(&mut record))
            .map_err(|error| create_error(first_line, error.to_string()))?;
        let bytes = record.as_slice();
        if bytes == &END_MARKER[1..] || reader.is_done() && bytes.is_empty() {
            return Ok(());
        }
        // The parser's own position of a record precedes skipped empty lines, so count backwards
        // from its end. After a row that ends in CRLF, the line feed is still unread.
        let inner_line_count = bytes.iter().filter(|byte| **byte == b'\n').count() as u64;
        let is_unclosed = bytes.ends_with(END_MARKER);
        let is_terminator_counted = !is_unclosed && !header.has_carriage_return;
        let reader_line = (reader.position().line())
            .saturating_sub(inner_line_count + u64::from(is_terminator_counted))
            .max(first_line);
        if is_unclosed {
            return Err(create_error(
                reader_line,
                "a quotation mark is not closed".to_owned(),
            ));
        }
        if let Some(row) = header.parse_record(&record)
            && !visit(header.next_line + reader_line - 1, row)
        {
            return Ok(());
        }
    }
}

fn create_parser(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true);
    builder
}

/// Reads up to the header row, which also determines the delimiter. Returns the bytes that were
/// read past it, which a file without line feeds has.
fn find_header(input: &mut impl BufRead) -> Result<(Header, Vec<u8>), FileError> {
    let mut bytes = Vec::new();
    for line in 1..=MAX_HEADER_LINE {
        if bytes.is_empty() {
            (input.by_ref().take(MAX_ROW_BYTES as u64)).read_until(b'\n', &mut bytes)?;
        }
        let text_length = bytes.iter().position(|byte| b"\r\n".contains(byte));
        let text_length = text_length.unwrap_or(bytes.len());
        let terminator_length = if bytes[text_length..].starts_with(b"\r\n") {
            2
        } else {
            1
        };
        let remainder = bytes.split_off((text_length + terminator_length).min(bytes.len()));
        for delimiter in DELIMITERS {
            let names = split_header(&bytes, delimiter);
            let name_slices: Vec<&str> = names.iter().map(String::as_str).collect();
            let field_count = name_slices
                .iter()
                .filter_map(|name| Field::parse_name(name))
                .count();
            if field_count >= 2 {
                let header = Header {
                    delimiter,
                    indexes: FieldIndexes::from_names(&name_slices)
                        .map_err(|message| FileError::Malformed { line, message })?,
                    names,
                    next_line: line + 1,
                    has_carriage_return: bytes.contains(&b'\r'),
                };
                return Ok((header, remainder));
            }
            // A row of data above the header would be lost silently.
            if names.len() > 1 && names.iter().any(|name| parse_video_id(name).is_ok()) {
                return Err(report_missing_header());
            }
        }
        bytes = remainder;
    }
    Err(report_missing_header())
}

fn report_missing_header() -> FileError {
    FileError::Malformed {
        line: 1,
        message:
            "there is no header row; expected the columns video_id, title, tags and synopsis, \
                  as UTF-8 text separated by commas, semicolons or tabs"
                .to_owned(),
    }
}

fn split_header(line: &[u8], delimiter: u8) -> Vec<String> {
    let record = create_parser(delimiter)
        .from_reader(line)
        .into_byte_records()
        .next();
    let record = record.and_then(Result::ok).unwrap_or_default();
    (record
        .iter()
        .map(|cell| String::from_utf8_lossy(cell).into_owned()))
    .collect()
}

impl Header {
    /// Returns `None` for an empty row or a repeated header.
    fn parse_record(&self, record: &ByteRecord) -> Option<ParsedRow> {
        let Ok(cells) = record
            .iter()
            .map(str::from_utf8)
            .collect::<Result<Vec<_>, _>>()
        else {
            return Some(Err(NOT_UTF8_MESSAGE.to_owned()));
        };
        let video_cell = cells
            .get(self.indexes.video_id)
            .copied()
            .unwrap_or_default();
        let is_header =
            video_cell.len() < 32 && Field::parse_name(video_cell) == Some(Field::VideoId);
        let is_empty = cells.iter().all(|cell| cell.trim().is_empty());
        (!is_header && !is_empty).then(|| self.parse_cells(video_cell, &cells))
    }

    fn parse_cells(&self, video_cell: &str, cells: &[&str]) -> ParsedRow {
        let video = parse_video_id(video_cell.trim().trim_matches(['\'', '"', '=']));
        let video = video.map_err(|error| error.to_string())?;
        let named_count = (self.names.iter().rposition(|name| !name.trim().is_empty()))
            .map_or(0, |index| index + 1);
        if cells
            .iter()
            .skip(named_count)
            .any(|cell| !cell.trim().is_empty())
        {
            return Err(format!(
                "the row has more cells than the header's {named_count}; a cell that contains \
                 {:?} must start and end with a quotation mark",
                char::from(self.delimiter)
            ));
        }
        let get_cell = |index: Option<usize>| cells.get(index?).copied();
        Ok(ImportRow {
            video,
            title: decode_text(get_cell(Some(self.indexes.title)).ok_or("title is absent")?),
            tags: get_cell(self.indexes.tags).map(decode_tags),
            synopsis: get_cell(self.indexes.synopsis).map(decode_text),
        })
    }
}
