//! The binary Merkle tree over a block's payments. An unpaired node moves up a level unchanged.

use crate::{Hash, hash_parts};

/// The preimage of the parent of two nodes.
#[inline]
pub fn encode_children(left: &Hash, right: &Hash) -> [u8; 65] {
    let mut bytes = [1; 65];
    bytes[1..33].copy_from_slice(&left.0);
    bytes[33..].copy_from_slice(&right.0);
    bytes
}

/// The level of the subtrees whose roots execution passes on to receipts.
pub const CHUNK_DEPTH: u32 = 5;

fn hash_children(left: &Hash, right: &Hash) -> Hash {
    hash_parts(&[&encode_children(left, right)])
}

fn reduce_level(level: &mut Vec<Hash>) {
    let parent_count = level.len().div_ceil(2);
    for index in 0..parent_count {
        let left = level[2 * index];
        level[index] = level.get(2 * index + 1).map_or(left, |right| hash_children(&left, right));
    }
    level.truncate(parent_count);
}

/// The root over `leaves`; all zero for none. The root over the roots of consecutive chunks of
/// `2^k` leaves is the same, so chunks can be hashed in parallel.
pub fn compute_root(mut leaves: Vec<Hash>) -> Hash {
    while leaves.len() > 1 {
        reduce_level(&mut leaves);
    }
    leaves.first().copied().unwrap_or_default()
}

/// All levels of a tree, so that a branch costs no hash.
pub struct MerkleTree {
    /// From the leaves to the root.
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    /// The tree over `leaves`.
    pub fn new(mut leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves.clone()];
        while leaves.len() > 1 {
            reduce_level(&mut leaves);
            levels.push(leaves.clone());
        }
        Self { levels }
    }

    /// The root; all zero without leaves.
    pub fn get_root(&self) -> Hash {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    /// The siblings on the path from the leaf at `index` to the root, lowest first.
    pub fn get_branch(&self, index: usize) -> Vec<Hash> {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(|(depth, level)| level.get((index >> depth) ^ 1).copied()).collect()
    }
}

/// The siblings on the path from the leaf at `index` to the root, lowest first.
pub fn build_branch(leaves: Vec<Hash>, index: usize) -> Vec<Hash> {
    MerkleTree::new(leaves).get_branch(index)
}

/// Whether `branch` places `leaf` at `index` among `leaf_count` leaves under `root`.
pub fn verify_branch(
    leaf: Hash,
    mut index: usize,
    leaf_count: usize,
    branch: &[Hash],
    root: Hash,
) -> bool {
    if index >= leaf_count {
        return false;
    }
    let (mut node, mut width, mut siblings) = (leaf, leaf_count, branch.iter());
    while width > 1 {
        if index ^ 1 < width {
            let Some(sibling) = siblings.next() else { return false };
            node = if index % 2 == 1 {
                hash_children(sibling, &node)
            } else {
                hash_children(&node, sibling)
            };
        }
        index /= 2;
        width = width.div_ceil(2);
    }
    siblings.next().is_none() && node == root
}
