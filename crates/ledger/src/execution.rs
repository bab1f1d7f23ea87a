//! Executes candidate payments on a parent state. Building and validating share this code: both
//! skip the candidates that the block may not hold, and a full body is valid only if none is
//! skipped.
//!
//! Each stage is its own loop over the payments, so that the cache misses of consecutive
//! payments overlap.

use std::sync::Arc;

use slotfin_types::{AccountKey, Hash, Outcome, Payment, PaymentId, Slot, merkle};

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
) -> Execution {
    let selection = select_payments(parent, slot, groups, max_count);
    let (mut balances, positions) = WorkingSet::load_accounts(parent, &selection.payments);
    let (payments, outcomes): (Vec<_>, Vec<_>) = (selection.payments.iter().zip(positions))
        .map(|(prepared, positions)| {
            (prepared.payment, balances.apply_payment(&prepared.payment, positions))
        })
        .unzip();
    let leaves =
        selection.payments.iter().zip(&outcomes).map(|(prepared, outcome)| match outcome {
            Outcome::Paid => prepared.paid_leaf,
            Outcome::InsufficientFunds => prepared.payment.compute_leaf(*outcome),
        });
    Execution {
        payments_root: merkle::compute_root(leaves.collect()),
        payments,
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
struct WorkingSet {
    /// Sorted by account.
    entries: Vec<(AccountIndex, u64)>,
    /// The number of accounts, new ones included.
    account_count: AccountIndex,
    new_keys: Vec<AccountKey>,
    new_accounts: KeyedMap<AccountKey, AccountIndex>,
}

/// The positions of a payment's sender and recipient in [`WorkingSet::entries`]; `None` for an
/// account that the parent state does not have.
type EntryPositions = [Option<u32>; 2];

impl WorkingSet {
    /// Reads the balances that `payments` use. Sorting finds the repeated accounts, and makes the
    /// reads walk the balance tree in order.
    fn load_accounts(
        parent: &ParentState,
        payments: &[&PreparedPayment],
    ) -> (Self, Vec<EntryPositions>) {
        // Each element is an account in its high half and an index into `positions` in its low half.
        let mut uses = Vec::<u64>::with_capacity(2 * payments.len());
        let parties =
            payments.iter().flat_map(|PreparedPayment { payment, sender, recipient, .. }| {
                [(sender, &payment.sender), (recipient, &payment.recipient)]
            });
        for (index, (hint, key)) in (0..).zip(parties) {
            let account = hint.or_else(|| parent.find_account(key));
            uses.extend(account.map(|account| (u64::from(account) << 32) | index));
        }
        uses.sort_unstable();
        let mut entries = Vec::with_capacity(uses.len());
        let mut positions = vec![[None; 2]; payments.len()];
        for group in uses.chunk_by(|left, right| left >> 32 == right >> 32) {
            for element in group {
                positions.as_flattened_mut()[*element as u32 as usize] = Some(entries.len() as u32);
            }
            entries.push(((group[0] >> 32) as AccountIndex, 0));
        }
        for (account, balance) in &mut entries {
            *balance = parent.version.accounts.get_balance(*account);
        }
        let account_count = parent.version.accounts.get_count() as AccountIndex;
        let new_accounts = KeyedMap::with_hasher(parent.finalized.indexes.hasher.clone());
        (Self { entries, account_count, new_keys: Vec::new(), new_accounts }, positions)
    }

    fn apply_payment(&mut self, payment: &Payment, [sender, recipient]: EntryPositions) -> Outcome {
        let sender = sender.or_else(|| self.find_new_entry(&payment.sender));
        let is_funded = |position: &u32| self.entries[*position as usize].1 >= payment.amount;
        let Some(sender) = sender.filter(is_funded) else { return Outcome::InsufficientFunds };
        let recipient = recipient
            .or_else(|| self.find_new_entry(&payment.recipient))
            .unwrap_or_else(|| self.create_account(payment.recipient));
        self.entries[sender as usize].1 -= payment.amount;
        // No overflow: genesis bounds the sum of all balances, and a payment conserves it.
        self.entries[recipient as usize].1 += payment.amount;
        Outcome::Paid
    }

    /// The accounts that this block created are the last entries.
    fn find_new_entry(&self, key: &AccountKey) -> Option<u32> {
        Some(self.entries.len() as u32 - (self.account_count - self.new_accounts.get(key)?))
    }

    fn create_account(&mut self, key: AccountKey) -> u32 {
        self.new_keys.push(key);
        self.new_accounts.insert(key, self.account_count);
        self.entries.push((self.account_count, 0));
        self.account_count += 1;
        self.entries.len() as u32 - 1
    }
}
