//! Stake-weighted LMD-GHOST over the finalized tip and its validated descendants.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::{
    Bitfield, BlockHeader, Checkpoint, Hash, Membership, PartialCertificate, Slot, Verified,
};

/// The block tree and each validator's latest vote. The head depends only on the set of blocks
/// and votes, never on their arrival order.
#[derive(Debug)]
pub struct ForkChoice {
    blocks: BTreeMap<Hash, BlockHeader>,
    /// The validators whose highest-round vote has each target. The block may arrive later.
    latest_votes: BTreeMap<Checkpoint, Bitfield>,
}

impl ForkChoice {
    /// Starts with the finalized tip alone.
    pub fn new(finalized: BlockHeader) -> Self {
        Self {
            blocks: BTreeMap::from([(finalized.compute_root(), finalized)]),
            latest_votes: BTreeMap::new(),
        }
    }

    /// The header of a held block.
    pub fn get_header(&self, root: &Hash) -> Option<&BlockHeader> {
        self.blocks.get(root)
    }

    /// Adds a validated block.
    pub fn add_block(&mut self, header: BlockHeader) {
        self.blocks.insert(header.compute_root(), header);
    }

    /// Removes a block that has no children.
    pub fn remove_block(&mut self, root: &Hash) {
        self.blocks.remove(root);
    }

    /// Keeps only `finalized` and its descendants.
    pub fn prune_to(&mut self, finalized: BlockHeader) {
        self.add_block(finalized);
        let kept: BTreeSet<_> =
            self.list_subtree(finalized.compute_root()).iter().map(|(root, _)| **root).collect();
        self.blocks.retain(|root, _| kept.contains(root));
    }

    /// Whether the block `root` is held, and is `ancestor` or one of its descendants.
    pub fn descends_from(&self, mut root: Hash, ancestor: Hash) -> bool {
        while let Some(header) = self.blocks.get(&root) {
            if root == ancestor {
                return true;
            }
            root = header.parent_root;
        }
        false
    }

    /// Forgets the votes of an epoch that has ended.
    pub fn clear_votes(&mut self) {
        self.latest_votes.clear();
    }

    /// Records votes. Of two votes of one validator in one round, the higher target root stands.
    pub fn add_votes(&mut self, partial: &Verified<PartialCertificate>) {
        let mut signers = partial.signers.clone();
        self.latest_votes.retain(|target, voters| {
            if *target < partial.vote.target {
                voters.remove_all(&partial.signers);
            } else {
                signers = signers.difference(voters);
            }
            !voters.is_empty()
        });
        if !signers.is_empty() {
            self.latest_votes.entry(partial.vote.target).or_default().insert_all(&signers);
        }
    }

    /// `start` and its descendants, parents first.
    fn list_subtree(&self, start: Hash) -> Vec<(&Hash, &BlockHeader)> {
        let mut blocks: Vec<_> = self.blocks.iter().collect();
        blocks.sort_by_key(|(_, header)| header.height);
        let mut roots = BTreeSet::from([start]);
        blocks.retain(|(root, header)| {
            **root == start || (roots.contains(&header.parent_root) && roots.insert(**root))
        });
        blocks
    }

    /// The head among the descendants of `lock_root` up to `max_slot`. Between subtrees of equal
    /// stake, the later slot wins, then the higher root.
    pub fn find_head(&self, membership: &Membership, lock_root: Hash, max_slot: Slot) -> Hash {
        let subtree = self.list_subtree(lock_root);
        let is_unforked =
            subtree.is_sorted_by(|(_, parent), (_, child)| parent.height < child.height);
        if is_unforked {
            return subtree
                .iter()
                .rfind(|(_, header)| header.slot <= max_slot)
                .map_or(lock_root, |(root, _)| **root);
        }
        let mut weights = BTreeMap::<Hash, u64>::new();
        for (target, voters) in &self.latest_votes {
            *weights.entry(target.root).or_default() += membership.sum_validator_stake(voters).0;
        }
        let mut best_children = BTreeMap::<Hash, (u64, Slot, Hash)>::new();
        for (root, header) in subtree.into_iter().rev() {
            let weight = weights.get(root).copied().unwrap_or(0);
            *weights.entry(header.parent_root).or_default() += weight;
            if header.slot <= max_slot {
                let best_child = best_children.entry(header.parent_root).or_default();
                *best_child = (*best_child).max((weight, header.slot, *root));
            }
        }
        let mut head = lock_root;
        while let Some((_, _, child)) = best_children.get(&head) {
            head = *child;
        }
        head
    }
}
