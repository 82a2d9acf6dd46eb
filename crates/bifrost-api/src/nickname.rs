//! Which nicknames may be displayed. It uses the tables of Unicode Technical Standard 39.

use unicode_normalization::UnicodeNormalization;
use unicode_security::{GeneralSecurityProfile, skeleton};

/// Words that only a moderator's nickname may contain.
const RESERVED_WORDS: [&str; 6] = [
    "moderator",
    "mod",
    "owner",
    "admin",
    "administrator",
    "bifrost",
];

/// Why a nickname is refused, or withheld if another peer signed it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum NicknameError {
    #[error("the nickname contains {0:?}; use letters, digits, spaces and - _ . '")]
    InvalidCharacter(char),
    #[error("the nickname resembles {0:?}, which is reserved for a moderator")]
    Impersonation(String),
}

/// Returns `text` in NFKC, with single spaces between its words.
pub(crate) fn normalize_nickname(text: &str) -> String {
    Vec::from_iter(String::from_iter(text.nfkc()).split_whitespace()).join(" ")
}

/// Refuses symbols, brackets, and invisible and control characters, which could imitate the role
/// that is displayed beside a nickname.
pub(crate) fn check_characters(text: &str) -> Result<(), NicknameError> {
    let is_invalid = |character: &char| *character != ' ' && !character.identifier_allowed();
    text.chars().find(is_invalid).map_or(Ok(()), |character| {
        Err(NicknameError::InvalidCharacter(character))
    })
}

/// Checks the nickname of a key that is not a moderator.
pub(crate) fn check_resemblance(
    text: &str,
    moderator_nicknames: &[String],
) -> Result<(), NicknameError> {
    let folded_text = fold_confusables(text);
    let folded_words = Vec::from_iter(text.split([' ', '-', '_', '.', ':']).map(fold_confusables));
    let copied_nickname = (moderator_nicknames.iter().map(String::as_str))
        .find(|nickname| fold_confusables(nickname) == folded_text);
    let reserved_word = RESERVED_WORDS.into_iter().find(|word| {
        let folded_word = fold_confusables(word);
        folded_word == folded_text || folded_words.contains(&folded_word)
    });
    (copied_nickname
        .or(reserved_word)
        .filter(|_| !text.is_empty()))
    .map_or(Ok(()), |original| {
        Err(NicknameError::Impersonation(original.to_owned()))
    })
}

/// Maps texts that look alike to one string, without case, diacritics, spaces or punctuation.
fn fold_confusables(text: &str) -> String {
    let lower_text = String::from_iter(skeleton(text)).to_lowercase();
    (skeleton(&lower_text).filter(|character| character.is_alphanumeric()))
        // The skeleton of "I" is "l".
        .map(|character| if character == 'i' { 'l' } else { character })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_and_look_alikes_of_a_moderator_are_refused() {
        let moderators = ["Bianca".to_owned(), "Tom".to_owned()];
        for text in [
            "Bianca",
            "BIANCA",
            "B1anca",
            "Biánca",
            "\u{412}i\u{430}nc\u{430}",
            "B i a n c a.",
            "Torn",
            "T0m",
            "Eve - Moderator",
            "m o d",
            "0wner",
        ] {
            assert!(check_resemblance(text, &moderators).is_err(), "{text}");
        }
        for text in [
            "",
            "Tomas",
            "Bianca Rossi",
            "Modest",
            "O'Neil_2",
            "Ольга",
            "山田 太郎",
            "अर्जुन",
            "ليلى",
        ] {
            assert_eq!(
                check_characters(text).and(check_resemblance(text, &moderators)),
                Ok(())
            );
        }
    }

    #[test]
    fn markers_and_invisible_characters_are_refused() {
        for text in [
            "a) (b",
            "a, b",
            "~a",
            "a ✓",
            "a\u{202e}",
            "a\u{3164}",
            "a\u{200b}",
            "a\n",
            "Ｂ",
        ] {
            assert!(check_characters(text).is_err(), "{text:?}");
        }
        assert_eq!(normalize_nickname(" Ｂo\u{a0} e\u{301}\n"), "Bo é");
    }
}
