//! The tree of executed blocks above the finalized tip.

mod build;
mod import;
mod replay;

pub use build::Inclusion;

use std::collections::BTreeMap;
use std::sync::Arc;

use slotfin_types::{
    Block, BlockHeader, ChainSpec, Hash, PaymentId, SignedChange, Slot, ValidatorSets,
};

use crate::execution::{Execution, ParentState};
use crate::snapshot::Snapshot;
use crate::snapshot::StateDifference;
use crate::state::{
    EpochCommitment, FinalizedState, Overlay, StateChanges, StateReader, StateVersion,
    UnfinalizedBlocks,
};

/// A valid block whose overlay the ledger holds.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    /// The root of the header.
    pub root: Hash,
    /// The header and the body.
    pub block: Arc<Block>,
    /// The id of each payment.
    pub ids: Arc<Vec<PaymentId>>,
    /// [`crate::PreparedPayment::get_account_indexes`] of each payment.
    pub account_indexes: Arc<Vec<[Option<u32>; 2]>>,
    /// The nodes of the tree of `payments_root` over each 32 consecutive leaves.
    pub chunk_roots: Arc<Vec<Hash>>,
}

/// Why a block was not executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The ledger does not hold the block's parent.
    #[error("parent_root is neither the finalized tip nor an imported block")]
    UnknownParent,
    /// The parent is a terminal block that is not known to be finalized.
    #[error("parent_root ends its epoch, and no handover proof for it is known")]
    UnknownEpoch,
    /// The supplied payments are wrong. The block itself may be valid.
    #[error("the payments do not match payment_count and payments_root")]
    BodyMismatch,
    /// No body makes this header valid.
    #[error("invalid block: {0}")]
    Invalid(String),
}

/// When a block's `parent_state_root` is compared with this node's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateRootCheck {
    /// Before the block is executed.
    Immediate,
    /// With a finalized descendant that the caller imports next, so that a run of finalized blocks
    /// hashes each changed balance once.
    Deferred,
}

/// The state on which a block executes, with the block's epoch.
struct Parent {
    version: Arc<StateVersion>,
    spec: Arc<ChainSpec>,
}

/// The finalized state, and an overlay for each imported descendant of the finalized tip.
pub struct Ledger {
    sets: ValidatorSets,
    /// An accepted change, and the first slot in which this node's own block holds it.
    pending_change: Option<(Arc<SignedChange>, Slot)>,
    finalized: StateReader,
    finalized_root: Hash,
    overlays: BTreeMap<Hash, Overlay>,
}

impl Ledger {
    /// A ledger without unfinalized blocks.
    pub fn new(sets: impl Into<ValidatorSets>, state: FinalizedState) -> Self {
        let finalized_root = state.get_header().compute_root();
        Self {
            sets: sets.into(),
            pending_change: None,
            finalized: StateReader::new(state),
            finalized_root,
            overlays: BTreeMap::new(),
        }
    }

    /// A reader that follows the finalized tip.
    pub fn get_reader(&self) -> StateReader {
        self.finalized.clone()
    }

    /// The header of the finalized tip.
    pub fn get_finalized_header(&self) -> BlockHeader {
        self.finalized.get_finalized_header()
    }

    /// The state at the finalized tip. Takes constant time.
    pub fn take_snapshot(&self) -> Snapshot {
        Snapshot::new(self.finalized.lock_state().version.clone())
    }

    /// The state root after the finalized tip or an imported block. The result is cached.
    pub fn compute_state_root(&self, root: &Hash) -> Option<Hash> {
        self.get_version(root).ok().map(|version| version.compute_root())
    }

    /// The header of the finalized tip or an imported block.
    pub fn get_header(&self, root: &Hash) -> Option<BlockHeader> {
        let header = self.overlays.get(root).map(|overlay| overlay.header);
        header.or_else(|| (*root == self.finalized_root).then(|| self.get_finalized_header()))
    }

    /// By how much the imported block `root` raises [`crate::StateSize::count_charged_accounts`],
    /// without the accounts that its freezes create.
    pub fn count_new_accounts(&self, root: &Hash) -> usize {
        self.overlays.get(root).map_or(0, |Overlay { effects, .. }| {
            let StateChanges { accounts, records } = &effects.changes;
            accounts.new_keys.len() - effects.exempt_account_count + records.new_charge as usize
        })
    }

    /// Drops an imported block, and its descendants if it has any.
    pub fn remove_block(&mut self, root: &Hash) {
        self.overlays.remove(root);
        self.remove_detached_overlays();
        self.publish_overlays();
    }

    /// Makes an imported child of the finalized tip the new tip, and drops the other forks.
    pub fn finalize_block(&mut self, root: &Hash) -> Result<(), BlockError> {
        let is_child = |overlay: &&Overlay| overlay.header.parent_root == self.finalized_root;
        let overlay = self.overlays.get(root).filter(is_child).ok_or(BlockError::UnknownParent)?;
        self.finalized.advance_to(overlay.get_version().clone(), Some(&overlay.effects.changes));
        self.finalized_root = *root;
        self.remove_block(root);
        Ok(())
    }

    /// Advances the finalized state by a `difference` from it or from an ancestor, and drops all
    /// unfinalized blocks. It indexes only the new accounts, records and ids.
    pub fn apply_difference(&mut self, difference: &StateDifference) {
        self.advance_state(difference.target.version.clone(), None);
    }

    /// `descendant` is the verified state after a finalized descendant of the tip.
    fn advance_state(&mut self, descendant: Arc<StateVersion>, changes: Option<&StateChanges>) {
        self.overlays.clear();
        self.finalized_root = descendant.header.compute_root();
        self.finalized.advance_to(descendant, changes);
        self.publish_overlays();
    }

    fn publish_overlays(&self) {
        self.finalized
            .set_unfinalized_blocks(UnfinalizedBlocks::from_overlays(self.overlays.values()));
    }

    fn remove_detached_overlays(&mut self) {
        let mut links: Vec<_> = self
            .overlays
            .iter()
            .map(|(root, overlay)| (overlay.header.height, *root, overlay.header.parent_root))
            .collect();
        links.sort_unstable();
        for (_, root, parent_root) in links {
            if parent_root != self.finalized_root && !self.overlays.contains_key(&parent_root) {
                self.overlays.remove(&root);
            }
        }
    }

    fn get_version(&self, root: &Hash) -> Result<Arc<StateVersion>, BlockError> {
        if *root == self.finalized_root {
            return Ok(self.finalized.lock_state().version.clone());
        }
        let overlay = self.overlays.get(root).ok_or(BlockError::UnknownParent)?;
        Ok(overlay.get_version().clone())
    }

    /// The overlays with payments among `root` and its ancestors.
    fn iter_nonempty_overlays(&self, root: &Hash) -> impl Iterator<Item = &Overlay> {
        let get_parent = |overlay: &&Overlay| self.overlays.get(&overlay.header.parent_root);
        std::iter::successors(self.overlays.get(root), get_parent)
            .filter(|overlay| overlay.header.payment_count > 0)
    }

    fn with_parent_state<T>(
        &self,
        header: &BlockHeader,
        Parent { version, spec }: &Parent,
        action: impl FnOnce(&ParentState) -> T,
    ) -> T {
        // Only the ledger writes the state, so holding the read lock delays no other thread.
        let finalized = self.finalized.lock_state();
        let overlays = self.iter_nonempty_overlays(&header.parent_root).collect();
        action(&ParentState { spec, version, finalized: &finalized, overlays })
    }

    fn insert_overlay(
        &mut self,
        block: Arc<Block>,
        Execution { effects, tree, account_indexes, .. }: Execution,
        Parent { version, spec }: Parent,
    ) -> ExecutedBlock {
        let (root, ids) = (block.header.compute_root(), effects.ids.clone());
        let commitment = EpochCommitment::for_block(&version, &spec);
        self.overlays
            .entry(root)
            .or_insert_with(|| Overlay::new(&block, commitment, effects, version));
        self.publish_overlays();
        let (account_indexes, chunk_roots) = (account_indexes.into(), tree.chunk_roots.into());
        ExecutedBlock { root, block, ids, account_indexes, chunk_roots }
    }
}
