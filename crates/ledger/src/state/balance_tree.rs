//! The balances of one page of accounts, as a persistent Merkle tree. Versions share unchanged
//! subtrees, and a hash is computed on first use, so only changed paths are copied and rehashed.

use std::sync::{Arc, OnceLock};

use slotfin_types::Hash;

use crate::hashing::hash_messages;

const LEAF_BALANCES: usize = 64;
const BRANCH_CHILDREN: usize = 16;
/// The size of the preimage of a leaf, and of a branch.
const NODE_BYTES: usize = 512;

pub(super) type BalancePage = Branch<Branch<Leaf>>;

/// A tree of fixed depth over `CAPACITY` balances. Offsets are taken modulo `CAPACITY`.
pub(super) trait Subtree: Clone + Default {
    const CAPACITY: usize;

    fn get_balance(&self, offset: usize) -> u64;

    /// `changes` are pairs of an offset and a balance, sorted by offset.
    fn set_balances(&mut self, changes: &[(u32, u64)]);

    /// `None` until [`Subtree::hash_nodes`] has had this node since its last change.
    fn get_hash(&self) -> Option<Hash>;

    /// Hashes `nodes` and their changed descendants, all nodes of a level together.
    fn hash_nodes(nodes: &[&Self]);

    fn compute_hash(&self) -> Hash {
        self.get_hash().unwrap_or_else(|| {
            Self::hash_nodes(&[self]);
            self.compute_hash()
        })
    }
}

fn hash_preimages(count: usize, encode_node: impl Fn(usize, &mut [u8])) -> Vec<Hash> {
    hash_messages::<NODE_BYTES, { NODE_BYTES + 64 }>(count, |index| {
        let mut bytes = [0; NODE_BYTES];
        encode_node(index, &mut bytes);
        bytes
    })
}

#[derive(Clone)]
pub(super) struct Leaf {
    balances: [[u8; 8]; LEAF_BALANCES],
    hash: OnceLock<Hash>,
}

impl Default for Leaf {
    fn default() -> Self {
        Self { balances: [[0; 8]; LEAF_BALANCES], hash: OnceLock::new() }
    }
}

impl Subtree for Leaf {
    const CAPACITY: usize = LEAF_BALANCES;

    fn get_balance(&self, offset: usize) -> u64 {
        u64::from_le_bytes(self.balances[offset % LEAF_BALANCES])
    }

    fn set_balances(&mut self, changes: &[(u32, u64)]) {
        self.hash.take();
        for (offset, balance) in changes {
            self.balances[*offset as usize % LEAF_BALANCES] = balance.to_le_bytes();
        }
    }

    fn get_hash(&self) -> Option<Hash> {
        self.hash.get().copied()
    }

    fn hash_nodes(nodes: &[&Self]) {
        let hashes = hash_preimages(nodes.len(), |index, bytes| {
            bytes.copy_from_slice(nodes[index].balances.as_flattened());
        });
        nodes.iter().zip(hashes).for_each(|(node, hash)| _ = node.hash.set(hash));
    }
}

/// A child exists once it has an account. An absent child has an all-zero hash.
#[derive(Clone, Default)]
pub(super) struct Branch<Child> {
    children: [Option<Arc<Child>>; BRANCH_CHILDREN],
    hash: OnceLock<Hash>,
}

impl<Child: Subtree> Branch<Child> {
    fn get_child_index(offset: usize) -> usize {
        offset / Child::CAPACITY % BRANCH_CHILDREN
    }
}

impl<Child: Subtree> Subtree for Branch<Child> {
    const CAPACITY: usize = Child::CAPACITY * BRANCH_CHILDREN;

    fn get_balance(&self, offset: usize) -> u64 {
        let child = self.children[Self::get_child_index(offset)].as_ref();
        child.map_or(0, |child| child.get_balance(offset))
    }

    fn set_balances(&mut self, changes: &[(u32, u64)]) {
        self.hash.take();
        for group in group_changes(changes, Child::CAPACITY) {
            let child = &mut self.children[Self::get_child_index(group[0].0 as usize)];
            Arc::make_mut(child.get_or_insert_default()).set_balances(group);
        }
    }

    fn get_hash(&self) -> Option<Hash> {
        self.hash.get().copied()
    }

    fn hash_nodes(nodes: &[&Self]) {
        let children = nodes.iter().flat_map(|node| &node.children).flatten().map(Arc::as_ref);
        Child::hash_nodes(&Vec::from_iter(children.filter(|child| child.get_hash().is_none())));
        let hashes = hash_preimages(nodes.len(), |index, bytes| {
            for (child, bytes) in nodes[index].children.iter().zip(bytes.as_chunks_mut().0) {
                *bytes = child.as_ref().map_or([0; 32], |child| child.compute_hash().0);
            }
        });
        nodes.iter().zip(hashes).for_each(|(node, hash)| _ = node.hash.set(hash));
    }
}

/// Splits sorted `changes` into non-empty groups, one for each subtree of `capacity` balances.
pub(super) fn group_changes(
    changes: &[(u32, u64)],
    capacity: usize,
) -> impl Iterator<Item = &[(u32, u64)]> {
    changes.chunk_by(move |left, right| left.0 as usize / capacity == right.0 as usize / capacity)
}
