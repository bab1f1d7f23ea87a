//! The lasting limit on the accounts that a node creates for senders far beyond their allowances.
//!
//! Only an origin can refuse a payment, and a faulty one does not. Its peers therefore charge such
//! accounts to the origin's *overdraft*. An honest origin admits them only from the two reserves, which
//! by default fill a quarter of it, and decay at the same rate.

use std::collections::BTreeMap;

use slotfin_types::{ChainParameters, Slot};

use super::allowance::compute_decay_factor;
use crate::memory::Owner;

/// However small a reserve is, each decay admits one account from it.
const MIN_OVERDRAFT_ACCOUNTS: u64 = 1_024;

#[derive(Clone, Default)]
pub(crate) struct Overdrafts {
    /// The used fraction of each overdraft, so that a change which lowers the rate exhausts none.
    fractions: BTreeMap<Owner, f64>,
    decay_slot: Slot,
}

fn get_overdraft_size(parameters: &ChainParameters) -> f64 {
    parameters.max_new_accounts_per_slot.max(MIN_OVERDRAFT_ACCOUNTS) as f64
}

impl Overdrafts {
    /// The number of accounts that the overdraft of `owner` still covers.
    pub fn count_remaining(&self, parameters: &ChainParameters, owner: Owner) -> usize {
        let fraction = self.fractions.get(&owner).unwrap_or(&0.0);
        ((1.0 - fraction) * get_overdraft_size(parameters)).round() as usize
    }

    pub fn charge_account(&mut self, parameters: &ChainParameters, owner: Owner) {
        *self.fractions.entry(owner).or_default() += get_overdraft_size(parameters).recip();
    }

    pub fn remove_owner(&mut self, owner: Owner) {
        self.fractions.remove(&owner);
    }

    pub fn apply_decay(&mut self, slot: Slot) {
        let factor = compute_decay_factor(std::mem::replace(&mut self.decay_slot, slot), slot);
        self.fractions.values_mut().for_each(|fraction| *fraction *= factor);
    }
}
