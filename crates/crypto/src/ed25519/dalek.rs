//! ZIP-215 batch verification with `curve25519-dalek`, which has AVX2 code.
//!
//! A signature `(R, s)` by the key `A` with the challenge `k` is valid if `8 (R + k A - s B)` is
//! the identity. The *residual* of a batch is the sum of these points, each multiplied by a secret
//! random weight. Unlike with `ed25519-zebra`, the search for an invalid signature decodes nothing
//! again, and gets the residual of each second half by subtraction.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity as _, VartimeMultiscalarMul as _};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};
use slotfin_types::{AccountKey, Hash, Payment};

/// One signature's terms of the residual.
struct WeightedSignature {
    payment_index: usize,
    sender: AccountKey,
    sender_point: EdwardsPoint,
    commitment: EdwardsPoint,
    /// 128 bits, so invalid signatures cancel in a residual with a probability of at most 2^-128.
    /// In a batch of one it is 1, which allows a faster multiplication.
    weight: Scalar,
    weighted_challenge: Scalar,
    weighted_response: Scalar,
}

impl WeightedSignature {
    /// `None` if `R` is not on the curve or `s` is not reduced.
    fn decode(
        chain_id: &Hash,
        (payment_index, payment): (usize, &Payment),
        sender_point: EdwardsPoint,
        weight: Scalar,
    ) -> Option<Self> {
        let commitment = CompressedEdwardsY(*payment.signature.0.first_chunk()?);
        let response =
            Scalar::from_canonical_bytes(*payment.signature.0.last_chunk()?).into_option()?;
        let hasher = Sha512::new_with_prefix(commitment.0)
            .chain_update(payment.sender.0)
            .chain_update(payment.encode_message(chain_id));
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
        Some(Self {
            payment_index,
            sender: payment.sender,
            sender_point,
            commitment: commitment.decompress()?,
            weight,
            weighted_challenge: weight * challenge,
            weighted_response: weight * response,
        })
    }
}

/// The decodable signatures, sorted by sender. Each sender's key is decompressed once.
fn decode_signatures(chain_id: &Hash, payments: &[Payment]) -> Vec<WeightedSignature> {
    let mut entries = Vec::from_iter(payments.iter().enumerate());
    entries.sort_unstable_by_key(|(_, payment)| &payment.sender.0);
    let mut signatures = Vec::with_capacity(payments.len());
    for group in entries.chunk_by(|(_, left), (_, right)| left.sender == right.sender) {
        if let Some(point) = CompressedEdwardsY(group[0].1.sender.0).decompress() {
            signatures.extend(group.iter().filter_map(|entry| {
                let weight: u128 = if payments.len() == 1 { 1 } else { commonware_rand::random() };
                WeightedSignature::decode(chain_id, *entry, point, weight.into())
            }));
        }
    }
    signatures
}

/// Adjacent signatures of one sender share the term of its key.
fn compute_residual(signatures: &[WeightedSignature]) -> EdwardsPoint {
    if let [item] = signatures
        && item.weight == Scalar::ONE
    {
        let product = EdwardsPoint::vartime_double_scalar_mul_basepoint(
            &item.weighted_challenge,
            &item.sender_point,
            &-item.weighted_response,
        );
        return (item.commitment + product).mul_by_cofactor();
    }
    let response_sum: Scalar = signatures.iter().map(|item| item.weighted_response).sum();
    let mut terms = vec![(-response_sum, &ED25519_BASEPOINT_POINT)];
    terms.extend(signatures.iter().map(|item| (item.weight, &item.commitment)));
    for group in signatures.chunk_by(|left, right| left.sender == right.sender) {
        let challenge_sum = group.iter().map(|item| item.weighted_challenge).sum();
        terms.push((challenge_sum, &group[0].sender_point));
    }
    let (scalars, points) = (terms.iter().map(|term| term.0), terms.iter().map(|term| term.1));
    EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor()
}

fn mark_valid(signatures: &[WeightedSignature], residual: EdwardsPoint, validity: &mut [bool]) {
    if residual.is_identity() {
        signatures.iter().for_each(|item| validity[item.payment_index] = true);
    } else if signatures.len() > 1 {
        let (first_half, second_half) = signatures.split_at(signatures.len() / 2);
        let first_residual = compute_residual(first_half);
        mark_valid(first_half, first_residual, validity);
        mark_valid(second_half, residual - first_residual, validity);
    }
}

/// Whether each of `payments` has a valid ZIP-215 signature.
pub(super) fn verify_batch(chain_id: &Hash, payments: &[Payment]) -> Vec<bool> {
    let signatures = decode_signatures(chain_id, payments);
    let mut validity = vec![false; payments.len()];
    mark_valid(&signatures, compute_residual(&signatures), &mut validity);
    validity
}
