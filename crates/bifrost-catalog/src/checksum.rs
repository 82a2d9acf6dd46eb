//! A collision-resistant digest of a set of winners, updated in constant time.
//!
//! A [`Fingerprint`](crate::store::Fingerprint) is a 128-bit sum, so an author can choose a few
//! hundred edits that cancel out. This is LtHash (Lewi et al., 2019), for which that is a lattice
//! problem: each id is expanded to 1,024 words of 16 bits, and the words are summed separately.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use serde::{Deserialize, Serialize};

const WORD_COUNT: usize = 1024;
/// Separates the expansion from all other uses of BLAKE3.
const EXPANSION_KEY: &[u8; 32] = b"bifrost catalog checksum, v2    ";

/// The checksum of a set of [`WinnerSummary::short_id`](crate::store::WinnerSummary) values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u16>", into = "Vec<u16>")]
pub struct CatalogChecksum(Box<[u16; WORD_COUNT]>);

impl CatalogChecksum {
    /// Changes with the expansion. A stored checksum of another version has to be computed again.
    pub const VERSION: u32 = 2;

    /// Accounts for a video's winner changing from `previous_short_id` to `short_id`.
    pub fn replace_winner(&mut self, previous_short_id: Option<u128>, short_id: Option<u128>) {
        if let Some(previous_short_id) = previous_short_id {
            self.combine_words(previous_short_id, u16::wrapping_sub);
        }
        if let Some(short_id) = short_id {
            self.combine_words(short_id, u16::wrapping_add);
        }
    }

    /// Returns a hash that is equal for two checksums exactly when their sets are.
    pub fn compute_digest(&self) -> [u8; 32] {
        blake3::hash(self.0.map(u16::to_le_bytes).as_flattened()).into()
    }

    fn combine_words(&mut self, short_id: u128, combine: impl Fn(u16, u16) -> u16) {
        let mut expansion = [[0; 2]; WORD_COUNT];
        // BLAKE3's own extended output is several times slower on processors without AVX-512.
        let seed = blake3::keyed_hash(EXPANSION_KEY, &short_id.to_be_bytes());
        ChaCha12Rng::from_seed(seed.into()).fill_bytes(expansion.as_flattened_mut());
        for (word, bytes) in self.0.iter_mut().zip(expansion) {
            *word = combine(*word, u16::from_le_bytes(bytes));
        }
    }
}

impl Default for CatalogChecksum {
    fn default() -> Self {
        Self(Box::new([0; WORD_COUNT]))
    }
}

impl FromIterator<u128> for CatalogChecksum {
    fn from_iter<I: IntoIterator<Item = u128>>(short_ids: I) -> Self {
        let mut checksum = Self::default();
        for short_id in short_ids {
            checksum.replace_winner(None, Some(short_id));
        }
        checksum
    }
}

impl TryFrom<Vec<u16>> for CatalogChecksum {
    type Error = String;

    fn try_from(words: Vec<u16>) -> Result<Self, String> {
        words.try_into().map(Self).map_err(|words: Vec<u16>| {
            format!(
                "a checksum has {} words; expected {WORD_COUNT}",
                words.len()
            )
        })
    }
}

impl From<CatalogChecksum> for Vec<u16> {
    fn from(checksum: CatalogChecksum) -> Self {
        checksum.0.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_depends_on_the_set_and_not_on_its_sum_or_history() {
        let mut checksum = CatalogChecksum::from_iter([1, 4]);
        let expected_digest = CatalogChecksum::from_iter([3, 2]).compute_digest();
        assert_ne!(checksum.compute_digest(), expected_digest);
        checksum.replace_winner(Some(1), Some(2));
        checksum.replace_winner(Some(4), None);
        checksum.replace_winner(None, Some(3));
        assert_eq!(checksum.compute_digest(), expected_digest);
    }

    /// Stores keep checksums, and peers compare them, so an update of a library must not change one.
    #[test]
    fn expansion_is_that_of_the_current_version() {
        let digest = CatalogChecksum::from_iter([1]).compute_digest();
        assert_eq!(
            (CatalogChecksum::VERSION, &digest[..4]),
            (2, &[100, 197, 133, 193][..])
        );
    }
}
