//! Ed25519 keys and signatures, verified under the ZIP-215 rules with small-order keys rejected.

use std::fmt;
use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{SigningKey, VerificationKey};
use serde::{Deserialize, Serialize};

use crate::{PeerId, RecordId, signature_cache};

/// A secret signing key.
#[derive(Clone)]
pub struct Identity {
    key: SigningKey,
    peer_id: PeerId,
}

/// An Ed25519 signature, as its two halves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// The claim that `signer` signed `id`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct SignatureClaim {
    pub signer: PeerId,
    pub id: RecordId,
    pub signature: Signature,
}

impl Identity {
    /// Derives the identity from 32 secret random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key = SigningKey::from_bytes(&seed);
        let peer_id = PeerId(key.verification_key().into());
        Self { key, peer_id }
    }

    /// Returns the secret bytes that [`Self::from_seed`] takes.
    pub fn get_seed(&self) -> [u8; 32] {
        self.key.to_bytes()
    }

    /// Returns the public key.
    pub fn peer_id(&self) -> PeerId {
        self.peer_id
    }

    pub(crate) fn sign_id(&self, id: &RecordId) -> Signature {
        let signature = self.key.sign(&id.0);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Identity({:?})", self.peer_id)
    }
}

impl SignatureClaim {
    pub fn is_valid(&self) -> bool {
        signature_cache::memoize(self, || {
            is_acceptable_key(&self.signer)
                && VerificationKey::try_from(self.signer.0)
                    .and_then(|key| key.verify(&self.convert_signature(), &self.id.0))
                    .is_ok()
        })
    }

    fn convert_signature(&self) -> ed25519_zebra::Signature {
        ed25519_zebra::Signature::from_components(self.signature.0[0], self.signature.0[1])
    }
}

/// Rejects points of small order, for which anyone can sign, and unreduced y coordinates, which
/// are the only other encodings of those points.
pub(crate) fn is_acceptable_key(key: &PeerId) -> bool {
    static SMALL_ORDER_COORDINATES: LazyLock<[[u8; 32]; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| clear_sign_bit(point.compress().0)));
    let coordinate = clear_sign_bit(key.0);
    let is_unreduced =
        coordinate[0] >= 0xed && coordinate[1..31] == [0xff; 30] && coordinate[31] == 0x7f;
    !is_unreduced && !SMALL_ORDER_COORDINATES.contains(&coordinate)
}

fn clear_sign_bit(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{KeyCache, are_all_valid};

    #[test]
    fn small_order_keys_are_rejected_singly_and_in_batches() {
        let mut unreduced_identity_point = [0xff; 32];
        unreduced_identity_point[0] = 0xee;
        let keys = EIGHT_TORSION.map(|point| point.compress().0);
        for key in keys.into_iter().chain([unreduced_identity_point]) {
            let signature = Signature([keys[0], [0; 32]]);
            let claim = SignatureClaim {
                signer: PeerId(key),
                id: RecordId([7; 32]),
                signature,
            };
            let library_key = VerificationKey::try_from(key).unwrap();
            assert!(
                library_key
                    .verify(&claim.convert_signature(), &claim.id.0)
                    .is_ok()
            );
            assert!(!claim.is_valid());
            assert!(!are_all_valid(&[claim], &KeyCache::default()));
        }
    }
}
