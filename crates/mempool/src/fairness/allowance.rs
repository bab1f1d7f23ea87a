//! The lasting limit on the accounts that a balance may create.
//!
//! Each created account adds 1 to its sender's *debt*, which decays over about a day and may not
//! exceed an allowance in proportion to the balance. Debt that a balance no longer covers follows
//! the money to its recipient, so splitting or moving a balance creates no allowance.
//!
//! Debts are local and not stored. They never affect the validity of a block.

use slotfin_ledger::{ExecutedBlock, KeyedHasher, KeyedMap, StateReader};
use slotfin_types::{ChainParameters, Outcome, Slot};

use super::{SenderHash, compute_level};

/// The allowance of all money, as a multiple of `max_new_accounts_per_slot`. By default, 0.1% of the
/// money has an allowance of 10,747 accounts.
const ALLOWANCE_SLOTS: f64 = 328.0;
/// It is also at most this multiple of the room under `max_accounts`.
const MAX_OVERCOMMIT_FACTOR: f64 = 8.0;
/// Senders above their allowance share a debt of this fraction of `max_new_accounts_per_slot`, and
/// of at most half of the room.
const RESERVE_FRACTION: f64 = 0.125;
/// The part of that reserve that a sender may fill falls to its minimum over this many doublings.
const RESERVE_DOUBLINGS: f64 = 12.0;
/// Debts fall by a factor of e in this many slots: 36 hours by default.
const DECAY_SLOTS: f64 = 32_400.0;
const DECAY_PERIOD_SLOTS: u64 = 256;
const NEGLIGIBLE_DEBT: f64 = 1e-4;

/// The sizes of the allowances in one state.
#[derive(Clone, Copy)]
pub(crate) struct Allowances {
    /// The allowance of all money.
    total: f64,
    reserve: f64,
}

impl Allowances {
    pub fn new(parameters: &ChainParameters, account_count: u64) -> Self {
        let rate = parameters.max_new_accounts_per_slot as f64;
        let free_count = parameters.max_accounts.saturating_sub(account_count) as f64;
        let total = (ALLOWANCE_SLOTS * rate).min(MAX_OVERCOMMIT_FACTOR * free_count);
        Self { total, reserve: (RESERVE_FRACTION * rate).min(free_count / 2.0) }
    }
}

pub(crate) struct Debts {
    senders: KeyedMap<SenderHash, f64>,
    reserve_debt: f64,
    decay_slot: Slot,
}

impl Debts {
    pub fn new(hasher: KeyedHasher, slot: Slot) -> Self {
        Self { senders: KeyedMap::with_hasher(hasher), reserve_debt: 0.0, decay_slot: slot }
    }

    /// Whether `sender`, with `money_share` of all money, may create one more account.
    pub fn admits_creation(
        &self,
        allowances: Allowances,
        sender: SenderHash,
        money_share: f64,
    ) -> bool {
        let debt = self.senders.get(&sender).unwrap_or(&0.0) + 1.0;
        let allowance = allowances.total * money_share;
        debt <= allowance
            || self.reserve_debt
                < allowances.reserve * compute_level(debt, allowance, RESERVE_DOUBLINGS)
    }

    pub fn record_creation(
        &mut self,
        allowances: Allowances,
        sender: SenderHash,
        money_share: f64,
    ) {
        let debt = self.senders.entry(sender).or_default();
        *debt += 1.0;
        if *debt > allowances.total * money_share {
            // A faulty origin can exceed the reserve, but must not close it for long.
            self.reserve_debt = (self.reserve_debt + 1.0).min(allowances.reserve);
        }
    }

    pub fn decay_debts(&mut self, slot: Slot) {
        if slot >= self.decay_slot + DECAY_PERIOD_SLOTS {
            let factor = (-((slot.0 - self.decay_slot.0) as f64) / DECAY_SLOTS).exp();
            (self.decay_slot, self.reserve_debt) = (slot, self.reserve_debt * factor);
            self.senders.retain(|_, debt| {
                *debt *= factor;
                *debt >= NEGLIGIBLE_DEBT
            });
        }
    }

    /// Moves debts along the payments of `blocks`, which end in `state`.
    pub fn follow_payments(
        &mut self,
        allowances: Allowances,
        total_balance: u64,
        blocks: &[ExecutedBlock],
        state: &StateReader,
    ) {
        if self.senders.is_empty() {
            return;
        }
        let (hasher, unit_allowance) =
            (self.senders.hasher().clone(), allowances.total / total_balance as f64);
        let payments = blocks
            .iter()
            .flat_map(|executed| executed.block.payments.iter().zip(&executed.block.outcomes));
        let transfers =
            payments.filter(|(_, outcome)| **outcome == Outcome::Paid).map(|(payment, _)| {
                (
                    payment,
                    [&payment.sender, &payment.recipient].map(|key| SenderHash::new(&hasher, key)),
                )
            });
        let transfers = Vec::from_iter(
            transfers.skip_while(|(_, [sender, _])| !self.senders.contains_key(sender)),
        );
        // What each account gains, modulo 2^64, by the transfers that are still to come.
        let mut gains = KeyedMap::<SenderHash, u64>::with_hasher(hasher.clone());
        let mut add_gain = |account, amount| {
            let gain = gains.entry(account).or_default();
            *gain = gain.wrapping_add(amount);
            *gain
        };
        for (payment, [sender, recipient]) in &transfers {
            add_gain(*recipient, payment.amount);
            add_gain(*sender, payment.amount.wrapping_neg());
        }
        for (payment, [sender, recipient]) in transfers {
            add_gain(recipient, payment.amount.wrapping_neg());
            let later_gain = add_gain(sender, payment.amount);
            let Some(debt) = self.senders.get_mut(&sender) else { continue };
            let balance = state.get_account(&payment.sender).0.wrapping_sub(later_gain);
            let moved = (*debt - unit_allowance * balance as f64)
                .min(unit_allowance * payment.amount as f64);
            if moved > 0.0 {
                *debt -= moved;
                *self.senders.entry(recipient).or_default() += moved;
            }
        }
    }
}
