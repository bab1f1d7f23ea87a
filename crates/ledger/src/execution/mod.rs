//! Executes candidate payments on a parent state. Building and validating share this code: both
//! skip the candidates that the block may not hold, and a full body is valid only if none is
//! skipped.
//!
//! Only two steps depend on the order of the payments and run on one thread: the check for repeats
//! within the block, and the update of two balances for each payment.

mod parent_state;

use std::sync::Arc;

use rayon::prelude::*;
use slotfin_types::{Block, BlockHeader, Change, Outcome, SignedChange, Slot};

pub(crate) use parent_state::ParentState;

use crate::compact_index::KeyHash;
use crate::flat_index::{FlatIndex, PREFETCH_COUNT};
use crate::hashing::PaymentsTree;
use crate::prepared::PreparedPayment;
use crate::state::BlockEffects;
use crate::threads::{self, SplitIntoTasks as _};
use crate::working_set::{NO_ACCOUNT, Transfer, WorkingSet};

const PAYMENTS_PER_TASK: usize = 2_048;

/// The payments of a block with their effects.
pub(crate) struct Execution<'a> {
    pub payments: Vec<&'a PreparedPayment>,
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

/// Executes the first `max_count` candidates that a block of `slot` may hold.
pub(crate) fn execute_candidates<'a>(
    parent: &ParentState,
    slot: Slot,
    groups: &[&'a [PreparedPayment]],
    max_count: usize,
    change: Option<Arc<SignedChange>>,
) -> Execution<'a> {
    let mut candidates = Vec::with_capacity(groups.iter().map(|group| group.len()).sum());
    groups.iter().for_each(|group| candidates.extend(*group));
    threads::run_work(candidates.len(), || {
        let (mut transfers, hashes) = check_candidates(parent, slot, &candidates);
        let is_includable = Vec::from_iter(transfers.iter().map(|transfer| transfer.amount > 0));
        let (accounts, hasher) = (&parent.version.accounts, &parent.finalized.indexes.hasher);
        let ((selected, id_index), mut accounts) = threads::join(
            || select_first_copies(&candidates, &hashes, &is_includable, max_count),
            || WorkingSet::new(accounts, hasher, &mut transfers),
        );
        let decide_payment = |index: &u32| {
            apply_payment(&mut accounts, candidates[*index as usize], transfers[*index as usize])
        };
        let get_payment =
            |index: &u32| (candidates[*index as usize], candidates[*index as usize].id);
        let (outcomes, (payments, ids)): (Vec<_>, (Vec<&PreparedPayment>, Vec<_>)) = threads::join(
            || selected.iter().map(decide_payment).collect(),
            || selected.par_iter().split_into_tasks(PAYMENTS_PER_TASK).map(get_payment).unzip(),
        );
        let get_leaf = |index: usize| payments[index].get_leaf(outcomes[index]);
        let change_leaf =
            change.as_ref().map(|signed| Change::compute_leaf(&signed.change.compute_id()));
        Execution {
            tree: PaymentsTree::new(payments.len(), change_leaf, |range| {
                range.map(get_leaf).collect()
            }),
            payments,
            outcomes,
            change,
            effects: BlockEffects { ids: Arc::new(ids), id_index, accounts },
            used_groups: mark_used_groups(groups, &selected),
        }
    })
}

/// The transfer and the id's hash of each candidate.
fn check_candidates(
    parent: &ParentState,
    slot: Slot,
    candidates: &[&PreparedPayment],
) -> (Vec<Transfer>, Vec<KeyHash>) {
    let (mut transfers, hashes): (Vec<_>, Vec<_>) = (candidates.par_iter())
        .split_into_tasks(PAYMENTS_PER_TASK)
        .map(|prepared| (parent.create_transfer(slot, prepared), parent.hash_id(&prepared.id)))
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
    (transfers, hashes)
}

/// The indexes of the first `max_count` includable candidates with distinct ids, and an index from
/// each id to its position among them.
fn select_first_copies(
    candidates: &[&PreparedPayment],
    hashes: &[KeyHash],
    is_includable: &[bool],
    max_count: usize,
) -> (Vec<u32>, FlatIndex) {
    let capacity = candidates.len().min(max_count);
    let (mut selected, mut id_index) =
        (Vec::<u32>::with_capacity(capacity), FlatIndex::with_capacity(capacity));
    let mut indexes = 0..;
    for chunk in hashes.chunks(PREFETCH_COUNT) {
        id_index.prefetch_cells(chunk);
        for (hash, index) in chunk.iter().zip(&mut indexes) {
            let has_same_id = |position: u32| {
                candidates[selected[position as usize] as usize].id == candidates[index].id
            };
            if is_includable[index]
                && selected.len() < max_count
                && id_index.insert_if_absent(*hash, selected.len() as u32, has_same_id)
            {
                selected.push(index as u32);
            }
        }
    }
    (selected, id_index)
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

/// For each of `groups`, whether one of its candidates is among the ascending indexes `selected`.
fn mark_used_groups(groups: &[&[PreparedPayment]], selected: &[u32]) -> Vec<bool> {
    let mut end = 0;
    Vec::from_iter(groups.iter().map(|group| {
        let first = selected.partition_point(|index| *index < end);
        end += group.len() as u32;
        selected.get(first).is_some_and(|index| *index < end)
    }))
}
