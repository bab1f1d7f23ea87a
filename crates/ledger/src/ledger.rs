//! The tree of executed blocks above the finalized tip, and the validity rules of a block.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotfin_types::{
    Block, BlockHeader, ChainSpec, Hash, MAX_EXPIRY_SLOTS, NodeIndex, PaymentId, SignedChange,
    Slot, ValidatorSets,
};

use crate::execution::{Execution, ParentState, execute_candidates};
use crate::prepared::{PreparedPayment, prepare_payments};
use crate::snapshot::Snapshot;
use crate::state::{EpochCommitment, FinalizedState, Overlay, StateReader, StateVersion};

const MAX_UNFINALIZED_NONEMPTY_BLOCKS: usize = 3;

/// A valid block whose overlay the ledger holds.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    /// The root of the header.
    pub root: Hash,
    /// The header and the body.
    pub block: Arc<Block>,
    /// The id of each payment.
    pub ids: Arc<Vec<PaymentId>>,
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

    /// Replaces the finalized state with a later one, and drops all unfinalized blocks.
    pub fn install_state(&mut self, state: FinalizedState) {
        self.overlays.clear();
        self.finalized_root = state.get_header().compute_root();
        let previous_state = std::mem::replace(&mut *self.finalized.lock_state_mut(), state);
        drop(previous_state);
    }

    /// Sets the verified, accepted change with which proposed blocks are rebuilt. This node's own
    /// blocks hold it from `first_slot` on.
    pub fn set_pending_change(&mut self, signed: Arc<SignedChange>, first_slot: Slot) {
        self.pending_change = Some((signed, first_slot));
    }

    /// Keeps the pending change out of this node's own blocks through `slot`.
    pub fn defer_change(&mut self, slot: Slot) {
        if let Some((_, first_slot)) = &mut self.pending_change {
            *first_slot = slot + 1;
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

    /// Builds and imports a block of at most `max_count` payments from the groups that
    /// `select_groups` returns. Its argument tells whether the block may hold a payment. Returns the
    /// block and, for each group, whether the block holds any of its payments.
    pub fn build_block<'a>(
        &mut self,
        slot: Slot,
        proposer: NodeIndex,
        parent_root: Hash,
        max_count: usize,
        select_groups: impl FnOnce(&dyn Fn(&PreparedPayment) -> bool) -> Vec<&'a [PreparedPayment]>,
    ) -> Result<(ExecutedBlock, Vec<bool>), BlockError> {
        let version = self.get_version(&parent_root)?;
        let header = BlockHeader {
            slot,
            height: version.header.height + 1,
            parent_root,
            proposer,
            parent_state_root: version.compute_root(),
            ..BlockHeader::default()
        };
        let parent = self.check_header(&header, StateRootCheck::Immediate)?;
        let change = (self.pending_change.clone())
            .filter(|(signed, first_slot)| {
                *first_slot <= slot && check_change(signed, slot, &parent).is_ok()
            })
            .map(|(signed, _)| signed);
        let change_count = u32::from(change.is_some());
        let max_count =
            max_count.min((parent.spec.set.parameters.max_block_payments - change_count) as usize);
        let has_backlog = self.has_unfinalized_backlog(&parent_root);
        let mut execution = self.with_parent_state(&header, &parent.version, |state| {
            let groups = match has_backlog {
                true => Vec::new(),
                false => select_groups(&|prepared| state.is_includable(slot, prepared)),
            };
            execute_candidates(state, slot, &groups, max_count, change)
        });
        let used_groups = std::mem::take(&mut execution.used_groups);
        let header = BlockHeader {
            payment_count: execution.payments.len() as u32 + change_count,
            payments_root: execution.payments_root,
            ..header
        };
        Ok((self.insert_overlay(header, execution, parent), used_groups))
    }

    /// Whether a child of `parent_root` is proposed empty (R15): without finality, more payments
    /// would only grow the unfinalized chain.
    fn has_unfinalized_backlog(&self, parent_root: &Hash) -> bool {
        self.iter_nonempty_overlays(parent_root).count() >= MAX_UNFINALIZED_NONEMPTY_BLOCKS
    }

    /// Whether the imported block `root` could have held one of `payments`, and does not.
    pub fn omits_any_payment<'a>(
        &self,
        root: &Hash,
        mut payments: impl Iterator<Item = &'a PreparedPayment>,
    ) -> bool {
        let Some(BlockHeader { slot, parent_root, .. }) =
            self.overlays.get(root).map(|overlay| overlay.header)
        else {
            return false;
        };
        let Ok(version) = self.get_version(&parent_root) else { return false };
        let (finalized, overlays) =
            (self.finalized.lock_state(), self.iter_nonempty_overlays(root).collect());
        let state = ParentState { version: &version, finalized: &finalized, overlays };
        !self.has_unfinalized_backlog(&parent_root)
            && payments.any(|prepared| state.is_includable(slot, prepared))
    }

    /// Imports a block whose manifest resolved to `groups`.
    pub fn import_candidates(
        &mut self,
        header: &BlockHeader,
        groups: &[&[PreparedPayment]],
    ) -> Result<ExecutedBlock, BlockError> {
        let parent = self.check_header(header, StateRootCheck::Immediate)?;
        let mut execution = self.execute_body(header, &parent, groups, None);
        if !is_committed(header, &execution)
            && let Some((signed, _)) = &self.pending_change
            && check_change(signed, header.slot, &parent).is_ok()
        {
            execution = self.execute_body(header, &parent, groups, Some(signed.clone()));
        }
        if !is_committed(header, &execution) {
            return Err(BlockError::BodyMismatch);
        }
        Ok(self.insert_overlay(*header, execution, parent))
    }

    /// Imports a block from its full body. The caller has checked the signatures with
    /// `PaymentPool::has_valid_signatures`, or holds a finality proof that covers the block.
    /// It has also verified the block's change, if there is one.
    pub fn import_block(&mut self, block: Arc<Block>) -> Result<ExecutedBlock, BlockError> {
        let payments =
            prepare_payments(&self.sets.get_latest().chain_id, &self.finalized, &block.payments);
        self.import_prepared_block(&block, &payments, StateRootCheck::Immediate)
    }

    /// Like [`Self::import_block`], with the block's `payments` prepared on another thread.
    pub fn import_prepared_block(
        &mut self,
        block: &Block,
        payments: &[PreparedPayment],
        root_check: StateRootCheck,
    ) -> Result<ExecutedBlock, BlockError> {
        let header = block.header;
        let parent = self.check_header(&header, root_check)?;
        if block.payments.len() + usize::from(block.change.is_some())
            != header.payment_count as usize
        {
            return Err(BlockError::BodyMismatch);
        }

        let execution = self.execute_body(&header, &parent, &[payments], block.change.clone());
        if !is_committed(&header, &execution) || execution.outcomes != block.outcomes {
            return Err(match block.has_committed_body() {
                true => BlockError::Invalid(describe_violation(block, &execution)),
                false => BlockError::BodyMismatch,
            });
        }
        block.change.iter().try_for_each(|signed| check_change(signed, header.slot, &parent))?;
        Ok(self.insert_overlay(header, execution, parent))
    }

    /// The number of accounts that the imported block `root` creates.
    pub fn count_new_accounts(&self, root: &Hash) -> usize {
        self.overlays.get(root).map_or(0, |overlay| overlay.effects.new_keys.len())
    }

    /// Drops an imported block, and its descendants if it has any.
    pub fn remove_block(&mut self, root: &Hash) {
        self.overlays.remove(root);
        self.remove_detached_overlays();
    }

    /// Makes an imported child of the finalized tip the new tip, and drops the other forks.
    pub fn finalize_block(&mut self, root: &Hash) -> Result<(), BlockError> {
        let is_child = |overlay: &&Overlay| overlay.header.parent_root == self.finalized_root;
        let overlay = self.overlays.get(root).filter(is_child).ok_or(BlockError::UnknownParent)?;
        // The new version is derived before the write lock, and the old one dropped after it.
        overlay.get_version();
        let previous_version = self.finalized.lock_state_mut().apply_overlay(overlay);
        drop(previous_version);
        self.finalized_root = *root;
        self.remove_block(root);
        Ok(())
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

    /// The spec of the children of the block `root`, whose state is `version`.
    fn get_child_spec(&self, root: &Hash, version: &StateVersion) -> Option<Arc<ChainSpec>> {
        let epoch = version.get_epoch();
        let is_terminal = self.overlays.get(root).is_some_and(|overlay| overlay.is_terminal);
        (self.sets.get_for_epoch(epoch + 1).filter(|next| next.anchor.root == *root))
            .or_else(|| self.sets.get_for_epoch(epoch).filter(|_| !is_terminal))
    }

    /// Checks the rules that need no body.
    fn check_header(
        &self,
        header: &BlockHeader,
        root_check: StateRootCheck,
    ) -> Result<Parent, BlockError> {
        let parent = self.get_version(&header.parent_root)?;
        let spec =
            self.get_child_spec(&header.parent_root, &parent).ok_or(BlockError::UnknownEpoch)?;
        let BlockHeader { slot, height, payment_count, parent_state_root, .. } = *header;
        let max_count = spec.set.parameters.max_block_payments;
        Err(BlockError::Invalid(if slot <= parent.header.slot {
            format!("slot is {slot}, expected more than the parent's {}", parent.header.slot)
        } else if height != parent.header.height + 1 {
            format!("height is {height}, expected {}", parent.header.height + 1)
        } else if payment_count > max_count {
            format!("payment_count is {payment_count}, expected at most {max_count}")
        } else if root_check == StateRootCheck::Immediate
            && parent_state_root != parent.compute_root()
        {
            format!("parent_state_root is {parent_state_root}, expected {}", parent.compute_root())
        } else {
            return Ok(Parent { version: parent, spec });
        }))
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
        version: &StateVersion,
        action: impl FnOnce(&ParentState) -> T,
    ) -> T {
        // Only the ledger writes the state, so holding the read lock delays no other thread.
        let finalized = self.finalized.lock_state();
        let overlays = self.iter_nonempty_overlays(&header.parent_root).collect();
        action(&ParentState { version, finalized: &finalized, overlays })
    }

    fn execute_body(
        &self,
        header: &BlockHeader,
        parent: &Parent,
        groups: &[&[PreparedPayment]],
        change: Option<Arc<SignedChange>>,
    ) -> Execution {
        let max_count = header.payment_count.saturating_sub(change.is_some().into());
        self.with_parent_state(header, &parent.version, |state| {
            execute_candidates(state, header.slot, groups, max_count as usize, change)
        })
    }

    fn insert_overlay(
        &mut self,
        header: BlockHeader,
        execution: Execution,
        Parent { version, spec }: Parent,
    ) -> ExecutedBlock {
        let Execution { payments, outcomes, change, effects, .. } = execution;
        let (root, ids) = (header.compute_root(), effects.ids.clone());
        let block = Arc::new(Block { header, payments, outcomes, change });
        let commitment = match spec.epoch == version.get_epoch() {
            true => version.commitment,
            false => Some(EpochCommitment { epoch: spec.epoch, set_hash: spec.set.compute_hash() }),
        };
        self.overlays
            .entry(root)
            .or_insert_with(|| Overlay::new(&block, commitment, effects, version));
        ExecutedBlock { root, block, ids }
    }
}

/// Checks that a block of `slot` on `parent` may hold the verified change `signed`.
fn check_change(signed: &SignedChange, slot: Slot, parent: &Parent) -> Result<(), BlockError> {
    (signed.change.check_current(parent.spec.epoch, slot))
        .map_err(|error| BlockError::Invalid(error.to_string()))
}

fn is_committed(header: &BlockHeader, execution: &Execution) -> bool {
    execution.payments.len() + usize::from(execution.change.is_some())
        == header.payment_count as usize
        && execution.payments_root == header.payments_root
}

/// Names the first payment that `execution` skipped, or else the first wrong outcome.
fn describe_violation(block: &Block, execution: &Execution) -> String {
    fn count_equal<T: PartialEq>(left: &[T], right: &[T]) -> usize {
        left.iter().zip(right).take_while(|(left, right)| left == right).count()
    }
    let (index, slot) = (count_equal(&block.payments, &execution.payments), block.header.slot);
    match block.payments.get(index) {
        Some(payment) if payment.amount == 0 => format!("payments[{index}].amount is 0"),
        Some(payment) if !payment.is_includable_at(slot) => format!(
            "payments[{index}].expiry_slot is {}, expected {slot} to {}",
            payment.expiry_slot,
            slot + MAX_EXPIRY_SLOTS
        ),
        Some(_) => format!("payments[{index}] repeats an id of this block or of an ancestor"),
        None => format!(
            "outcomes[{}] is not the result of execution",
            count_equal(&block.outcomes, &execution.outcomes)
        ),
    }
}
