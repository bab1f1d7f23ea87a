//! BLS12-381 primitives: signatures in G1, keys in G2, with the proof-of-possession ciphersuite.

use blst::{
    BLST_ERROR, MultiPoint, blst_scalar,
    min_sig::{PublicKey, SecretKey, Signature},
};
use commonware_rand::Rng as _;
use slotfin_types::{BlsSignature, Hash};

pub(crate) const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A batch with an invalid signature passes with a probability of 2^-64, and cannot be tried offline.
const WEIGHT_BYTES: usize = 8;

pub(crate) fn sign_digest(secret_key: &SecretKey, digest: &Hash) -> BlsSignature {
    BlsSignature(secret_key.sign(&digest.0, SIGNATURE_DOMAIN, &[]).compress())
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
