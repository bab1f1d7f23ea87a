//! Executes candidate payments on a parent state. Building and validating share this code: both
//! skip the candidates that the block may not hold, and a full body is valid only if none is
//! skipped.
//!
//! Each stage is its own loop over the payments, so that the cache misses of consecutive
//! payments overlap.

use std::sync::Arc;

use slotfin_types::{
    AccountKey, Change, Hash, Outcome, Payment, PaymentId, SignedChange, Slot, merkle,
};

use crate::compact_index::{CompactIndex, KeyHash, KeyedMap};
use crate::prepared::PreparedPayment;
use crate::state::{AccountIndex, BlockEffects, FinalizedState, Overlay, StateVersion};

/// The state on which a block executes.
pub(crate) struct ParentState<'a> {
    pub version: &'a StateVersion,
    pub finalized: &'a FinalizedState,
    /// The parent and its unfinalized ancestors.
    pub overlays: Vec<&'a Overlay>,
}

impl ParentState<'_> {
    fn hash_id(&self, id: &PaymentId) -> KeyHash {
        KeyHash::new(&self.finalized.indexes.hasher, &id.0)
    }

    /// Whether a child block of `slot` may hold the payment.
    pub fn is_includable(&self, slot: Slot, prepared: &PreparedPayment) -> bool {
        let PreparedPayment { payment, id, .. } = prepared;
        let hash = self.hash_id(id);
        payment.amount >= 1
            && payment.is_includable_at(slot)
            && !self.overlays.iter().any(|overlay| overlay.effects.contains_id(hash, id))
            && !self.finalized.indexes.ids.contains(hash, id)
    }

    fn find_account(&self, key: &AccountKey) -> Option<AccountIndex> {
        self.finalized.find_account(key).or_else(|| {
            self.overlays.iter().find_map(|overlay| overlay.effects.new_accounts.get(key).copied())
        })
    }
}

/// The body of a block with its effects.
pub(crate) struct Execution {
    pub payments: Vec<Payment>,
    pub outcomes: Vec<Outcome>,
    pub change: Option<Arc<SignedChange>>,
    pub payments_root: Hash,
    pub effects: BlockEffects,
    /// For each group of candidates, whether the block holds any of them.
    pub used_groups: Vec<bool>,
}

/// Executes the first `max_count` candidates that a block of `slot` may hold.
pub(crate) fn execute_candidates(
    parent: &ParentState,
    slot: Slot,
    groups: &[&[PreparedPayment]],
    max_count: usize,
    change: Option<Arc<SignedChange>>,
) -> Execution {
    let selection = select_payments(parent, slot, groups, max_count);
    let mut balances = WorkingSet::new(parent, selection.payments.len());
    let outcomes = balances.apply_payments(&selection.payments);
    let leaves =
        selection.payments.iter().zip(&outcomes).map(|(prepared, outcome)| match outcome {
            Outcome::Paid => prepared.paid_leaf,
            Outcome::InsufficientFunds => prepared.payment.compute_leaf(*outcome),
        });
    let change_leaf =
        change.as_ref().map(|signed| Change::compute_leaf(&signed.change.compute_id()));
    Execution {
        payments_root: merkle::compute_root(leaves.chain(change_leaf).collect()),
        change,
        payments: selection.payments.iter().map(|prepared| prepared.payment).collect(),
        outcomes,
        effects: BlockEffects {
            ids: Arc::new(selection.ids),
            id_index: selection.id_index,
            new_keys: balances.new_keys,
            new_accounts: balances.new_accounts,
            balances: balances.entries,
        },
        used_groups: selection.used_groups,
    }
}

struct Selection<'a> {
    payments: Vec<&'a PreparedPayment>,
    ids: Vec<PaymentId>,
    id_index: CompactIndex,
    used_groups: Vec<bool>,
}

fn select_payments<'a>(
    parent: &ParentState,
    slot: Slot,
    groups: &[&'a [PreparedPayment]],
    max_count: usize,
) -> Selection<'a> {
    let capacity = groups.iter().map(|group| group.len()).sum::<usize>().min(max_count);
    let mut payments = Vec::with_capacity(capacity);
    let mut ids = Vec::<PaymentId>::with_capacity(capacity);
    let mut id_index = CompactIndex::with_capacity(capacity);
    let mut used_groups = Vec::with_capacity(groups.len());
    for group in groups {
        let previous_count = ids.len();
        for prepared in *group {
            let hash = parent.hash_id(&prepared.id);
            let is_valid = ids.len() < max_count
                && parent.is_includable(slot, prepared)
                && id_index
                    .find_position(hash, |index| ids[index as usize] == prepared.id)
                    .is_none();
            if is_valid {
                id_index.insert(hash, ids.len() as u32);
                ids.push(prepared.id);
                payments.push(prepared);
            }
        }
        used_groups.push(ids.len() > previous_count);
    }
    Selection { payments, ids, id_index, used_groups }
}

/// The accounts that a block uses, each with its current balance.
struct WorkingSet<'a> {
    parent: &'a ParentState<'a>,
    entries: Vec<(AccountIndex, u64)>,
    positions: KeyedMap<AccountIndex, u32>,
    new_keys: Vec<AccountKey>,
    new_accounts: KeyedMap<AccountKey, AccountIndex>,
}

impl<'a> WorkingSet<'a> {
    fn new(parent: &'a ParentState<'a>, payment_count: usize) -> Self {
        let hasher = &parent.finalized.indexes.hasher;
        Self {
            parent,
            entries: Vec::with_capacity(2 * payment_count),
            positions: KeyedMap::with_capacity_and_hasher(2 * payment_count, hasher.clone()),
            new_keys: Vec::new(),
            new_accounts: KeyedMap::with_hasher(hasher.clone()),
        }
    }

    fn apply_payments(&mut self, payments: &[&PreparedPayment]) -> Vec<Outcome> {
        let positions: Vec<[Option<u32>; 2]> = payments
            .iter()
            .map(|PreparedPayment { payment, sender, recipient, .. }| {
                [(sender, &payment.sender), (recipient, &payment.recipient)].map(|(hint, key)| {
                    let account = hint.or_else(|| self.parent.find_account(key));
                    account.map(|account| self.insert_account(account))
                })
            })
            .collect();
        for (account, balance) in &mut self.entries {
            *balance = self.parent.version.accounts.get_balance(*account);
        }
        payments
            .iter()
            .zip(positions)
            .map(|(prepared, positions)| self.apply_payment(&prepared.payment, positions))
            .collect()
    }

    /// The position of `account` in `entries`. A new entry has a balance of 0.
    fn insert_account(&mut self, account: AccountIndex) -> u32 {
        *self.positions.entry(account).or_insert_with(|| {
            self.entries.push((account, 0));
            self.entries.len() as u32 - 1
        })
    }

    /// A position is `None` if the parent state does not have the account.
    fn apply_payment(&mut self, payment: &Payment, positions: [Option<u32>; 2]) -> Outcome {
        let [sender, recipient] = positions;
        let sender = sender.or_else(|| {
            let account = self.new_accounts.get(&payment.sender)?;
            self.positions.get(account).copied()
        });
        let is_funded = |position: &u32| self.entries[*position as usize].1 >= payment.amount;
        let Some(sender) = sender.filter(is_funded) else { return Outcome::InsufficientFunds };
        let recipient = recipient.unwrap_or_else(|| self.create_account(payment.recipient));
        self.entries[sender as usize].1 -= payment.amount;
        // No overflow: genesis bounds the sum of all balances, and a payment conserves it.
        self.entries[recipient as usize].1 += payment.amount;
        Outcome::Paid
    }

    fn create_account(&mut self, key: AccountKey) -> u32 {
        let account = *self.new_accounts.entry(key).or_insert_with(|| {
            self.new_keys.push(key);
            (self.parent.version.accounts.get_count() + self.new_keys.len() - 1) as AccountIndex
        });
        self.insert_account(account)
    }
}
