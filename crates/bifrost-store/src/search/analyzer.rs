//! Splits text in any script into search terms.
//!
//! Case, width and optional diacritics are ignored. Scripts that are written without spaces are
//! indexed as single characters and as overlapping pairs, which needs no dictionary.

use bifrost_record::Body;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Longer words are compared by this many leading bytes.
const MAX_TERM_BYTES: usize = 64;

/// The number of tiers; see [`Analysis::get_tier`].
pub(super) const TIER_COUNT: usize = 3;

/// The terms of a description, each followed by a space.
pub(super) struct Analysis {
    terms: String,
    /// The length of `terms` after the title, after the tags, and after the synopsis.
    tier_ends: [usize; TIER_COUNT],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Document,
    Query,
}

impl Analysis {
    pub fn from_body(body: &Body) -> Self {
        Self::from_first_tiers(body, TIER_COUNT)
    }

    /// Analyzes the first `tier_count` tiers, and leaves the others empty.
    pub fn from_first_tiers(body: &Body, tier_count: usize) -> Self {
        let mut terms = String::new();
        let tiers = [
            std::slice::from_ref(&body.title),
            &body.tags,
            std::slice::from_ref(&body.synopsis),
        ];
        let mut tier_ends = [0; TIER_COUNT];
        for (texts, tier_end) in tiers.iter().zip(&mut tier_ends).take(tier_count) {
            for text in texts.iter().filter(|_| !body.deleted) {
                append_terms(text, Purpose::Document, &mut terms);
            }
            *tier_end = terms.len();
        }
        Self { terms, tier_ends }
    }

    /// Returns the terms of the title (0), of the title and the tags (1), or of all text (2).
    pub fn get_tier(&self, tier: usize) -> &str {
        &self.terms[..self.tier_ends[tier]]
    }

    pub fn contains_all(&self, terms: &[String]) -> bool {
        (terms.iter()).all(|term| self.terms.split(' ').any(|own_term| own_term == term))
    }
}

/// Returns the distinct terms that a description must contain in order to match `query`.
pub(super) fn analyze_query(query: &str) -> Vec<String> {
    let mut text = String::new();
    append_terms(query, Purpose::Query, &mut text);
    let mut terms = Vec::from_iter(text.split_terminator(' ').map(str::to_owned));
    terms.sort_unstable();
    terms.dedup();
    terms
}

fn append_terms(text: &str, purpose: Purpose, terms: &mut String) {
    let is_ascii_separator =
        |character: char| character.is_ascii() && !character.is_ascii_alphanumeric();
    for chunk in text
        .split(is_ascii_separator)
        .filter(|chunk| !chunk.is_empty())
    {
        if chunk.is_ascii() {
            let start = terms.len();
            append_term(chunk, terms);
            terms[start..].make_ascii_lowercase();
            continue;
        }
        let characters = fold_text(chunk);
        let is_letter =
            |character: &char| character.is_alphanumeric() || is_combining_mark(*character);
        let words = characters.split(|character| !is_letter(character));
        for run in words
            .flat_map(|word| word.chunk_by(|left, right| is_unspaced(*left) == is_unspaced(*right)))
        {
            let window_lengths: &[usize] = match (is_unspaced(run[0]), purpose) {
                (false, _) => &[run.len()],
                (true, Purpose::Document) => &[1, 2],
                (true, Purpose::Query) => &[run.len().min(2)],
            };
            for window in window_lengths
                .iter()
                .flat_map(|length| run.windows(*length))
            {
                append_term(&String::from_iter(window), terms);
            }
        }
    }
}

fn append_term(term: &str, terms: &mut String) {
    terms.push_str(&term[..term.floor_char_boundary(MAX_TERM_BYTES)]);
    terms.push(' ');
}

/// The round trip through upper case folds ß to ss, final sigma to sigma, and dotless i to i.
fn fold_text(text: &str) -> Vec<char> {
    let characters = text
        .nfkd()
        .filter(|character| !is_optional_mark(*character));
    let folded = characters
        .flat_map(char::to_uppercase)
        .flat_map(char::to_lowercase);
    folded.nfc().collect()
}

/// Returns whether writers often leave `character` out. The marks of Indic scripts and of kana
/// distinguish words, and are kept.
fn is_optional_mark(character: char) -> bool {
    matches!(
        character,
        '\u{ad}' // Soft hyphen
            | '\u{300}'..='\u{36f}' // Latin, Greek and Cyrillic diacritics
            | '\u{591}'..='\u{5bd}' | '\u{5bf}' | '\u{5c1}' | '\u{5c2}' | '\u{5c7}' // Hebrew points
            | '\u{640}' | '\u{64b}'..='\u{65f}' | '\u{670}' // Arabic elongation and vowels
            | '\u{200d}' | '\u{fe00}'..='\u{fe0f}' // Joiner and variation selectors
    )
}

/// Returns whether the script of `character` does not separate all words by spaces.
fn is_unspaced(character: char) -> bool {
    matches!(
        character,
        '\u{e00}'..='\u{fff}' // Thai, Lao and Tibetan
            | '\u{1000}'..='\u{109f}' // Myanmar
            | '\u{1780}'..='\u{17ff}' // Khmer
            | '\u{3005}'..='\u{312f}' // Kana and Bopomofo
            | '\u{3400}'..='\u{9fff}' | '\u{20000}'..='\u{3ffff}' // Han
            | '\u{ac00}'..='\u{d7af}' // Hangul, which attaches particles to words
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_match(title: &str, query: &str) -> bool {
        let body = Body {
            title: title.into(),
            ..Body::default()
        };
        let terms = analyze_query(query);
        !terms.is_empty() && Analysis::from_body(&body).contains_all(&terms)
    }

    #[test]
    fn queries_match_across_scripts_and_spellings() {
        let cases = [
            ("The Miller's Daughter (1931)", "1931 MILLER"),
            ("Café Müller", "cafe muller"),
            ("Die Straße", "STRASSE"),
            ("İstanbul Kanatlarımın Altında", "istanbul ALTINDA"),
            ("Ёжик в тумане", "ежик ТУМАНЕ"),
            ("Ο θίασος", "ΘΙΑΣΟΣ"),
            ("東京の夜と朝", "東京"),
            ("東京の夜と朝", "夜"),
            ("ＤＶＤ版ｶﾞﾗｽの城", "dvd ガラス"),
            ("서울에서 온 편지", "서울"),
            ("เรื่องของแม่น้ำ", "แม่น้ำ"),
            ("كِتَابُ البحر", "كتاب"),
            ("שָׁלוֹם", "שלום"),
            ("नदी की कहानी", "कहानी"),
            ("rock—paper…scissors", "paper"),
        ];
        for (title, query) in cases {
            assert!(is_match(title, query), "{query:?} does not find {title:?}");
        }
    }

    #[test]
    fn different_words_do_not_match() {
        let cases = [
            ("Miller", "mill"),
            ("Miller", "miller daughter"),
            ("京都の東", "東京"),
            ("ガラス", "カラス"),
            ("काम", "कम"),
            ("Miller", "?!"),
        ];
        for (title, query) in cases {
            assert!(!is_match(title, query), "{query:?} finds {title:?}");
        }
    }
}
