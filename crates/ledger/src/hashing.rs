//! SHA-256 of many messages at once, which AVX-512 makes faster than one at a time. The results are
//! those of `Payment::compute_id`, `Payment::compute_leaf` and `merkle::compute_root`.

use std::ops::Range;

use commonware_cryptography::Hasher as _;
use commonware_cryptography::sha256::{Digest, Sha256};
use rayon::prelude::*;
use slotfin_types::{Hash, Outcome, Payment, PaymentId, merkle};

use crate::threads::SplitIntoTasks as _;

/// The number of messages that the widest kernel hashes at once.
const LANE_COUNT: usize = 16;
/// A multiple of the chunk size.
const LEAVES_PER_TASK: usize = 2_048;

/// The digest of each of `count` messages of `LENGTH` bytes, which have `STRIDE` bytes when padded.
pub(crate) fn hash_messages<const LENGTH: usize, const STRIDE: usize>(
    count: usize,
    encode_message: impl Fn(usize) -> [u8; LENGTH],
) -> Vec<Hash> {
    let (mut lanes, mut digests) = ([[0; STRIDE]; LANE_COUNT], [Digest([0; 32]); LANE_COUNT]);
    let mut hashes = Vec::with_capacity(count);
    while hashes.len() < count {
        let width = LANE_COUNT.min(count - hashes.len());
        for (lane, index) in lanes[..width].iter_mut().zip(hashes.len()..) {
            lane[..LENGTH].copy_from_slice(&encode_message(index));
        }
        let (lanes, digests) = (lanes[..width].as_flattened_mut(), &mut digests[..width]);
        Sha256::hash_strided(lanes, STRIDE, LENGTH, digests);
        hashes.extend(digests.iter().map(|digest| Hash(digest.0)));
    }
    hashes
}

/// The id of each of `payments`.
pub fn compute_ids(chain_id: &Hash, payments: &[Payment]) -> Vec<PaymentId> {
    let digests =
        hash_messages::<_, 192>(payments.len(), |index| payments[index].encode_message(chain_id));
    let pairs = digests.into_iter().zip(payments);
    Vec::from_iter(pairs.map(|(digest, payment)| match payment.is_transaction_entry() {
        true => payment.compute_id(chain_id),
        false => PaymentId::new(payment.expiry_slot, &digest),
    }))
}

/// The leaf of each of `payments`, with the outcome that `get_outcome` gives for its index.
pub(crate) fn compute_leaves(
    payments: &[Payment],
    get_outcome: impl Fn(usize) -> Outcome,
) -> Vec<Hash> {
    hash_messages::<_, 192>(payments.len(), |index| payments[index].encode_leaf(get_outcome(index)))
}

fn hash_levels(mut level: Vec<Hash>, level_count: u32) -> Vec<Hash> {
    for _ in 0..level_count.min(level.len().next_power_of_two().ilog2()) {
        let (pairs, unpaired) = level.as_chunks::<2>();
        let encode_pair =
            |index: usize| merkle::encode_children(&pairs[index][0], &pairs[index][1]);
        let mut parents = hash_messages::<_, 128>(pairs.len(), encode_pair);
        parents.extend(unpaired);
        level = parents;
    }
    level
}

/// The upper part of the Merkle tree over a block's payments.
pub(crate) struct PaymentsTree {
    pub root: Hash,
    pub chunk_roots: Vec<Hash>,
}

impl PaymentsTree {
    /// `list_leaves` returns the leaves of a range of the `payment_count` payments.
    pub fn new(
        payment_count: usize,
        change_leaf: Option<Hash>,
        list_leaves: impl Fn(Range<usize>) -> Vec<Hash> + Sync,
    ) -> Self {
        let hash_task = |task: usize| {
            let (start, end) = (task * LEAVES_PER_TASK, (task + 1) * LEAVES_PER_TASK);
            let mut leaves = list_leaves(start..end.min(payment_count));
            leaves.extend(change_leaf.filter(|_| payment_count < end));
            hash_levels(leaves, slotfin_types::merkle::CHUNK_DEPTH)
        };
        let tasks = (0..payment_count / LEAVES_PER_TASK + 1).into_par_iter().split_into_tasks(1);
        let chunk_roots = tasks.map(hash_task).collect::<Vec<_>>().concat();
        let root = hash_levels(chunk_roots.clone(), u32::MAX).pop().unwrap_or_default();
        Self { root, chunk_roots }
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::hash_parts;

    use super::*;

    #[test]
    fn the_tree_equals_the_plain_merkle_tree_at_every_boundary() {
        let create_leaf = |index: usize| hash_parts(&[&index.to_le_bytes()]);
        for payment_count in (0..100).chain(2_046..2_051).chain(4_095..4_098) {
            for change_leaf in [None, Some(create_leaf(usize::MAX))] {
                let leaves = Vec::from_iter((0..payment_count).map(create_leaf).chain(change_leaf));
                let tree =
                    PaymentsTree::new(payment_count, change_leaf, |range| leaves[range].to_vec());
                let chunk_roots =
                    leaves.chunks(32).map(|chunk| merkle::compute_root(chunk.to_vec()));
                assert_eq!(tree.chunk_roots, Vec::from_iter(chunk_roots), "{payment_count}");
                assert_eq!(tree.root, merkle::compute_root(leaves), "{payment_count}");
            }
        }
    }
}
