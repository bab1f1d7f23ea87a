//! The validity rules of a block, from its manifest or from its full body.

use std::sync::Arc;

use slotfin_types::{Block, BlockHeader, ChainSpec, Hash, MAX_EXPIRY_SLOTS, SignedChange, Slot};

use super::{BlockError, ExecutedBlock, Ledger, Parent, StateRootCheck};
use crate::execution::{Execution, execute_candidates};
use crate::prepared::{PreparedPayment, prepare_payments};
use crate::state::StateVersion;

impl Ledger {
    /// Imports a block whose manifest resolved to `groups`.
    pub fn import_candidates(
        &mut self,
        header: &BlockHeader,
        groups: &[&[PreparedPayment]],
    ) -> Result<ExecutedBlock, BlockError> {
        let parent = self.check_header(header, StateRootCheck::Immediate)?;
        let mut execution = self.execute_body(header, &parent, groups, None);
        if !execution.matches_header(header)
            && let Some((signed, _)) = &self.pending_change
            && check_change(signed, header.slot, &parent).is_ok()
        {
            execution = self.execute_body(header, &parent, groups, Some(signed.clone()));
        }
        if !execution.matches_header(header) {
            return Err(BlockError::BodyMismatch);
        }
        Ok(self.insert_overlay(execution.assemble_block(*header), execution, parent))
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
        block: &Arc<Block>,
        payments: &[PreparedPayment],
        root_check: StateRootCheck,
    ) -> Result<ExecutedBlock, BlockError> {
        let header = block.header;
        let parent = self.check_header(&header, root_check)?;
        if !block.has_committed_lengths() {
            return Err(BlockError::BodyMismatch);
        }

        let execution = self.execute_body(&header, &parent, &[payments], block.change.clone());
        if !execution.matches_header(&header) || execution.outcomes != block.outcomes {
            return Err(match block.has_committed_body() {
                true => BlockError::Invalid(describe_violation(block, &execution)),
                false => BlockError::BodyMismatch,
            });
        }
        block.change.iter().try_for_each(|signed| check_change(signed, header.slot, &parent))?;
        Ok(self.insert_overlay(block.clone(), execution, parent))
    }

    /// The spec of the children of the block `root`, whose state is `version`.
    fn get_child_spec(&self, root: &Hash, version: &StateVersion) -> Option<Arc<ChainSpec>> {
        let epoch = version.get_epoch();
        let is_terminal = self.overlays.get(root).is_some_and(|overlay| overlay.is_terminal);
        (self.sets.get_for_epoch(epoch + 1).filter(|next| next.anchor.root == *root))
            .or_else(|| self.sets.get_for_epoch(epoch).filter(|_| !is_terminal))
    }

    /// Checks the rules that need no body.
    pub(super) fn check_header(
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

    fn execute_body<'a>(
        &self,
        header: &BlockHeader,
        parent: &Parent,
        groups: &[&'a [PreparedPayment]],
        change: Option<Arc<SignedChange>>,
    ) -> Execution<'a> {
        let max_count = header.payment_count.saturating_sub(change.is_some().into());
        self.with_parent_state(header, parent, |state| {
            execute_candidates(state, header.slot, groups, max_count as usize, change)
        })
    }
}

/// Checks that a block of `slot` on `parent` may hold the verified change `signed`.
pub(super) fn check_change(
    signed: &SignedChange,
    slot: Slot,
    parent: &Parent,
) -> Result<(), BlockError> {
    (signed.change.check_current(parent.spec.epoch, slot))
        .map_err(|error| BlockError::Invalid(error.to_string()))
}

/// Names the first payment that `execution` skipped, or else the first wrong outcome.
fn describe_violation(block: &Block, execution: &Execution) -> String {
    fn count_equal<T: PartialEq>(left: &[T], right: &[T]) -> usize {
        left.iter().zip(right).take_while(|(left, right)| left == right).count()
    }
    let executed = execution.assemble_block(block.header);
    let (index, slot) = (count_equal(&block.payments, &executed.payments), block.header.slot);
    match block.payments.get(index) {
        Some(entry) if entry.is_transaction_entry() && entry.is_includable_at(slot) => format!(
            "payments[{index}] belongs to a transaction that is malformed, cut, repeated, out of \
             order or not allowed by the epoch's protocol_version"
        ),
        Some(payment) if payment.is_row() && payment.amount == 0 => {
            format!("payments[{index}].amount is 0")
        }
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
