//! The part of check 3 that executes the finalized chain again, with its own ledger.

use std::collections::{BTreeMap, HashMap, HashSet};

use rayon::prelude::*;
use slotfin_types::{AccountKey, Hash, Outcome, Payment, PaymentId, Slot};

use super::transactions::Records;
use crate::history::{ChainPayment, ChainTransaction};

/// The public interface's limit, stated again so that a change of the node's constant is detected.
const MAX_EXPIRY_SLOTS: u64 = 150;

/// A smaller block is not worth several threads.
pub(super) const MIN_PAYMENTS_PER_TASK: usize = 4_096;

pub(super) struct Replay<'a> {
    pub(super) chain_id: Hash,
    pub(super) records: Records,
    get_opening_balance: &'a (dyn Fn(&AccountKey) -> u64 + Sync),
    /// Signed and wide, so that an invalid chain cannot overflow it.
    balances: HashMap<AccountKey, i128>,
    /// The included ids that have not expired, by expiry slot.
    included_ids: BTreeMap<Slot, HashSet<PaymentId>>,
}

impl<'a> Replay<'a> {
    pub(super) fn new(
        chain_id: Hash,
        get_opening_balance: &'a (dyn Fn(&AccountKey) -> u64 + Sync),
    ) -> Self {
        Self {
            chain_id,
            records: Records::default(),
            get_opening_balance,
            balances: HashMap::new(),
            included_ids: BTreeMap::new(),
        }
    }

    pub(super) fn get_balance(&mut self, account: AccountKey) -> &mut i128 {
        self.balances.entry(account).or_insert_with(|| (self.get_opening_balance)(&account).into())
    }

    /// Looks up the opening balances that `payments` are the first to use, on all threads.
    pub(super) fn load_balances(&mut self, payments: &[ChainPayment]) {
        let Self { balances, get_opening_balance, .. } = self;
        let opened: Vec<_> = (payments.par_iter().with_min_len(MIN_PAYMENTS_PER_TASK))
            .flat_map_iter(|payment| [payment.sender, payment.recipient])
            .filter(|account| !balances.contains_key(account))
            .map(|account| (account, i128::from(get_opening_balance(&account))))
            .collect();
        balances.extend(opened);
    }

    /// Forgets the ids that no block of `slot` or later may hold.
    pub(super) fn prune_ids(&mut self, slot: Slot) {
        self.included_ids = self.included_ids.split_off(&slot);
    }

    /// Applies the reported outcome of `payment`, then returns why it is invalid in a block of
    /// `slot`, if it is. Every credit equals a debit, so balances that match conserve money.
    pub(super) fn apply_payment(
        &mut self,
        slot: Slot,
        payment: &ChainPayment,
    ) -> Result<(), String> {
        let &ChainPayment { id, sender, recipient, amount, reference, is_paid } = payment;
        let moved_amount = if is_paid { i128::from(amount) } else { 0 };
        let sender_balance = self.get_balance(sender);
        let balance = std::mem::replace(sender_balance, *sender_balance - moved_amount);
        let recipient_balance = self.get_balance(recipient);
        if std::mem::replace(recipient_balance, *recipient_balance + moved_amount) == 0 && is_paid {
            self.records.created_accounts.insert(recipient);
        }
        if is_paid && balance == moved_amount {
            self.records.created_accounts.insert(sender);
        }

        let expiry_slot = id.get_expiry_slot();
        let body = Payment {
            sender,
            recipient,
            amount,
            expiry_slot: expiry_slot.0 as u32,
            reference,
            ..Payment::default()
        };
        let is_allowed = self.records.allows_payment(&sender, &recipient);
        self.include_id(slot, id)?;
        if body.compute_id(&self.chain_id) != id {
            Err("has fields that do not hash to its id".to_owned())
        } else if is_paid && !is_allowed {
            Err("is finalized despite a freeze or a signer set".to_owned())
        } else if amount == 0 || is_paid != (is_allowed && balance >= i128::from(amount)) {
            let status = if is_paid { "finalized" } else { "declined" };
            Err(format!("is {status} with amount {amount} and sender balance {balance}"))
        } else {
            Ok(())
        }
    }

    /// Executes the transaction with `id`, then returns why it is invalid in a block of `slot` or
    /// has a wrong outcome, if so. A lane thus applies each operation once.
    pub(super) fn apply_transaction(
        &mut self,
        slot: Slot,
        id: PaymentId,
        ChainTransaction { transaction, outcome }: &ChainTransaction,
    ) -> Result<(), String> {
        let get_balance = |account| {
            self.balances
                .get(&account)
                .copied()
                .unwrap_or_else(|| (self.get_opening_balance)(&account).into())
        };
        let expected = match self.records.execute_transaction(transaction, get_balance) {
            Ok(draft) => {
                self.records.commit_draft(transaction, &draft);
                self.balances.extend(draft.balances);
                Outcome::Paid
            }
            Err(decline) => decline,
        };
        self.include_id(slot, id)?;
        (*outcome == expected)
            .then_some(())
            .ok_or_else(|| format!("has outcome {outcome:?}, expected {expected:?}"))
    }

    fn include_id(&mut self, slot: Slot, id: PaymentId) -> Result<(), String> {
        let expiry_slot = id.get_expiry_slot();
        if !self.included_ids.entry(expiry_slot).or_default().insert(id) {
            Err("is in the chain twice".to_owned())
        } else if !(slot..=slot + MAX_EXPIRY_SLOTS).contains(&expiry_slot) {
            Err(format!("has expiry_slot {expiry_slot} in a block of slot {slot}"))
        } else {
            Ok(())
        }
    }
}
