//! Finds quotation marks that the writer of a file meant as text. The parser never fails on them:
//! it drops them, or merges the rows between two of them.

use crate::parse_video_id;

pub(super) const ADVICE: &str = "if the file's quotation marks are plain text, pass --literal-quotes \
                                 (literal_quotes=true in the API)";

/// Checks that `raw_row`, which the parser split into `cells`, uses quotation marks unambiguously.
/// Returns the indexes of the quoted cells, in ascending order.
pub(super) fn check_quoting(
    raw_row: &[u8],
    cells: &[&str],
    delimiter: u8,
) -> Result<Vec<usize>, String> {
    let mut quoted_indexes = Vec::new();
    if !raw_row.contains(&b'"') {
        return Ok(quoted_indexes);
    }
    let blank_line_bytes = raw_row
        .iter()
        .take_while(|byte| b"\r\n".contains(byte))
        .count();
    let (mut remainder, mut has_unquoted_cell) = (&raw_row[blank_line_bytes..], false);
    for (number, cell) in (1..).zip(cells) {
        let mut raw_length = cell.len();
        if remainder.starts_with(b"\"") {
            quoted_indexes.push(number - 1);
            raw_length += 2 + cell.matches('"').count();
            let raw_cell = &remainder[..raw_length.min(remainder.len())];
            let inner_bytes = raw_cell[1..].trim_ascii_end().strip_suffix(b"\"");
            let expected_text = cell.trim_ascii_end().replace('"', "\"\"");
            if inner_bytes.map(<[u8]>::trim_ascii_end) != Some(expected_text.as_bytes()) {
                return Err(format!(
                    "cell {number} continues after its closing quotation mark; {ADVICE}"
                ));
            }
        } else if cell.trim().starts_with('"')
            && !cell.trim()[1..]
                .trim_end_matches('"')
                .replace("\"\"", "")
                .contains('"')
        {
            return Err(format!(
                "cell {number} has a space before its opening quotation mark; remove it, or {ADVICE}"
            ));
        } else {
            has_unquoted_cell = true;
        }
        remainder = remainder.get(raw_length + 1..).unwrap_or_default();
    }
    // A writer that quotes every cell, as an export does, never means a quotation mark as text.
    let contains_row = |cell: &&str| {
        let lines = cell
            .split(['\n', '\r'])
            .filter(|line| line.contains(char::from(delimiter)));
        let mut inner_cells = lines.flat_map(|line| line.split(char::from(delimiter)));
        cell.contains(['\n', '\r']) && inner_cells.any(|text| parse_video_id(text).is_ok())
    };
    match cells
        .iter()
        .position(|cell| has_unquoted_cell && contains_row(cell))
    {
        Some(index) => Err(format!(
            "the quotation in cell {} encloses the following rows, which are not imported either; {ADVICE}",
            index + 1
        )),
        None => Ok(quoted_indexes),
    }
}
