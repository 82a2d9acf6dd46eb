//! Rules for the text that this peer's user enters. Records of other peers need not obey them.

use std::collections::BTreeSet;

use bifrost_record::fold_tag;

pub const BLANK_TITLE_MESSAGE: &str = "title is empty; every description needs one";

/// Returns whether `text` has only white space and invisible characters.
pub fn is_blank(text: &str) -> bool {
    text.chars().all(|character| {
        character.is_whitespace()
            || character.is_control()
            || matches!(
                character,
                '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}'
            )
    })
}

/// Removes blank tags, and those that differ from an earlier one only in letter case or outer spaces.
pub fn deduplicate_tags(tags: &mut Vec<String>) {
    let mut seen_tags = BTreeSet::new();
    tags.retain(|tag| !is_blank(tag) && seen_tags.insert(fold_tag(tag)));
}
