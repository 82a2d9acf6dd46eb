//! The messages and the signed record of the `names` component.

use bifrost_record::{Payload, PeerId, RecordError, RecordKind, Signed};
use serde::{Deserialize, Serialize};

/// Limit on the UTF-8 length of a nickname.
pub const MAX_NICKNAME_BYTES: usize = 48;

/// The name that a member chose for its key. The highest `timestamp_ms` wins, then the highest id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nickname {
    pub member: PeerId,
    pub timestamp_ms: u64,
    /// Empty if the member removed its nickname. Validity must not depend on a Unicode version, so
    /// any text is valid, and the code that displays it checks the characters.
    pub text: String,
}

impl Payload for Nickname {
    const KIND: RecordKind = RecordKind::Nickname;
    const NAME: &'static str = "nickname";

    fn get_signer(&self) -> PeerId {
        self.member
    }

    fn check_structure(&self) -> Result<(), RecordError> {
        if self.text.len() > MAX_NICKNAME_BYTES {
            return Err(RecordError::TooLarge {
                field: "the nickname",
                size: self.text.len(),
                limit: MAX_NICKNAME_BYTES,
            });
        }
        Ok(())
    }
}

/// The number of children of a [`KeyRange`]: one per hex digit.
pub const FANOUT: usize = 16;

pub const MAX_DIGIT_COUNT: u8 = 15;

/// The messages of the names module.
#[derive(Debug, Serialize, Deserialize)]
pub enum NamesMessage {
    /// The digest of the sender's nicknames.
    Announcement(u64),
    Request {
        range: KeyRange,
        is_empty_at_sender: bool,
    },
    Response(KeyRange, RangeContent),
}

/// The responder's state in one [`KeyRange`].
#[derive(Debug, Serialize, Deserialize)]
pub enum RangeContent {
    ChildDigests(Box<[u64; FANOUT]>),
    Records(Vec<Signed<Nickname>>),
}

/// The keys whose first `digit_count` hex digits equal `prefix`. The default covers all keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub digit_count: u8,
    pub prefix: u64,
}

impl KeyRange {
    pub fn is_valid(self) -> bool {
        self.digit_count <= MAX_DIGIT_COUNT && self.prefix >> (4 * self.digit_count) == 0
    }

    /// Returns `None` for a range of the greatest depth.
    pub fn split(self) -> Option<[Self; FANOUT]> {
        (self.digit_count < MAX_DIGIT_COUNT).then(|| {
            std::array::from_fn(|digit| Self {
                digit_count: self.digit_count + 1,
                prefix: self.prefix << 4 | digit as u64,
            })
        })
    }

    /// Returns the lowest key of the range for `fill_byte` 0, and the highest for 0xff.
    pub fn get_bound(self, fill_byte: u8) -> PeerId {
        let bit_count = 4 * u32::from(self.digit_count);
        let suffix = u64::from_be_bytes([fill_byte; 8]) >> bit_count;
        let mut key = [fill_byte; 32];
        key[..8].copy_from_slice(&(self.prefix.rotate_right(bit_count) | suffix).to_be_bytes());
        PeerId(key)
    }
}
