//! A list of tags as one text: typed with separators, or printed by a program.

const SEPARATORS: [char; 4] = [',', ';', '|', '\n'];
const QUOTATION_MARKS: [char; 2] = ['"', '\''];
const BRACKETS: [(char, char); 3] = [('[', ']'), ('{', '}'), ('(', ')')];

/// Joins the tags with commas, or writes a JSON array if that would be ambiguous.
pub(super) fn format_tags(tags: &[String]) -> String {
    let text = tags.join(", ");
    match parse_tags(&text).is_ok_and(|parsed_tags| parsed_tags == tags) {
        true => text,
        false => serde_json::json!(tags).to_string(),
    }
}

/// Parses a list of JSON, Python or PostgreSQL, or else splits at the first kind of separator.
pub(super) fn parse_tags(text: &str) -> Result<Vec<String>, String> {
    let text = text.trim();
    let strip_brackets = |(open, close): (char, char)| text.strip_prefix(open)?.strip_suffix(close);
    let items = BRACKETS.into_iter().find_map(strip_brackets).map(str::trim);
    let list = items.unwrap_or(text);
    if list.starts_with(QUOTATION_MARKS)
        && let Ok(tags) = json5::from_str(&format!("[{list}]"))
    {
        return Ok(tags);
    }
    match items {
        Some(items) if items.starts_with(['\'', '{', '[']) || has_quoted_item(items) => {
            Err(format!(
                "tags is not a list of strings: {text:.60}; expected text such as a, b or [\"a\", \"b\"]"
            ))
        }
        // `(1999)` and `[HD], [x264]` are tags with brackets of their own.
        Some(items) if !text.starts_with('(') && !items.contains([']', '}']) => {
            Ok(split_tags(items))
        }
        _ => Ok(split_tags(text)),
    }
}

/// Returns whether `items` has a quotation mark, or a Python string such as `'a'` or `u'a'`.
fn has_quoted_item(items: &str) -> bool {
    let mut parts = items.split(',').map(str::trim);
    let is_opening = |part: &str| {
        ["'", "u'", "b'"]
            .iter()
            .any(|start| part.starts_with(start))
    };
    items.contains('"') || parts.clone().any(is_opening) && parts.any(|part| part.ends_with('\''))
}

fn split_tags(text: &str) -> Vec<String> {
    let separator = SEPARATORS
        .into_iter()
        .find(|separator| text.contains(*separator));
    (text.split(separator.unwrap_or(',')).map(str::trim))
        .filter(|tag| !tag.is_empty())
        .map(str::to_owned)
        .collect()
}
