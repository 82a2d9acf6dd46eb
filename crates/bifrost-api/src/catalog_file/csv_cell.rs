//! Text in a CSV cell. Every text survives a round trip, and none is a spreadsheet formula.
//!
//! A text that starts like a formula gets a leading apostrophe. Import trims cells and converts
//! line endings, so a text that this would change is enclosed in apostrophes.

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
        None => (marked_text.filter(|text| is_formula(text)).unwrap_or(cell))
            .replace("\r\n", "\n")
            .replace('\r', "\n"),
    }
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
