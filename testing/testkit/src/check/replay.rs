//! The part of check 3 that executes the finalized chain again, with its own ledger.

use std::collections::{BTreeMap, HashMap, HashSet};

use slotfin_types::{AccountKey, Hash, Payment, PaymentId, Slot};

use crate::history::ChainPayment;

/// The public interface's limit, stated again so that a change of the node's constant is detected.
const MAX_EXPIRY_SLOTS: u64 = 150;

pub(super) struct Replay<'a> {
    chain_id: Hash,
    get_opening_balance: &'a dyn Fn(&AccountKey) -> u64,
    /// Signed and wide, so that an invalid chain cannot overflow it.
    balances: HashMap<AccountKey, i128>,
    /// The included ids that have not expired, by expiry slot.
    included_ids: BTreeMap<Slot, HashSet<PaymentId>>,
}

impl<'a> Replay<'a> {
    pub(super) fn new(chain_id: Hash, get_opening_balance: &'a dyn Fn(&AccountKey) -> u64) -> Self {
        Self {
            chain_id,
            get_opening_balance,
            balances: HashMap::new(),
            included_ids: BTreeMap::new(),
        }
    }

    pub(super) fn get_balance(&mut self, account: AccountKey) -> &mut i128 {
        self.balances.entry(account).or_insert_with(|| (self.get_opening_balance)(&account).into())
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
        *self.get_balance(recipient) += moved_amount;

        let expiry_slot = id.get_expiry_slot();
        let body = Payment {
            sender,
            recipient,
            amount,
            expiry_slot: expiry_slot.0 as u32,
            reference,
            ..Payment::default()
        };
        if !self.included_ids.entry(expiry_slot).or_default().insert(id) {
            Err("is in the chain twice".to_owned())
        } else if body.compute_id(&self.chain_id) != id {
            Err("has fields that do not hash to its id".to_owned())
        } else if !(slot..=slot + MAX_EXPIRY_SLOTS).contains(&expiry_slot) {
            Err(format!("has expiry_slot {expiry_slot} in a block of slot {slot}"))
        } else if amount == 0 || is_paid != (balance >= i128::from(amount)) {
            let status = if is_paid { "finalized" } else { "declined" };
            Err(format!("is {status} with amount {amount} and sender balance {balance}"))
        } else {
            Ok(())
        }
    }
}
