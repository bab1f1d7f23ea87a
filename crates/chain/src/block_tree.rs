//! The bodies of the executed blocks above the ledger's finalized state, and the cap on forks.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use slotfin_ledger::ExecutedBlock;
use slotfin_types::{BlockHeader, Hash, NodeIndex};

/// The cap on the number of forks.
const MAX_LEAF_COUNT: usize = 32;
/// The number of finalized headers that can be found by root alone.
const RECENT_HEADER_COUNT: usize = 256;

pub(crate) struct BlockTree {
    /// The block of the ledger's finalized state.
    base_root: Hash,
    base_header: BlockHeader,
    /// The last ancestors of the base, parents first.
    recent_headers: VecDeque<(Hash, BlockHeader)>,
    blocks: BTreeMap<Hash, ExecutedBlock>,
    /// The parent's root and the root of each block.
    edges: BTreeSet<(Hash, Hash)>,
    leaves: BTreeSet<Hash>,
    /// The value of `insertion_count` when each block was inserted.
    insertion_indexes: BTreeMap<Hash, u64>,
    insertion_count: u64,
    payment_count: usize,
}

impl BlockTree {
    pub fn new(base_header: BlockHeader) -> Self {
        Self {
            base_root: base_header.compute_root(),
            base_header,
            recent_headers: VecDeque::new(),
            blocks: BTreeMap::new(),
            edges: BTreeSet::new(),
            leaves: BTreeSet::new(),
            insertion_indexes: BTreeMap::new(),
            insertion_count: 0,
            payment_count: 0,
        }
    }

    pub fn get_base_root(&self) -> Hash {
        self.base_root
    }

    pub fn get_base_header(&self) -> BlockHeader {
        self.base_header
    }

    /// Whether `root` is the base or one of its held descendants.
    pub fn contains(&self, root: &Hash) -> bool {
        *root == self.base_root || self.blocks.contains_key(root)
    }

    pub fn get_block(&self, root: &Hash) -> Option<&ExecutedBlock> {
        self.blocks.get(root)
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn get_payment_count(&self) -> usize {
        self.payment_count
    }

    /// The number of blocks in the longest branch.
    pub fn compute_depth(&self) -> u64 {
        let heights = self.leaves.iter().map(|root| self.blocks[root].block.header.height);
        heights.max().map_or(0, |height| height.0 - self.base_header.height.0)
    }

    /// Searches the held blocks, the base and its recent ancestors.
    pub fn find_header(&self, root: &Hash) -> Option<BlockHeader> {
        if *root == self.base_root {
            return Some(self.base_header);
        }
        self.blocks.get(root).map(|executed| executed.block.header).or_else(|| {
            let mut recent_headers = self.recent_headers.iter().rev();
            recent_headers.find(|(recent, _)| recent == root).map(|(_, header)| *header)
        })
    }

    /// The block of `root`, then its ancestors above the base.
    pub fn iter_ancestors(&self, root: &Hash) -> impl Iterator<Item = &ExecutedBlock> + use<'_> {
        let get_parent = |child: &&ExecutedBlock| self.blocks.get(&child.block.header.parent_root);
        std::iter::successors(self.blocks.get(root), get_parent)
    }

    /// The blocks from above the base to `root`, parents first.
    pub fn list_chain(&self, root: &Hash) -> Vec<ExecutedBlock> {
        let mut chain: Vec<_> = self.iter_ancestors(root).cloned().collect();
        chain.reverse();
        chain
    }

    /// All held blocks, parents first.
    pub fn list_blocks(&self) -> Vec<ExecutedBlock> {
        let mut blocks: Vec<_> = self.blocks.values().cloned().collect();
        blocks.sort_by_key(|executed| executed.block.header.height);
        blocks
    }

    /// Whether `root` is `ancestor` or a held descendant of it.
    pub fn is_descendant(&self, root: &Hash, ancestor: &Hash) -> bool {
        root == ancestor
            || self.iter_ancestors(root).any(|child| child.block.header.parent_root == *ancestor)
    }

    /// Adds a child of the base or of a held block.
    pub fn insert_block(&mut self, executed: ExecutedBlock) {
        let (root, parent_root) = (executed.root, executed.block.header.parent_root);
        if self.contains(&parent_root) && !self.contains(&root) {
            self.payment_count += executed.ids.len();
            self.edges.insert((parent_root, root));
            self.leaves.remove(&parent_root);
            self.leaves.insert(root);
            self.insertion_indexes.insert(root, self.insertion_count);
            self.insertion_count += 1;
            self.blocks.insert(root, executed);
        }
    }

    /// Makes the last block of `chain`, a result of `list_chain`, the base. Drops the other forks.
    pub fn advance_base(&mut self, chain: &[ExecutedBlock]) {
        let Some(last) = chain.last() else { return };
        let blocks = self.list_blocks();
        let old = std::mem::replace(self, Self::new(last.block.header));
        self.recent_headers = old.recent_headers;
        self.recent_headers.push_back((old.base_root, old.base_header));
        self.recent_headers.extend(chain.iter().map(|entry| (entry.root, entry.block.header)));
        self.recent_headers.pop_back();
        self.recent_headers.drain(..self.recent_headers.len().saturating_sub(RECENT_HEADER_COUNT));
        blocks.into_iter().for_each(|executed| self.insert_block(executed));
    }

    /// Removes one leaf if there are too many, or if the blocks that lead to none of
    /// `pinned_roots` hold more than `max_payment_count` payments. It takes the leaf that was
    /// inserted first, never the one with the lowest slot: that may be the start of a branch that is
    /// being imported. If there are too many leaves, the proposer with the most loses one.
    pub fn evict_leaf(&mut self, pinned_roots: &[Hash], max_payment_count: usize) -> Option<Hash> {
        let has_excess_leaves = self.leaves.len() > MAX_LEAF_COUNT;
        if !has_excess_leaves && self.payment_count <= max_payment_count {
            return None;
        }
        let (mut retained_roots, mut retained_payment_count) = (BTreeSet::new(), 0);
        for root in pinned_roots {
            let added =
                self.iter_ancestors(root).take_while(|entry| retained_roots.insert(entry.root));
            retained_payment_count += added.map(|executed| executed.ids.len()).sum::<usize>();
        }
        if !has_excess_leaves && self.payment_count - retained_payment_count <= max_payment_count {
            return None;
        }
        let leaves = self.leaves.difference(&retained_roots).map(|root| &self.blocks[root]);
        let mut leaf_counts = BTreeMap::<NodeIndex, usize>::new();
        for leaf in leaves.clone() {
            *leaf_counts.entry(leaf.block.header.proposer).or_default() += 1;
        }
        let rank_leaf = |leaf: &&ExecutedBlock| {
            let leaf_count = has_excess_leaves.then(|| leaf_counts[&leaf.block.header.proposer]);
            (leaf_count, Reverse(self.insertion_indexes[&leaf.root]))
        };
        let root = leaves.max_by_key(rank_leaf)?.root;
        self.remove_leaf(&root);
        Some(root)
    }

    fn remove_leaf(&mut self, root: &Hash) {
        let Some(executed) = self.blocks.remove(root) else { return };
        let parent_root = executed.block.header.parent_root;
        self.payment_count -= executed.ids.len();
        self.leaves.remove(root);
        self.insertion_indexes.remove(root);
        self.edges.remove(&(parent_root, *root));
        let next_edge = self.edges.range((parent_root, Hash::default())..).next();
        if parent_root != self.base_root && next_edge.is_none_or(|edge| edge.0 != parent_root) {
            self.leaves.insert(parent_root);
        }
    }
}
