//! The saved lock with its unfinalized ancestors, against which a new finality proof is checked.

use std::sync::Arc;

use slotfin_storage::CertifiedCheckpoint;
use slotfin_types::{Block, BlockHeader, Epoch, Hash, Height};

use crate::ChainError;

/// A state sync drops the lock's blocks from the tree, so their roots are kept here.
pub(crate) struct LockedChain {
    lock: CertifiedCheckpoint,
    height: Height,
    /// From the lock's block down to the finalized tip of the time.
    roots: Vec<Hash>,
}

impl LockedChain {
    /// `None` unless `blocks` link `lock` to `tip`.
    pub fn new(
        lock: CertifiedCheckpoint,
        blocks: &[Arc<Block>],
        tip: &BlockHeader,
    ) -> Option<Self> {
        let parent_roots = std::collections::BTreeMap::from_iter(
            blocks.iter().map(|block| (block.header.compute_root(), block.header.parent_root)),
        );
        let (tip_root, mut roots) = (tip.compute_root(), vec![lock.checkpoint.root]);
        while roots.last() != Some(&tip_root) {
            roots.push(*parent_roots.get(roots.last()?)?);
        }
        Some(Self { lock, height: tip.height + (roots.len() as u64 - 1), roots })
    }

    /// Fails if `finality`, which is not below the tip, has a lower round than the lock and is no ancestor
    /// of it. R5 would then forbid every vote on the finalized chain. The keys of an epoch before
    /// `current_epoch` can sign any round, and a handover replaces its locks.
    pub fn check_finality(
        &self,
        finality: &CertifiedCheckpoint,
        current_epoch: Epoch,
    ) -> Result<(), ChainError> {
        let (checkpoint, lock) = (finality.checkpoint, self.lock.checkpoint);
        if checkpoint.round.to_epoch() < current_epoch
            || checkpoint.round >= lock.round
            || self.roots.contains(&checkpoint.root)
        {
            return Ok(());
        }
        Err(ChainError::ConflictingFinality {
            root: checkpoint.root,
            local_root: lock.root,
            local_height: self.height,
            proofs: Box::new([Some(self.lock.clone()), Some(finality.clone())]),
        })
    }
}
