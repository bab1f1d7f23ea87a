//! BLS12-381 primitives: signatures in G1, keys in G2, with the proof-of-possession ciphersuite.

use blst::{
    BLST_ERROR, MultiPoint, blst_scalar,
    min_sig::{PublicKey, SecretKey, Signature},
};
use blstrs::{G1Projective, Scalar};
use commonware_rand::Rng as _;
use slotfin_types::{BlsSignature, Hash};
use zeroize::Zeroizing;

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A batch with an invalid signature passes with a probability of 2^-64, and cannot be tried offline.
const WEIGHT_BYTES: usize = 8;

pub(crate) fn sign_digest(secret_key: &SecretKey, digest: &Hash) -> BlsSignature {
    BlsSignature(secret_key.sign(&digest.0, SIGNATURE_DOMAIN, &[]).compress())
}

/// A digest that is hashed to the curve once for all keys that sign it.
pub(crate) struct HashedMessage(G1Projective);

impl HashedMessage {
    pub fn new(digest: &Hash) -> Self {
        Self(G1Projective::hash_to_curve(&digest.0, SIGNATURE_DOMAIN, &[]))
    }

    /// The result of [`sign_digest`], by the constant-time multiplication of `blst`.
    pub fn sign_with(&self, secret_key: &SecretKey) -> BlsSignature {
        let scalar = Scalar::from_bytes_be(&Zeroizing::new(secret_key.to_bytes()))
            .expect("a secret key is below the group order");
        BlsSignature((self.0 * scalar).to_compressed())
    }
}

pub(crate) fn prove_possession(secret_key: &SecretKey, public_key: &[u8]) -> BlsSignature {
    BlsSignature(secret_key.sign(public_key, POSSESSION_DOMAIN, &[]).compress())
}

/// Decodes a point of the prime-order subgroup other than infinity.
pub(crate) fn decode_signature(signature: &BlsSignature) -> Option<Signature> {
    Signature::sig_validate(&signature.0, true).ok()
}

/// Both points must be in their subgroups. `blst` rejects a `public_key` at infinity.
pub(crate) fn verify_digest(signature: &Signature, public_key: &PublicKey, digest: &Hash) -> bool {
    signature.verify(false, &digest.0, SIGNATURE_DOMAIN, &[], public_key, false)
        == BLST_ERROR::BLST_SUCCESS
}

/// Whether *each* signature is its key's signature of `digest`. Fresh random weights keep invalid
/// signatures from cancelling. The slices must have the same nonzero length.
pub(crate) fn verify_batch(signatures: &[Signature], keys: &[PublicKey], digest: &Hash) -> bool {
    if let ([signature], [public_key]) = (signatures, keys) {
        return verify_digest(signature, public_key, digest);
    }
    let mut weights = vec![0; signatures.len() * WEIGHT_BYTES];
    commonware_rand::rng().fill_bytes(&mut weights);
    verify_digest(
        &signatures.mult(&weights, WEIGHT_BYTES * 8).to_signature(),
        &keys.mult(&weights, WEIGHT_BYTES * 8).to_public_key(),
        digest,
    )
}

/// Whether each of `proofs` shows possession of the key at the same index.
pub(crate) fn verify_possession_batch(proofs: &[BlsSignature], keys: &[PublicKey]) -> bool {
    let Some(proofs) = proofs.iter().map(decode_signature).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let messages: Vec<_> = keys.iter().map(PublicKey::compress).collect();
    let mut weights = vec![blst_scalar::default(); keys.len()];
    for weight in &mut weights {
        commonware_rand::rng().fill_bytes(&mut weight.b[..WEIGHT_BYTES]);
    }
    Signature::verify_multiple_aggregate_signatures(
        &messages.iter().map(|message| &message[..]).collect::<Vec<_>>(),
        POSSESSION_DOMAIN,
        &keys.iter().collect::<Vec<_>>(),
        false,
        &proofs.iter().collect::<Vec<_>>(),
        false,
        &weights,
        WEIGHT_BYTES * 8,
    ) == BLST_ERROR::BLST_SUCCESS
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _, rngs::StdRng};

    use super::{Hash, HashedMessage, SecretKey, sign_digest};

    #[test]
    fn a_hashed_message_gives_the_signatures_of_blst() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..64 {
            let digest = Hash(rng.random());
            let key = SecretKey::key_gen(&rng.random::<[u8; 32]>(), &[]).unwrap();
            assert_eq!(HashedMessage::new(&digest).sign_with(&key), sign_digest(&key, &digest));
        }
    }
}
