//! Text in a CSV cell. Every text survives a round trip, and none is a spreadsheet formula.
//!
//! A text that starts like a formula gets a leading apostrophe. Import trims cells and converts
//! line endings, so a text that this would change is enclosed in apostrophes.

use super::{TAG_SEPARATORS, split_tags};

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

/// Joins the tags with commas, or writes a JSON array if that would be ambiguous.
pub(super) fn encode_tags(tags: &[String]) -> String {
    let is_plain = |tag: &String| {
        !tag.is_empty()
            && tag == tag.trim()
            && !tag.contains(TAG_SEPARATORS)
            && !tag.starts_with('[')
    };
    encode_text(&match tags.iter().all(is_plain) {
        true => tags.join(", "),
        false => serde_json::json!(tags).to_string(),
    })
}

pub(super) fn decode_tags(cell: &str) -> Vec<String> {
    let text = decode_text(cell);
    serde_json::from_str(&text).unwrap_or_else(|_| split_tags(&text))
}

fn is_formula(text: &str) -> bool {
    (text.trim_start_matches('\'')).starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

fn has_significant_space(text: &str) -> bool {
    let text = text.trim_matches('\'');
    text != text.trim() || text.contains('\r')
}
