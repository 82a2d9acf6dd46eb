//! Text in a CSV cell. Every text survives a round trip, and none is a spreadsheet formula.
//!
//! A text that starts like a formula gets a leading apostrophe. Import trims cells and converts
//! line endings, so a text that this would change is enclosed in apostrophes. Any other cell that
//! starts and ends with an apostrophe gets a trailing space.

pub(super) fn encode_text(text: &str) -> String {
    if has_significant_space(text) {
        return format!("'{text}'");
    }
    let prefix = if is_formula(text) { "'" } else { "" };
    let cell = format!("{prefix}{text}");
    match strip_enclosure(&cell) {
        Some(_) => cell + " ",
        None => cell,
    }
}

pub(super) fn decode_text(cell: &str) -> String {
    let cell = cell.trim();
    match strip_enclosure(cell).filter(|text| has_significant_space(text)) {
        Some(text) => text.to_owned(),
        None => convert_line_endings(strip_formula_guard(cell)),
    }
}

/// Decodes the cell `name` of a row with an `edit_id`, which may have been edited or saved again
/// since its export. Only the exported text shows which apostrophes and carriage returns are text.
/// Fails if that remains ambiguous.
pub(super) fn decode_exported_cell(
    name: &str,
    cell: &str,
    read_exported_text: impl FnOnce() -> Option<String>,
) -> Result<String, String> {
    if count_quotes(cell) == 0 {
        return Ok(decode_text(cell));
    }
    let Some(exported_text) = read_exported_text() else {
        return match strip_enclosure(cell).is_some_and(|text| !has_significant_space(text)) {
            true => Err(format!(
                "{name} starts and ends with an apostrophe, and this peer lacks the version in edit_id; \
                 remove both if the export added them, or else add a space after the last one"
            )),
            false => Ok(decode_text(cell)),
        };
    };
    let exported_cell = encode_text(&exported_text);
    let converted_cell = convert_line_endings(cell.trim());
    let text = if converted_cell == convert_line_endings(exported_cell.trim()) {
        return Ok(exported_text);
    } else if has_significant_space(&exported_text) {
        let cell = match exported_text.contains('\r') {
            true => cell.trim(),
            false => &converted_cell,
        };
        decode_enclosed_cell(cell, &exported_text).map(str::to_owned)
    } else if is_formula(&exported_text) {
        let text = decode_text(&converted_cell);
        let guard = String::from_iter(exported_cell.chars().take(2));
        let has_guard = count_leading_quotes(&text) > count_leading_quotes(&exported_text)
            || has_added_marker(&text, &exported_text, &guard);
        (!has_guard).then_some(text)
    } else if exported_text.starts_with('\'') || exported_text.ends_with('\'') {
        Some(decode_text(&converted_cell))
    } else {
        Some(decode_text(cell))
    };
    text.ok_or_else(|| {
        format!(
            "the export guarded {name} with apostrophes, and it is ambiguous which ones are text now; \
             remove those that the export added, or make this change with `bifrost edit`"
        )
    })
}

/// Returns the text of `cell` if it has clearly kept or lost both apostrophes that enclosed `exported_text`.
fn decode_enclosed_cell<'a>(cell: &'a str, exported_text: &str) -> Option<&'a str> {
    let (trimmed_text, quote_count) = (exported_text.trim(), count_quotes(exported_text));
    let Some(text) = strip_enclosure(cell) else {
        let text = strip_formula_guard(cell);
        let last_index = exported_text.trim_end().char_indices().next_back();
        let ending = &exported_text[last_index.map_or(0, |(index, _)| index)..];
        let has_outer_quote = text.starts_with('\'') || text.ends_with('\'');
        let has_guard = count_leading_quotes(text) > count_leading_quotes(trimmed_text)
            || count_trailing_quotes(text) > count_trailing_quotes(trimmed_text)
            || has_outer_quote && count_quotes(text) != quote_count
            || has_added_marker(text, exported_text, &format!("{ending}'"));
        return (!has_guard).then_some(text);
    };
    let has_quotes_of = |original: &str| {
        count_leading_quotes(text) >= count_leading_quotes(original)
            && count_trailing_quotes(text) >= count_trailing_quotes(original)
    };
    let is_enclosed = match has_significant_space(&convert_line_endings(text)) {
        true => has_quotes_of(exported_text),
        // Otherwise both can be text, as in `'Up' meets 'Heat'`.
        false => has_quotes_of(trimmed_text) && [0, quote_count].contains(&count_quotes(text)),
    };
    match is_enclosed {
        true => Some(text),
        false => (cell == trimmed_text && count_quotes(text) > 0).then_some(cell),
    }
}

/// Returns whether `text` has more quotes than `exported_text`, and more occurrences of `marker`.
fn has_added_marker(text: &str, exported_text: &str, marker: &str) -> bool {
    let marker = convert_line_endings(marker);
    let count_markers = |text| convert_line_endings(text).matches(&marker).count();
    count_quotes(text) > count_quotes(exported_text)
        && count_markers(text) > count_markers(exported_text)
}

/// Counts the apostrophes of `text` that are not inside a word.
fn count_quotes(text: &str) -> usize {
    let is_quote = |(index, _): &(usize, &str)| {
        !text[..*index].ends_with(char::is_alphanumeric)
            || !text[index + 1..].starts_with(char::is_alphanumeric)
    };
    text.match_indices('\'').filter(is_quote).count()
}

fn count_leading_quotes(text: &str) -> usize {
    text.len() - text.trim_start_matches('\'').len()
}

fn count_trailing_quotes(text: &str) -> usize {
    text.len() - text.trim_end_matches('\'').len()
}

fn strip_enclosure(cell: &str) -> Option<&str> {
    cell.strip_prefix('\'')?.strip_suffix('\'')
}

fn strip_formula_guard(cell: &str) -> &str {
    (cell.strip_prefix('\'').filter(|text| is_formula(text))).unwrap_or(cell)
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
