//! Executes candidate payments on a parent state. Building and validating share this code: both
//! skip the candidates that the block may not hold, and a full body is valid only if none is
//! skipped.
//!
//! Only these steps depend on the order and run on one thread: the check for repeats within the
//! block, the update of two balances for each payment, and the application of transactions.

mod candidate_ids;
mod finalized_checks;
mod parent_state;
mod rules;
mod selection;
mod transactions;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rayon::prelude::*;
use slotfin_types::{Block, BlockHeader, Change, Outcome, SignedChange, Slot};

pub use candidate_ids::CandidateIds;
pub(crate) use parent_state::ParentState;
use selection::Selection;
use transactions::{BlockState, decode_candidates};

use crate::flat_index::PREFETCH_COUNT;
use crate::hashing::PaymentsTree;
use crate::key_hash::KeyHash;
use crate::prepared::PreparedPayment;
use crate::record_changes::RecordChanges;
use crate::state::{BlockEffects, StateChanges};
use crate::threads::{self, SplitIntoTasks as _};
use crate::working_set::{NO_ACCOUNT, Transfer, WorkingSet};

const PAYMENTS_PER_TASK: usize = 2_048;

/// The payments of a block with their effects.
pub(crate) struct Execution<'a> {
    pub payments: Vec<&'a PreparedPayment>,
    pub account_indexes: Vec<[Option<u32>; 2]>,
    pub outcomes: Vec<Outcome>,
    pub change: Option<Arc<SignedChange>>,
    pub tree: PaymentsTree,
    pub effects: BlockEffects,
    /// For each group of candidates, whether the block holds any of them.
    pub used_groups: Vec<bool>,
}

impl Execution<'_> {
    /// The header's `payment_count`.
    pub fn count_leaves(&self) -> u32 {
        self.payments.len() as u32 + u32::from(self.change.is_some())
    }

    /// Whether `header` commits to these payments and outcomes.
    pub fn matches_header(&self, header: &BlockHeader) -> bool {
        (self.count_leaves(), self.tree.root) == (header.payment_count, header.payments_root)
    }

    /// Copies the payments into a block with `header`.
    pub fn assemble_block(&self, header: BlockHeader) -> Arc<Block> {
        let payments = threads::run_work(self.payments.len(), || {
            let payments = self.payments.par_iter().split_into_tasks(PAYMENTS_PER_TASK);
            payments.map(|prepared| prepared.payment).collect()
        });
        Arc::new(Block {
            header,
            payments,
            outcomes: self.outcomes.clone(),
            change: self.change.clone(),
        })
    }
}

/// Executes the first candidates that a block of `slot` may hold, up to `max_count` entries.
pub(crate) fn execute_candidates<'a>(
    parent: &ParentState,
    slot: Slot,
    groups: &[&'a [PreparedPayment]],
    max_count: usize,
    change: Option<Arc<SignedChange>>,
) -> Execution<'a> {
    let candidates = flatten_groups(groups);
    threads::run_work(candidates.len(), || {
        let (mut transfers, hashes, has_entries) = check_candidates(parent, slot, &candidates);
        let mut is_includable =
            Vec::from_iter(transfers.iter().map(|transfer| transfer.amount > 0));
        let mut transactions = Vec::new();
        if has_entries {
            transactions = decode_candidates(parent, groups, &transfers);
            // An entry is selected only as part of its transaction.
            for (is_includable, prepared) in is_includable.iter_mut().zip(&candidates) {
                *is_includable &= !prepared.payment.is_transaction_entry();
            }
        }
        let declines = list_declines(parent, &candidates, &transfers);
        let hasher = &parent.finalized.indexes.hasher;
        let (Selection { indexes: selected, id_index, transactions }, accounts) = threads::join(
            || Selection::new(&candidates, &hashes, &is_includable, transactions, max_count),
            || WorkingSet::new(parent.version, hasher, &mut transfers),
        );
        let mut records = RecordChanges::new(parent.version.records.get_count(), hasher);
        records.reserve(transactions.iter().map(|candidate| candidate.records.len()).sum());
        let changes = StateChanges { accounts, records };
        let mut state = BlockState { parent, changes, exempt_account_count: 0 };
        let decide_outcomes = || {
            let entry_count: usize =
                transactions.iter().map(|candidate| candidate.indexes.len()).sum();
            let mut outcomes = Vec::with_capacity(selected.len());
            outcomes.extend(selected[..selected.len() - entry_count].iter().map(|index| {
                let (index, accounts) = (*index as usize, &mut state.changes.accounts);
                (declines.get(index).copied().flatten())
                    .unwrap_or_else(|| apply_payment(accounts, candidates[index], transfers[index]))
            }));
            for candidate in &transactions {
                let outcome = state.apply_transaction(candidate, &candidates, &transfers);
                outcomes.extend(candidate.indexes.clone().map(|_| outcome));
            }
            outcomes
        };
        let get_payment = |index: &u32| {
            let prepared = candidates[*index as usize];
            (prepared, (prepared.id, prepared.get_account_indexes()))
        };
        let (outcomes, (payments, (ids, account_indexes))): (Vec<_>, (Vec<&PreparedPayment>, _)) =
            threads::join(decide_outcomes, || {
                selected.par_iter().split_into_tasks(PAYMENTS_PER_TASK).map(get_payment).unzip()
            });
        let get_leaf = |index: usize| payments[index].get_leaf(outcomes[index]);
        let change_leaf =
            change.as_ref().map(|signed| Change::compute_leaf(&signed.change.compute_id()));
        Execution {
            tree: PaymentsTree::new(payments.len(), change_leaf, |range| {
                range.map(get_leaf).collect()
            }),
            payments,
            account_indexes,
            outcomes,
            change,
            effects: BlockEffects {
                ids: Arc::new(ids),
                id_index,
                controlled_accounts: state.list_controlled_accounts(),
                exempt_account_count: state.exempt_account_count,
                changes: state.changes,
            },
            used_groups: mark_used_groups(groups, selected),
        }
    })
}

fn flatten_groups<'a>(groups: &[&'a [PreparedPayment]]) -> Vec<&'a PreparedPayment> {
    let mut candidates = Vec::with_capacity(groups.iter().map(|group| group.len()).sum());
    groups.iter().for_each(|group| candidates.extend(*group));
    candidates
}

/// The transfer and the id's hash of each candidate, and whether any is an entry of a transaction.
fn check_candidates(
    parent: &ParentState,
    slot: Slot,
    candidates: &[&PreparedPayment],
) -> (Vec<Transfer>, Vec<KeyHash>, bool) {
    let has_entries = AtomicBool::new(false);
    let (mut transfers, hashes): (Vec<_>, Vec<_>) = (candidates.par_iter())
        .split_into_tasks(PAYMENTS_PER_TASK)
        .map(|prepared| {
            if prepared.payment.is_transaction_entry() && !has_entries.load(Relaxed) {
                has_entries.store(true, Relaxed);
            }
            (parent.create_transfer(slot, prepared), parent.hash_id(&prepared.id))
        })
        .unzip();
    (transfers.par_chunks_mut(PREFETCH_COUNT))
        .zip(candidates.par_chunks(PREFETCH_COUNT).zip(hashes.par_chunks(PREFETCH_COUNT)))
        .split_into_tasks(PAYMENTS_PER_TASK / PREFETCH_COUNT)
        .for_each(|(transfers, (candidates, hashes))| {
            parent.prefetch_ids(candidates, hashes);
            for ((transfer, prepared), hash) in transfers.iter_mut().zip(candidates).zip(hashes) {
                if parent.contains_id(*hash, &prepared.id) {
                    *transfer = Transfer::EXCLUDED;
                }
            }
        });
    (transfers, hashes, has_entries.into_inner())
}

/// For each plain payment, the outcome that a signer set or a freeze of the parent state gives it.
/// Empty if that state has neither.
fn list_declines(
    parent: &ParentState,
    candidates: &[&PreparedPayment],
    transfers: &[Transfer],
) -> Vec<Option<Outcome>> {
    if !parent.has_any_controls() {
        return Vec::new();
    }
    let pairs = candidates.par_iter().zip(transfers).split_into_tasks(PAYMENTS_PER_TASK);
    pairs
        .map(|(prepared, transfer)| parent.find_decline(&prepared.payment, transfer.parties))
        .collect()
}

/// `transfer` holds positions in `accounts`. Only a party without one needs `prepared`.
fn apply_payment(
    accounts: &mut WorkingSet,
    prepared: &PreparedPayment,
    transfer: Transfer,
) -> Outcome {
    let Transfer { parties: [sender, recipient], amount } = transfer;
    let sender = match sender {
        NO_ACCOUNT => accounts.find_new_position(&prepared.payment.sender),
        position => Some(position),
    };
    let is_funded = |position: &u32| accounts.balances[*position as usize].1 >= amount;
    let Some(sender) = sender.filter(is_funded) else { return Outcome::InsufficientFunds };
    let recipient = match recipient {
        NO_ACCOUNT => accounts.insert_new_account(prepared.payment.recipient),
        position => position,
    };
    accounts.move_amount([sender, recipient], amount);
    Outcome::Paid
}

/// For each of `groups`, whether one of its candidates is among the indexes `selected`.
fn mark_used_groups(groups: &[&[PreparedPayment]], mut selected: Vec<u32>) -> Vec<bool> {
    selected.sort_unstable();
    let mut end = 0;
    Vec::from_iter(groups.iter().map(|group| {
        let first = selected.partition_point(|index| *index < end);
        end += group.len() as u32;
        selected.get(first).is_some_and(|index| *index < end)
    }))
}
