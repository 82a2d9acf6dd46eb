//! Text in a CSV cell. Every text survives a round trip, and none is a spreadsheet formula.
//!
//! A text that starts like a formula gets a leading apostrophe. Import trims cells and converts
//! line endings, so a text that this would change is enclosed in apostrophes.

use bifrost_protocol::custody::ImportRow;
use bifrost_record::{EditId, VerifiedEdit};

pub(super) fn encode_text(text: &str) -> String {
    if has_significant_space(text) {
        format!("'{text}'")
    } else if is_formula(text) {
        format!("'{text}")
    } else {
        text.to_owned()
    }
}

pub(super) fn decode_text(cell: &str) -> String {
    let cell = cell.trim();
    let marked_text = cell.strip_prefix('\'');
    let enclosed_text = marked_text.and_then(|text| text.strip_suffix('\''));
    match enclosed_text.filter(|text| has_significant_space(text)) {
        Some(text) => text.to_owned(),
        None => convert_line_endings(marked_text.filter(|text| is_formula(text)).unwrap_or(cell)),
    }
}

/// Corrects the texts of `row` that an export has enclosed, and that were edited or saved again since.
/// Only the exported version shows which apostrophes and carriage returns are text.
pub(crate) fn decode_edited_cells(
    mut row: ImportRow,
    read_edit: impl FnOnce(&EditId) -> Option<VerifiedEdit>,
) -> Result<ImportRow, String> {
    let is_ambiguous =
        |text: &String| text.starts_with('\'') || is_formula(text) || text.contains('\r');
    if let Some(id) = row.base
        && row.synopsis.iter().chain([&row.title]).any(is_ambiguous)
        && let Some(base) = read_edit(&id)
    {
        row.title = decode_edited_text("title", row.title, &base.body.title)?;
        row.synopsis = (row.synopsis)
            .map(|text| decode_edited_text("synopsis", text, &base.body.synopsis))
            .transpose()?;
    }
    Ok(row)
}

/// `text` is a result of [`decode_text`], whose cell was exported from `exported_text`.
fn decode_edited_text(name: &str, mut text: String, exported_text: &str) -> Result<String, String> {
    if !has_significant_space(exported_text) {
        return Ok(text);
    }
    let count_first = |text: &str| text.len() - text.trim_start_matches('\'').len();
    let count_last = |text: &str| text.len() - text.trim_end_matches('\'').len();
    let is_opened = count_first(&text) > count_first(exported_text);
    // `decode_text` takes the opening apostrophe of a formula for its mark.
    if !has_significant_space(&text) && (is_opened || is_formula(&text)) {
        let marked_text = &text[usize::from(is_opened)..];
        let closing_mark = format!("{}'", &exported_text[exported_text.trim_end().len()..]);
        let has_inner_mark = marked_text.matches(&closing_mark).count()
            > exported_text.matches(&closing_mark).count();
        if count_last(marked_text) > usize::from(!is_opened) * count_last(exported_text.trim_end())
        {
            text = marked_text[..marked_text.len() - 1].to_owned();
        } else if has_inner_mark || is_opened {
            return Err(format!(
                "the export has enclosed {name} in apostrophes; keep the text between them, or remove both"
            ));
        }
    }
    let converted_text = convert_line_endings(&text);
    Ok(if converted_text == convert_line_endings(exported_text) {
        exported_text.to_owned()
    } else if exported_text.contains('\r') {
        text
    } else {
        converted_text
    })
}

fn convert_line_endings(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

fn is_formula(text: &str) -> bool {
    // A spreadsheet may drop invisible characters before it parses the cell.
    let is_skipped = |character: char| {
        character.is_control()
            || character.is_whitespace()
            || matches!(character, '\'' | '\u{feff}')
    };
    (text.trim_start_matches(is_skipped)).starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

fn has_significant_space(text: &str) -> bool {
    let text = text.trim_matches('\'');
    text != text.trim() || text.contains('\r')
}
