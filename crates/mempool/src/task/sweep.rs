//! Compares the pool with the finalized state, after each finalized block.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotfin_ledger::{ExecutedBlock, PAYMENTS_PER_LOCK, StateSize};
use slotfin_types::{AccountKey, BlockHeader, Height, Slot};

use crate::fairness::allowance::{Allowances, Debts, SavedDebts};
use crate::store::SealedBatch;
use crate::view::SharedState;

/// Bounds the memory for the accounts that a sync has added, whose blocks the pool never sees.
const MAX_UNCHARGED_ACCOUNTS: u64 = 1 << 18;

pub(crate) struct SweptBatch {
    pub contents: Arc<SealedBatch>,
    pub proposed_slot: Option<Slot>,
    pub pending_count: usize,
    pub has_unknown_sender: bool,
}

/// The pool fills in its own values, and the task brings them up to date.
pub(crate) struct Sweep {
    /// The latest finalized block that the chain had announced at the start.
    pub header: BlockHeader,
    /// The height of the latest state that was read.
    pub read_height: Height,
    /// By ascending position.
    pub batches: Vec<SweptBatch>,
    /// The finalized blocks whose payments `debts` have not followed yet.
    pub blocks: Vec<ExecutedBlock>,
    pub debts: Debts,
    pub unsaved_debts: Option<SavedDebts>,
    pub allowances: Allowances,
    /// The recipients with a reservation. The task keeps those that have an account.
    pub recipients: Vec<AccountKey>,
    pub size: StateSize,
    /// The sum of all balances, which never changes. 0 if it is not known.
    pub total_balance: u64,
}

impl Sweep {
    pub(super) fn read_state(&mut self, shared: &SharedState) {
        self.count_pending(shared);
        let reserved_recipients = std::mem::take(&mut self.recipients);
        let recipients = reserved_recipients.chunks(PAYMENTS_PER_LOCK).flat_map(|chunk| {
            let state = shared.state.lock_state();
            Vec::from_iter(chunk.iter().copied().filter(|key| state.has_account(key)))
        });
        self.recipients = recipients.collect();
        let state = shared.state.lock_state();
        let old_account_count = self.size.account_count;
        (self.size, self.read_height) = (state.compute_size(), state.get_header().height);
        if self.total_balance == 0 {
            self.total_balance = state.sum_balances();
        } else {
            let min_index = self.size.account_count.saturating_sub(MAX_UNCHARGED_ACCOUNTS);
            let new_accounts = state.iter_account_keys(old_account_count.max(min_index));
            self.debts.uncharged_accounts.extend(new_accounts);
        }
        drop(state);
        reserved_recipients.iter().for_each(|key| _ = self.debts.uncharged_accounts.remove(key));
        // Otherwise the next sweep gets the further blocks.
        if self.read_height == self.header.height {
            let blocks = std::mem::take(&mut self.blocks);
            self.debts.charge_blocks(self.allowances, self.total_balance, &blocks, &shared.state);
            self.debts.follow_payments(self.allowances, self.total_balance, &blocks, &shared.state);
        }
        self.debts.decay_debts(self.header.slot);
        self.unsaved_debts = self.debts.take_unsaved_debts(self.header.slot);
    }

    /// A block lists the payments of its batches in their order, so most of them are found by one
    /// sequential comparison. The state decides the rest.
    fn count_pending(&mut self, shared: &SharedState) {
        let blocks = self.blocks.iter();
        let mut cursors = BTreeMap::from_iter(
            blocks.map(|executed| (executed.block.header.slot, executed.ids.iter().peekable())),
        );
        for batch in &mut self.batches {
            let (state, payments) = (shared.state.lock_state(), &batch.contents.payments);
            let mut cursor = batch.proposed_slot.and_then(|slot| cursors.get_mut(&slot));
            let pending = payments.iter().filter(|copy| {
                cursor.as_mut().and_then(|ids| ids.next_if_eq(&&copy.id)).is_none()
                    && !state.is_terminal(&copy.id)
            });
            batch.pending_count = pending.count();
            batch.has_unknown_sender =
                batch.has_unknown_sender && !payments.iter().all(|copy| state.has_sender(copy));
        }
    }
}
