//! The balances or the records of one page, as a persistent Merkle tree. Versions share unchanged
//! subtrees, and a hash is computed on first use, so only changed paths are copied and rehashed.

use std::marker::PhantomData;
use std::sync::{Arc, OnceLock};

use slotfin_types::Hash;

use crate::hashing::hash_messages;

/// The size of the preimage of a leaf, and of a branch.
const NODE_BYTES: usize = 512;

/// An element of a leaf.
pub(super) trait Value: Copy {
    /// Divides the size of a leaf.
    const BYTES: usize;
    /// The value whose bytes are all zero.
    const ZERO: Self;

    fn read_from(bytes: &[u8]) -> Self;

    fn write_to(&self, bytes: &mut [u8]);
}

impl Value for u64 {
    const BYTES: usize = 8;
    const ZERO: Self = 0;

    /// A single load, so that the cache misses of consecutive reads overlap.
    #[inline]
    fn read_from(bytes: &[u8]) -> Self {
        Self::from_le_bytes(bytes.as_chunks().0[0])
    }

    #[inline]
    fn write_to(&self, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.to_le_bytes());
    }
}

/// A tree of fixed depth over `CAPACITY` values. Offsets are taken modulo `CAPACITY`.
pub(super) trait Subtree: Clone + Default {
    type Value: Value;
    const CAPACITY: usize;

    fn get_value(&self, offset: usize) -> Self::Value;

    /// `changes` are pairs of an offset and a value, sorted by offset.
    fn set_values(&mut self, changes: &[(u32, Self::Value)]);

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

pub(super) struct Leaf<V> {
    bytes: [u8; NODE_BYTES],
    hash: OnceLock<Hash>,
    value_type: PhantomData<V>,
}

impl<V> Default for Leaf<V> {
    fn default() -> Self {
        Self { bytes: [0; NODE_BYTES], hash: OnceLock::new(), value_type: PhantomData }
    }
}

/// A node is cloned only to be changed, so the clone has no hash.
impl<V> Clone for Leaf<V> {
    fn clone(&self) -> Self {
        Self { bytes: self.bytes, hash: OnceLock::new(), value_type: PhantomData }
    }
}

impl<V: Value> Subtree for Leaf<V> {
    type Value = V;
    const CAPACITY: usize = NODE_BYTES / V::BYTES;

    #[inline]
    fn get_value(&self, offset: usize) -> V {
        V::read_from(&self.bytes[offset % Self::CAPACITY * V::BYTES..][..V::BYTES])
    }

    fn set_values(&mut self, changes: &[(u32, V)]) {
        self.hash.take();
        for (offset, value) in changes {
            let start = *offset as usize % Self::CAPACITY * V::BYTES;
            value.write_to(&mut self.bytes[start..][..V::BYTES]);
        }
    }

    fn get_hash(&self) -> Option<Hash> {
        self.hash.get().copied()
    }

    fn hash_nodes(nodes: &[&Self]) {
        let hashes =
            hash_preimages(nodes.len(), |index, bytes| bytes.copy_from_slice(&nodes[index].bytes));
        nodes.iter().zip(hashes).for_each(|(node, hash)| _ = node.hash.set(hash));
    }
}

/// A child exists once one of its values is set. The preimage has room for 16 hashes, with zeros
/// for each absent child.
pub(super) struct Branch<Child, const CHILD_COUNT: usize = 16> {
    children: [Option<Arc<Child>>; CHILD_COUNT],
    hash: OnceLock<Hash>,
}

impl<Child, const CHILD_COUNT: usize> Default for Branch<Child, CHILD_COUNT> {
    fn default() -> Self {
        Self { children: [const { None }; CHILD_COUNT], hash: OnceLock::new() }
    }
}

/// Like the clone of a [`Leaf`].
impl<Child, const CHILD_COUNT: usize> Clone for Branch<Child, CHILD_COUNT> {
    fn clone(&self) -> Self {
        Self { children: self.children.clone(), hash: OnceLock::new() }
    }
}

impl<Child: Subtree, const CHILD_COUNT: usize> Branch<Child, CHILD_COUNT> {
    fn get_child_index(offset: usize) -> usize {
        offset / Child::CAPACITY % CHILD_COUNT
    }
}

impl<Child: Subtree, const CHILD_COUNT: usize> Subtree for Branch<Child, CHILD_COUNT> {
    type Value = Child::Value;
    const CAPACITY: usize = Child::CAPACITY * CHILD_COUNT;

    #[inline]
    fn get_value(&self, offset: usize) -> Self::Value {
        let child = self.children[Self::get_child_index(offset)].as_ref();
        child.map_or(Value::ZERO, |child| child.get_value(offset))
    }

    fn set_values(&mut self, changes: &[(u32, Self::Value)]) {
        self.hash.take();
        let get_subtree = |change: &(u32, _)| change.0 as usize / Child::CAPACITY;
        for group in changes.chunk_by(|left, right| get_subtree(left) == get_subtree(right)) {
            let child = &mut self.children[Self::get_child_index(group[0].0 as usize)];
            Arc::make_mut(child.get_or_insert_default()).set_values(group);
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

/// The part of the sorted `changes` that falls in the page at `page_index`.
pub(super) fn select_page_changes<Page: Subtree>(
    changes: &[(u32, Page::Value)],
    page_index: usize,
) -> &[(u32, Page::Value)] {
    let find_start = |page_index| {
        changes.partition_point(|change| (change.0 as usize) < page_index * Page::CAPACITY)
    };
    &changes[find_start(page_index)..find_start(page_index + 1)]
}
