//! Recognizes keys that no wallet has. The chain itself pays any 32 bytes.

use std::hash::{BuildHasher as _, RandomState};

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use rayon::prelude::*;
use slotfin_types::AccountKey;

/// The keys that share one subgroup test. If it fails, each of them is tested alone.
const KEYS_PER_BATCH: usize = 4096;
const BUCKET_COUNT: usize = 16;
/// A batch with a torsion component passes with a probability of at most `BUCKET_COUNT^-ROUND_COUNT`, 2^-48.
const ROUND_COUNT: usize = 12;

/// An account from which nobody, or anybody, could spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("account {0} is not a valid Ed25519 public key, so no wallet has it; look for a typo")]
pub struct InvalidAccount(pub AccountKey);

/// Succeeds if `key` is a point of prime order, as each generated key is. That excludes 15 of 16
/// mistyped keys; only the checksum of an address excludes the rest.
pub fn check_account(key: &AccountKey) -> Result<(), InvalidAccount> {
    match decompress_key(key) {
        Some(point) if point.is_torsion_free() => Ok(()),
        _ => Err(InvalidAccount(*key)),
    }
}

/// Whether each of `keys` passes [`check_account`], computed on all cores in a quarter of its CPU time.
/// The test is randomized, so no rule of consensus may use it.
pub fn find_valid_accounts(keys: &[AccountKey]) -> Vec<bool> {
    let check_batch = |keys: &[AccountKey]| {
        let points = Vec::from_iter(keys.iter().map(decompress_key));
        let is_torsion_free = keys.len() > BUCKET_COUNT * ROUND_COUNT && are_torsion_free(&points);
        let is_valid = |point: &Option<EdwardsPoint>| {
            point.is_some_and(|point| is_torsion_free || point.is_torsion_free())
        };
        points.par_iter().map(is_valid).collect::<Vec<_>>()
    };
    keys.par_chunks(KEYS_PER_BATCH).flat_map_iter(check_batch).collect()
}

/// `None` if `key` is no point, or one of small order.
fn decompress_key(key: &AccountKey) -> Option<EdwardsPoint> {
    CompressedEdwardsY(key.0).decompress().filter(|point| !point.is_small_order())
}

/// Each round adds each point to a random bucket, and tests the sums. Given the buckets of the other
/// points, at most one bucket hides the torsion component of a point.
fn are_torsion_free(points: &[Option<EdwardsPoint>]) -> bool {
    let (hasher, mut sums) =
        (RandomState::new(), [[EdwardsPoint::default(); BUCKET_COUNT]; ROUND_COUNT]);
    for (index, point) in points.iter().flatten().enumerate() {
        let mut random_bits = hasher.hash_one(index);
        for buckets in &mut sums {
            buckets[random_bits as usize % BUCKET_COUNT] += point;
            random_bits /= BUCKET_COUNT as u64;
        }
    }
    sums.as_flattened().iter().all(EdwardsPoint::is_torsion_free)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    use super::*;

    #[test]
    fn a_batch_refuses_exactly_the_keys_that_fail_alone_even_if_their_torsion_cancels() {
        let points = std::iter::successors(Some(ED25519_BASEPOINT_POINT), |point| {
            Some(point + ED25519_BASEPOINT_POINT)
        });
        let points = Vec::from_iter(points.take(KEYS_PER_BATCH + 300));
        let encode_key = |point: &EdwardsPoint| AccountKey(point.compress().0);
        let valid_keys = Vec::from_iter(points.iter().map(encode_key));
        assert!(find_valid_accounts(&valid_keys).into_iter().all(|is_valid| is_valid));
        for torsion in &EIGHT_TORSION[1..] {
            let mut keys = valid_keys.clone();
            keys[3] = encode_key(torsion);
            keys[4] = AccountKey(std::array::from_fn(|index| if index == 0 { 2 } else { 0 }));
            for (index, torsion) in [(4_100, *torsion), (4_395, -torsion)] {
                keys[index] = encode_key(&(points[index] + torsion));
                assert!(check_account(&keys[index]).is_err());
            }
            let results = find_valid_accounts(&keys);
            let invalid_indexes = Vec::from_iter((0..keys.len()).filter(|index| !results[*index]));
            assert_eq!(invalid_indexes, [3, 4, 4_100, 4_395]);
        }
    }
}
