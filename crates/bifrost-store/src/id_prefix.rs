//! The first hex digits of an id.

use std::str::FromStr;

/// From 4 to 64 hex digits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdPrefix {
    digits: Vec<u8>,
}

/// The text is not an [`IdPrefix`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected an id, or at least its first 4 hex digits")]
pub struct InvalidIdPrefix;

impl FromStr for IdPrefix {
    type Err = InvalidIdPrefix;

    /// Ignores letter case and surrounding white space.
    fn from_str(text: &str) -> Result<Self, InvalidIdPrefix> {
        let digits = text
            .trim()
            .chars()
            .map(|digit| digit.to_digit(16).map(|value| value as u8));
        (digits.collect::<Option<Vec<u8>>>())
            .filter(|digits| (4..=64).contains(&digits.len()))
            .map(|digits| Self { digits })
            .ok_or(InvalidIdPrefix)
    }
}

impl IdPrefix {
    /// Returns whether `id` starts with this prefix.
    pub fn matches(&self, id: &[u8]) -> bool {
        let mut id_digits = id.iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
        self.digits
            .iter()
            .all(|digit| id_digits.next() == Some(*digit))
    }

    /// Returns the prefix, truncated or padded with `fill_digit` to `LENGTH` bytes.
    pub(crate) fn get_bound<const LENGTH: usize>(&self, fill_digit: u8) -> [u8; LENGTH] {
        let get_digit = |index: usize| self.digits.get(index).copied().unwrap_or(fill_digit);
        std::array::from_fn(|index| get_digit(2 * index) << 4 | get_digit(2 * index + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odd_digit_count_matches_half_a_byte() {
        let prefix: IdPrefix = " AB12c\n".parse().unwrap();
        assert!(prefix.matches(&[0xab, 0x12, 0xc7]));
        assert!(!prefix.matches(&[0xab, 0x12, 0xd0]) && !prefix.matches(&[0xab, 0x12]));
        assert_eq!(prefix.get_bound(0xf), [0xab, 0x12, 0xcf, 0xff]);
        for text in ["abc", "abcg", "ab cd", &"a".repeat(65)] {
            assert_eq!(text.parse::<IdPrefix>(), Err(InvalidIdPrefix));
        }
    }
}
