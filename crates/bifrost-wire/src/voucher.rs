//! A member's signed statement of its generations.

use bifrost_record::{Payload, PeerId, RecordError, RecordKind, VideoKey};
use serde::{Deserialize, Serialize};

/// Limit on the claims in one voucher or request.
pub const MAX_CLAIM_COUNT: usize = 256;

/// A video, and a generation that some peer has for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationClaim {
    pub key: VideoKey,
    pub generation: u64,
}

/// A member's statement of its generations. It counts while `signer` is a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub signer: PeerId,
    pub claims: Vec<GenerationClaim>,
}

impl Payload for Voucher {
    const KIND: RecordKind = RecordKind::Voucher;
    const NAME: &'static str = "voucher";

    fn get_signer(&self) -> PeerId {
        self.signer
    }

    fn check_structure(&self) -> Result<(), RecordError> {
        match self.claims.len() {
            0..=MAX_CLAIM_COUNT => Ok(()),
            _ => Err(RecordError::Inconsistent("the voucher has too many claims")),
        }
    }
}
