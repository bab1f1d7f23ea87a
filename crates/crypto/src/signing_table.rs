//! Signs one digest with many BLS keys. A signature is the digest's curve point times the key, so
//! the hash to the curve and all doublings depend on the digest alone, and are computed once. Each
//! key still gets its own signature (R10), with the same bytes that `blst` produces.
//!
//! The table is public. A key only selects among its entries, by a masked read of every entry, and
//! `blst` adds and inverts in constant time, so no branch or address depends on a key's digits.

use blst::{blst_p1, min_sig::SecretKey, p1_affines};
use blstrs::{G1Affine, G1Projective};
use group::Group as _;
use slotfin_types::{BlsSignature, Hash};
use subtle::{ConditionallySelectable as _, ConstantTimeEq as _};
use zeroize::Zeroizing;

use crate::bls::SIGNATURE_DOMAIN;

/// A key is read as hexadecimal digits.
const RADIX: usize = 16;
const DIGIT_COUNT: usize = 64;

/// Multiples of one digest's curve point.
pub(crate) struct SigningTable {
    /// Entry `RADIX * position + digit` is the point times `digit * RADIX^position`.
    multiples: Vec<G1Affine>,
}

impl SigningTable {
    pub fn new(digest: &Hash) -> Self {
        let mut base = G1Projective::hash_to_curve(&digest.0, SIGNATURE_DOMAIN, &[]);
        let mut projective = Vec::<blst_p1>::with_capacity(DIGIT_COUNT * RADIX);
        for _ in 0..DIGIT_COUNT {
            let mut multiple = G1Projective::identity();
            for _ in 0..RADIX {
                projective.push(*multiple.as_ref());
                multiple += base;
            }
            base = multiple;
        }
        // `blst` converts all points with one inversion, `blstrs` with one for each point.
        let mut multiples = vec![G1Affine::default(); projective.len()];
        for (entry, affine) in multiples.iter_mut().zip(p1_affines::from(&projective).as_slice()) {
            *entry.as_mut() = *affine;
        }
        Self { multiples }
    }

    pub fn sign_digest(&self, secret_key: &SecretKey) -> BlsSignature {
        let big_endian_key = Zeroizing::new(secret_key.to_bytes());
        let digits = big_endian_key.iter().rev().flat_map(|byte| [byte & 0xf, byte >> 4]);
        let mut signature = G1Projective::identity();
        for (digit, row) in digits.zip(self.multiples.chunks_exact(RADIX)) {
            let mut selected = G1Affine::default();
            for (index, entry) in (0u8..).zip(row) {
                selected.conditional_assign(entry, index.ct_eq(&digit));
            }
            signature += selected;
        }
        BlsSignature(G1Affine::from(signature).to_compressed())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _, rngs::StdRng};

    use super::*;
    use crate::bls;

    fn assert_equal_signatures(digest: Hash, keys: impl Iterator<Item = SecretKey>) {
        let table = SigningTable::new(&digest);
        for key in keys {
            let expected = bls::sign_digest(&key, &digest);
            assert_eq!(table.sign_digest(&key), expected, "key {}", hex::encode(key.to_bytes()));
        }
    }

    #[test]
    fn random_keys_and_digests_give_the_signatures_of_blst() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..16 {
            let digest = Hash(rng.random());
            let keys = (0..32).map(|_| SecretKey::key_gen(&rng.random::<[u8; 32]>(), &[]).unwrap());
            assert_equal_signatures(digest, keys);
        }
    }

    #[test]
    fn every_single_digit_key_and_the_largest_key_give_the_signatures_of_blst() {
        let largest_key = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000";
        let single_digit_keys = (0..DIGIT_COUNT * RADIX).map(|index| {
            format!("{:0>64}", format!("{:x}{}", index % RADIX, "0".repeat(index / RADIX)))
        });
        let keys: Vec<_> = (single_digit_keys.chain([largest_key.into()]))
            .filter_map(|text| SecretKey::from_bytes(&hex::decode(text).unwrap()).ok())
            .collect();
        // 0 is not a key, and the first digit is at most 7.
        assert_eq!(keys.len(), 63 * 15 + 7 + 1);
        assert_equal_signatures(Hash([7; 32]), keys.into_iter());
    }
}
