//! Check 1: no two nodes finalize different blocks at one height, and the chain is linked.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::Height;

use super::{Check, Violation, ViolationList};
use crate::history::{BlockSample, StatusSample};

/// Compares every finalized root that any node reported, in a block or in a status.
pub fn check_agreement(blocks: &[BlockSample], statuses: &[StatusSample]) -> Vec<Violation> {
    let mut violations = ViolationList::new(Check::Agreement);
    let claims: BTreeSet<_> = statuses
        .iter()
        .map(|status| (status.finalized_height, status.node, status.finalized_root))
        .chain(blocks.iter().map(|block| (block.height, block.node, block.root)))
        .collect();
    let mut first_claims = BTreeMap::new();
    for (height, node, root) in claims {
        let (first_node, first_root) = *first_claims.entry(height).or_insert((node, root));
        if root != first_root {
            violations.push(format!(
                "at height {height}, node {first_node} finalized {first_root} and node {node} \
                 finalized {root}"
            ));
        }
    }

    let mut chain = BTreeMap::new();
    for block in blocks {
        let first: &BlockSample = chain.entry(block.height).or_insert(block);
        if first.root == block.root
            && (first.slot, first.parent_root) != (block.slot, block.parent_root)
        {
            violations.push(format!(
                "nodes {} and {} report different slots or parent roots for block {}",
                first.node, block.node, block.root
            ));
        }
    }
    for (&height, block) in chain.range(Height(1)..) {
        if let Some((_, parent_root)) = first_claims.get(&(height - 1))
            && *parent_root != block.parent_root
        {
            violations.push(format!(
                "at height {height}, node {} reports parent_root {}, expected {parent_root}",
                block.node, block.parent_root
            ));
        }
        if let Some(parent) = chain.get(&(height - 1)).filter(|parent| parent.slot >= block.slot) {
            violations.push(format!(
                "the block at height {height} has slot {}, not after its parent's slot {}",
                block.slot, parent.slot
            ));
        }
    }
    violations.into_vec()
}
