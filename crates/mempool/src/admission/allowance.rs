//! The lasting limit on the accounts that a balance may create.
//!
//! Each created account adds 1 to its sender's *usage*, which decays over about a day and may not
//! exceed an allowance in proportion to the balance. Usage that a balance no longer covers follows
//! the money to its recipient, so splitting or moving a balance creates no allowance.
//!
//! Each node derives and saves its own record of the usage. It never affects the validity of a block.

use std::collections::HashSet;

use slotfin_ledger::{ExecutedBlock, KeyedHasher, KeyedMap, StateReader};
use slotfin_types::{AccountKey, ChainParameters, Outcome, Payment, Slot};
use ssz_derive::{Decode, Encode};

use super::fairness::compute_level;
use super::find_first;

/// The allowance of all money, as a multiple of `max_new_accounts_per_slot`. By default, 0.1% of the
/// money has an allowance of 10,747 accounts.
const ALLOWANCE_SLOTS: f64 = 328.0;
/// It is also at most this multiple of the room under `max_accounts`.
const MAX_OVERCOMMIT_FACTOR: f64 = 8.0;
/// Senders above their allowance share a reserve of this fraction of `max_new_accounts_per_slot`, and
/// of at most half of the room. A second reserve of that size is for the first account of senders
/// whose rank is too low for it: beside one very large balance, those are all the others.
const RESERVE_FRACTION: f64 = 0.125;
/// The part of that reserve that a sender may fill falls to its minimum over this many doublings.
const RESERVE_DOUBLINGS: f64 = 12.0;
/// An account counts as a first one below this usage, which includes it: about one in a day.
const MAX_FIRST_ACCOUNT_USAGE: f64 = 1.5;
/// Usage falls by a factor of e in this many slots: 36 hours by default.
const DECAY_SLOTS: f64 = 32_400.0;
const DECAY_PERIOD_SLOTS: u64 = 256;
/// After this many periods, any usage has decayed to nothing.
const MAX_DECAY_PERIODS: u64 = 4_096;
const NEGLIGIBLE_USAGE: f64 = 1e-4;
/// Changed usage is saved at most once in as many slots as it has multiples of this many senders.
const SAVED_SENDERS_PER_SLOT: u64 = 4_096;

fn compute_decay_factor(slot_count: u64) -> f64 {
    (-(slot_count as f64) / DECAY_SLOTS).exp()
}

/// The payments and rows of `blocks` that moved money.
fn iter_paid_rows(blocks: &[ExecutedBlock]) -> impl DoubleEndedIterator<Item = &Payment> {
    (blocks
        .iter()
        .flat_map(|executed| executed.block.payments.iter().zip(&executed.block.outcomes)))
    .filter(|(entry, outcome)| **outcome == Outcome::Paid && entry.is_row())
    .map(|(row, _)| row)
}

/// An account's balance in a pass over rows from the last to the first.
struct BalanceHistory {
    /// Before the rows of the pass so far.
    earliest: u64,
    /// The highest before one of its debits.
    peak: u64,
}

/// The money by which allowances are shared.
#[derive(Clone, Copy)]
pub(crate) struct Money {
    /// All except the issuer's.
    pub total_balance: u64,
    /// It has no usage.
    pub issuer: Option<AccountKey>,
}

/// The sizes of the allowances in one state.
#[derive(Clone, Copy)]
pub(crate) struct Allowances {
    /// The allowance of all money.
    total: f64,
    reserve: f64,
    limit: (&'static str, u64),
}

impl Allowances {
    pub fn new(parameters: &ChainParameters, account_count: u64) -> Self {
        let rate = parameters.max_new_accounts_per_slot as f64;
        let free_count = parameters.max_accounts.saturating_sub(account_count) as f64;
        let total = (ALLOWANCE_SLOTS * rate).min(MAX_OVERCOMMIT_FACTOR * free_count);
        let limit = match total < ALLOWANCE_SLOTS * rate {
            true => ("max_accounts", parameters.max_accounts),
            false => ("max_new_accounts_per_slot", parameters.max_new_accounts_per_slot),
        };
        Self { total, reserve: (RESERVE_FRACTION * rate).min(free_count / 2.0), limit }
    }

    /// The parameter that determines the allowance of all money, and its value.
    pub fn limit(self) -> (&'static str, u64) {
        self.limit
    }

    /// Whether a sender with `allowance` may reach `usage` while the reserve has `reserve_usage`.
    fn has_ranked_reserve(self, reserve_usage: f64, usage: f64, allowance: f64) -> bool {
        reserve_usage < self.reserve * compute_level(usage, allowance, RESERVE_DOUBLINGS)
    }
}

/// The usage of the allowances, as a node keeps it across restarts. Each value is the bits of an `f64`.
#[derive(Clone, Debug, Encode, Decode)]
pub struct SavedAllowanceUsage {
    decay_slot: Slot,
    reserve_usage: u64,
    first_account_usage: u64,
    senders: Vec<(AccountKey, u64)>,
}

pub(crate) struct AllowanceUsage {
    senders: KeyedMap<AccountKey, f64>,
    /// New accounts that this node has seen in no batch, until their blocks name the senders.
    pub uncharged_accounts: HashSet<AccountKey, KeyedHasher>,
    reserve_usage: f64,
    first_account_usage: f64,
    decay_slot: Slot,
    save_slot: Slot,
    has_unsaved_changes: bool,
}

impl AllowanceUsage {
    pub fn new(hasher: KeyedHasher, slot: Slot) -> Self {
        let uncharged_accounts = HashSet::with_hasher(hasher.clone());
        Self {
            senders: KeyedMap::with_hasher(hasher),
            uncharged_accounts,
            reserve_usage: 0.0,
            first_account_usage: 0.0,
            decay_slot: slot,
            save_slot: slot,
            has_unsaved_changes: false,
        }
    }

    pub fn restore_usage(&mut self, saved: SavedAllowanceUsage) {
        (self.decay_slot, self.reserve_usage) =
            (saved.decay_slot, f64::from_bits(saved.reserve_usage));
        self.first_account_usage = f64::from_bits(saved.first_account_usage);
        self.senders
            .extend(saved.senders.into_iter().map(|(key, bits)| (key, f64::from_bits(bits))));
    }

    /// The usage, if it is due to be saved with the block of `slot`.
    pub fn take_unsaved_usage(&mut self, slot: Slot) -> Option<SavedAllowanceUsage> {
        let period_slots = self.senders.len() as u64 / SAVED_SENDERS_PER_SLOT;
        if !self.has_unsaved_changes || slot < self.save_slot + period_slots {
            return None;
        }
        (self.save_slot, self.has_unsaved_changes) = (slot, false);
        Some(SavedAllowanceUsage {
            decay_slot: self.decay_slot,
            reserve_usage: self.reserve_usage.to_bits(),
            first_account_usage: self.first_account_usage.to_bits(),
            senders: self.senders.iter().map(|(key, usage)| (*key, usage.to_bits())).collect(),
        })
    }

    /// Whether `sender`, with `money_share` of all money, may create `count` more accounts.
    pub fn admits_creation(
        &self,
        allowances: Allowances,
        sender: AccountKey,
        money_share: f64,
        count: u32,
    ) -> bool {
        self.admits_after_decay(allowances, (self.get_usage(sender), count), money_share, 1.0)
    }

    /// The slot whose block lets `sender` create `count` accounts, if nobody else uses the reserves
    /// meanwhile. `None` if it may create them now.
    pub fn find_next_creation(
        &self,
        allowances: Allowances,
        sender: AccountKey,
        money_share: f64,
        count: u32,
    ) -> Option<Slot> {
        let usage = self.get_usage(sender);
        let period_count = find_first(MAX_DECAY_PERIODS, |period_count| {
            let factor = compute_decay_factor(period_count * DECAY_PERIOD_SLOTS);
            self.admits_after_decay(allowances, (usage, count), money_share, factor)
        });
        (period_count > 0).then(|| self.decay_slot + period_count * DECAY_PERIOD_SLOTS)
    }

    /// The number of accounts that `sender` may create in a row.
    pub fn count_creations(
        &self,
        allowances: Allowances,
        sender: AccountKey,
        money_share: f64,
    ) -> u64 {
        let (usage, allowance) = (self.get_usage(sender), allowances.total * money_share);
        let own_count = (allowance - usage) as u64;
        let reserve_count = find_first(allowances.reserve.ceil() as u64, |count| {
            let new_usage = usage + (own_count + count + 1) as f64;
            !allowances.has_ranked_reserve(self.reserve_usage + count as f64, new_usage, allowance)
        });
        (own_count + reserve_count)
            .max(self.admits_creation(allowances, sender, money_share, 1).into())
    }

    fn get_usage(&self, sender: AccountKey) -> f64 {
        self.senders.get(&sender).copied().unwrap_or(0.0)
    }

    /// Whether a sender with `usage` may create `count` accounts once all usage has fallen by
    /// `factor`. All of them must fit: a reserve records no usage beyond its size.
    fn admits_after_decay(
        &self,
        allowances: Allowances,
        (usage, count): (f64, u32),
        money_share: f64,
        factor: f64,
    ) -> bool {
        let (usage, allowance) =
            (usage * factor + f64::from(count), allowances.total * money_share);
        let excess_count = (usage - allowance).ceil().min(count.into());
        usage <= allowance
            || allowances.has_ranked_reserve(
                self.reserve_usage * factor + excess_count - 1.0,
                usage,
                allowance,
            )
            || (usage < MAX_FIRST_ACCOUNT_USAGE
                && self.first_account_usage * factor < allowances.reserve)
    }

    pub fn record_creation(
        &mut self,
        allowances: Allowances,
        sender: AccountKey,
        money_share: f64,
    ) {
        self.has_unsaved_changes = true;
        let usage = self.senders.entry(sender).or_default();
        *usage += 1.0;
        let (usage, allowance) = (*usage, allowances.total * money_share);
        if usage > allowance {
            let is_ranked = usage >= MAX_FIRST_ACCOUNT_USAGE
                || allowances.has_ranked_reserve(self.reserve_usage, usage, allowance);
            let shared_usage =
                if is_ranked { &mut self.reserve_usage } else { &mut self.first_account_usage };
            // A faulty origin can exceed a reserve, but must not close it for long.
            *shared_usage = (*shared_usage + 1.0).min(allowances.reserve);
        }
    }

    pub fn decay_usage(&mut self, slot: Slot) {
        if slot >= self.decay_slot + DECAY_PERIOD_SLOTS {
            let factor = compute_decay_factor(slot.0 - self.decay_slot.0);
            (self.decay_slot, self.reserve_usage) = (slot, self.reserve_usage * factor);
            self.first_account_usage *= factor;
            self.senders.retain(|_, usage| {
                *usage *= factor;
                *usage >= NEGLIGIBLE_USAGE
            });
        }
    }

    /// Charges the senders that created `uncharged_accounts` in `blocks`, which end in `state`.
    pub fn charge_blocks(
        &mut self,
        allowances: Allowances,
        money: Money,
        blocks: &[ExecutedBlock],
        state: &StateReader,
    ) {
        let mut creators = Vec::new();
        for row in iter_paid_rows(blocks) {
            if self.uncharged_accounts.is_empty() {
                break;
            }
            if row.get_credited_account().is_some_and(|key| self.uncharged_accounts.remove(key))
                && ![row.sender, row.recipient].map(Some).contains(&money.issuer)
            {
                creators.push(row.sender);
            }
        }
        // Admission charges by the balance before any of the sender's pending payments.
        let balances = self.find_peak_balances(&creators, blocks, state);
        for sender in creators {
            let money_share = balances[&sender].peak as f64 / money.total_balance as f64;
            self.record_creation(allowances, sender, money_share);
        }
        self.uncharged_accounts.clear();
        self.uncharged_accounts.shrink_to_fit();
    }

    /// The balances of `accounts` during `blocks`, which end in `state`.
    fn find_peak_balances(
        &self,
        accounts: &[AccountKey],
        blocks: &[ExecutedBlock],
        state: &StateReader,
    ) -> KeyedMap<AccountKey, BalanceHistory> {
        let mut balances = KeyedMap::with_hasher(self.senders.hasher().clone());
        for key in accounts {
            let read_balance = || BalanceHistory { earliest: state.get_account(key).0, peak: 0 };
            balances.entry(*key).or_insert_with(read_balance);
        }
        for row in iter_paid_rows(blocks).rev().take_while(|_| !accounts.is_empty()) {
            if let Some(balance) = row.get_credited_account().and_then(|key| balances.get_mut(key))
            {
                balance.earliest = balance.earliest.saturating_sub(row.amount);
            }
            if let Some(balance) = row.get_debited_account().and_then(|key| balances.get_mut(key)) {
                balance.earliest = balance.earliest.saturating_add(row.amount);
                balance.peak = balance.peak.max(balance.earliest);
            }
        }
        balances
    }

    /// Moves usage along the payments and rows of `blocks`, which end in `state`. It ends at the issuer.
    pub fn follow_payments(
        &mut self,
        allowances: Allowances,
        money: Money,
        blocks: &[ExecutedBlock],
        state: &StateReader,
    ) {
        if self.senders.is_empty() {
            return;
        }
        let (hasher, unit_allowance) =
            (self.senders.hasher().clone(), allowances.total / money.total_balance as f64);
        // A mint or a burn changes only the issuer's balance.
        let transfers = iter_paid_rows(blocks).filter_map(|row| {
            Some((row.amount, *row.get_debited_account()?, *row.get_credited_account()?))
        });
        let transfers = Vec::from_iter(
            transfers.skip_while(|(_, sender, _)| !self.senders.contains_key(sender)),
        );
        // What each account gains, modulo 2^64, by the transfers that are still to come.
        let mut gains = KeyedMap::<AccountKey, u64>::with_hasher(hasher);
        let mut add_gain = |account, amount| {
            let gain = gains.entry(account).or_default();
            *gain = gain.wrapping_add(amount);
            *gain
        };
        for &(amount, sender, recipient) in &transfers {
            add_gain(recipient, amount);
            add_gain(sender, amount.wrapping_neg());
        }
        for (amount, sender, recipient) in transfers {
            add_gain(recipient, amount.wrapping_neg());
            let later_gain = add_gain(sender, amount);
            let Some(usage) =
                self.senders.get_mut(&sender).filter(|_| money.issuer != Some(sender))
            else {
                continue;
            };
            let balance = state.get_account(&sender).0.wrapping_sub(later_gain);
            let moved =
                (*usage - unit_allowance * balance as f64).min(unit_allowance * amount as f64);
            if moved > 0.0 {
                *usage -= moved;
                self.has_unsaved_changes = true;
                if money.issuer != Some(recipient) {
                    *self.senders.entry(recipient).or_default() += moved;
                }
            }
        }
    }
}
