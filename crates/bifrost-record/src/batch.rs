//! Batch verification of signatures under the ZIP-215 rules, with a cache of decompressed keys.
//!
//! A signature (R, s) by the key A is valid if 8(R + kA - sB) is the identity, where k is the hash
//! of R, A and the message. A batch checks the sum of these terms, each with a 128-bit weight. The
//! factor 8 removes every small-order component, so a batch accepts what single checks accept.

use std::collections::{BTreeMap, HashMap};
use std::sync::{PoisonError, RwLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::identity::{SignatureClaim, is_acceptable_key};
use crate::{PeerId, signature_cache};

/// Limit on the keys of one cache, which then takes 8 MB: the members of a community of 40,000.
const MAX_CACHED_KEY_COUNT: usize = 32_768;

/// The decompressed keys of a series of batches. Decompression is a quarter of a batch's time.
#[derive(Default)]
pub struct KeyCache(RwLock<HashMap<PeerId, Box<EdwardsPoint>>>);

impl KeyCache {
    /// Returns the point of `key`, or `None` if no signature by it is valid.
    fn decompress_key(&self, key: &PeerId) -> Option<EdwardsPoint> {
        let points = self.0.read().unwrap_or_else(PoisonError::into_inner);
        if let Some(point) = points.get(key) {
            return Some(**point);
        }
        drop(points);
        let point = is_acceptable_key(key).then(|| CompressedEdwardsY(key.0).decompress())??;
        let mut points = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if points.len() < MAX_CACHED_KEY_COUNT {
            points.insert(*key, Box::new(point));
        }
        Some(point)
    }
}

/// Returns whether [`SignatureClaim::is_valid`] holds for all `claims`, at a fraction of its cost.
pub(crate) fn are_all_valid(claims: &[SignatureClaim], keys: &KeyCache) -> bool {
    if signature_cache::is_enabled() {
        return claims.iter().all(SignatureClaim::is_valid);
    }
    sum_weighted_terms(claims, keys).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns `None` if a point or a scalar of `claims` has an invalid encoding.
fn sum_weighted_terms(claims: &[SignatureClaim], keys: &KeyCache) -> Option<EdwardsPoint> {
    let (mut scalars, mut points) = (Vec::new(), Vec::new());
    let mut base_scalar = Scalar::ZERO;
    let mut key_scalars = BTreeMap::<PeerId, Scalar>::new();
    for (claim, weight) in claims.iter().zip(derive_weights(claims)) {
        let [commitment, response] = claim.signature.0;
        let challenge = Sha512::digest([commitment, claim.signer.0, claim.id.0].as_flattened());
        let challenge = Scalar::from_bytes_mod_order_wide(&challenge.into());
        base_scalar -= weight * Scalar::from_canonical_bytes(response).into_option()?;
        *key_scalars.entry(claim.signer).or_default() += weight * challenge;
        scalars.push(weight);
        points.push(CompressedEdwardsY(commitment).decompress()?);
    }
    for (key, scalar) in key_scalars {
        scalars.push(scalar);
        points.push(keys.decompress_key(&key)?);
    }
    scalars.push(base_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

/// The weights derive from the whole batch, so a signer cannot predict them, and verification
/// needs no source of randomness.
fn derive_weights(claims: &[SignatureClaim]) -> impl Iterator<Item = Scalar> {
    let list_fields = |claim: &SignatureClaim| {
        let [commitment, response] = claim.signature.0;
        [claim.signer.0, claim.id.0, commitment, response]
    };
    let transcript: Vec<_> = claims.iter().flat_map(list_fields).collect();
    let mut weights = vec![[0; 16]; claims.len()];
    (blake3::Hasher::new().update(transcript.as_flattened()))
        .finalize_xof()
        .fill(weights.as_flattened_mut());
    weights
        .into_iter()
        .map(u128::from_le_bytes)
        .map(Scalar::from)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{Identity, RecordId, Signature};

    const ID: RecordId = RecordId([7; 32]);

    /// Signs with the secret scalar 5, where `commitment` encodes `nonce` times B plus any torsion.
    fn sign_with_torsion(
        key_torsion: EdwardsPoint,
        commitment: [u8; 32],
        nonce: Scalar,
    ) -> SignatureClaim {
        let secret = Scalar::from(5u8);
        let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
        let challenge = Sha512::digest([commitment, key, ID.0].as_flattened());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
        SignatureClaim {
            signer: PeerId(key),
            id: ID,
            signature: Signature([commitment, response.to_bytes()]),
        }
    }

    fn list_ordinary_claims(count: u8) -> Vec<SignatureClaim> {
        let sign = |number: u8| {
            let (identity, id) = (
                Identity::from_seed([number % 100; 32]),
                RecordId([number; 32]),
            );
            let (signer, signature) = (identity.peer_id(), identity.sign_id(&id));
            SignatureClaim {
                signer,
                id,
                signature,
            }
        };
        (0..count).map(sign).collect()
    }

    /// Checks `claim` singly, and in batches on both sides of the library's change of algorithm.
    fn assert_validity(claims: &[SignatureClaim], expected: bool) {
        let (keys, others) = (KeyCache::default(), list_ordinary_claims(120));
        for claim in claims {
            assert_eq!(claim.is_valid(), expected);
            for other_count in [0, 3, others.len()] {
                let batch = [&others[..other_count], &[*claim]].concat();
                assert_eq!(are_all_valid(&batch, &keys), expected);
            }
        }
    }

    #[test]
    fn small_order_components_and_unreduced_commitments_are_accepted() {
        let mut unreduced_identity_point = [0xff; 32];
        unreduced_identity_point[0] = 0xee;
        let nonce = Scalar::from(9u8);
        let mut claims = Vec::new();
        for key_torsion in EIGHT_TORSION {
            for torsion in EIGHT_TORSION {
                let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
                claims.push(sign_with_torsion(key_torsion, commitment, nonce));
            }
            claims.push(sign_with_torsion(
                key_torsion,
                unreduced_identity_point,
                Scalar::ZERO,
            ));
        }
        assert_validity(&claims, true);
    }

    #[test]
    fn changed_bits_and_unreduced_responses_are_rejected() {
        let valid = list_ordinary_claims(1)[0];
        let mut claims = Vec::new();
        for index in 0..32 {
            let mut changed = [valid; 4];
            changed[0].signer.0[index] ^= 0x80;
            changed[1].id.0[index] ^= 0x80;
            changed[2].signature.0[0][index] ^= 0x80;
            changed[3].signature.0[1][index] ^= 0x80;
            claims.extend(changed);
        }
        // Adds the group order, which is -1 plus an initial carry.
        let (mut unreduced, mut carry) = (valid, 1);
        for (byte, addend) in unreduced.signature.0[1]
            .iter_mut()
            .zip((-Scalar::ONE).to_bytes())
        {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        claims.push(unreduced);
        assert_validity(&claims, false);
    }

    #[test]
    fn errors_that_cancel_in_an_unweighted_sum_are_rejected() {
        let mut claims = list_ordinary_claims(2);
        for (claim, error) in claims.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = &mut claim.signature.0[1];
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert!(!are_all_valid(&claims, &KeyCache::default()));
    }
}
