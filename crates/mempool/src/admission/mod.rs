//! Admission control (R15). Load is shed only here, before anything is acknowledged.
//!
//! [`AdmissionControl`] makes three decisions, with a growing tolerance:
//!
//! | Module | Decides whether |
//! |---|---|
//! | [`submissions`] | a client's payment enters a batch of this node |
//! | [`grants`] | a stored batch may be acknowledged |
//! | [`batches`] | a peer's batch is stored |
//!
//! It sends and stores nothing. Each decision reads the rest of the pool from a [`PoolLoad`], and
//! charges a [`Usage`], so it does not depend on the form of a payment.

mod allowance;
mod batches;
mod fairness;
mod finality;
mod grants;
mod limits;
mod load;
mod member_windows;
mod rate_floor;
mod scan;
mod submissions;

use std::sync::Arc;

use slotfin_ledger::{KeyedHasher, KeyedMap, StateSize};
use slotfin_types::{AccountKey, ChainParameters, ChainSpec, Height, NodeIndex, Slot};

pub use allowance::SavedAllowanceUsage;
pub(crate) use fairness::{RESERVED_FRACTION, SenderHash, Usage};
pub(crate) use finality::FinalityMonitor;
pub(crate) use grants::{Contention, GRANTED_BLOCKS, GrantRequest, GrantWindow};
pub(crate) use limits::{admits_block, get_lifetime_slots};
pub(crate) use load::{BACKLOG_BLOCKS, PoolLoad};
pub(crate) use member_windows::MemberWindows;
pub(crate) use scan::AdmissionScan;
pub(crate) use submissions::is_near_expiry;

use crate::memory::Owner;
use crate::task::EpochParameters;
use crate::units::{Creation, StateItem, iter_role_keys};
use allowance::{AllowanceUsage, Allowances};
use fairness::UsageTable;

/// The lowest value below `end` for which the monotonic `predicate` holds, or else `end`.
fn find_first(mut end: u64, predicate: impl Fn(u64) -> bool) -> u64 {
    let mut start = 0;
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if predicate(middle) { (start, middle) } else { (middle + 1, end) };
    }
    end
}

pub(crate) struct AdmissionControl {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    hasher: KeyedHasher,
    /// The parameters of an accepted change.
    next_parameters: Option<ChainParameters>,
    state_size: StateSize,
    /// For each expiry slot of the state's ids, the number of ids that have expired by it.
    expired_counts: Vec<(Slot, u64)>,
    /// The supply less the issuer's balance, and at least 1; 0 before the first scan.
    total_balance: u64,
    usage: UsageTable,
    /// What pending units add to the state, with the height of the reservation.
    reservations: KeyedMap<StateItem, Height>,
    /// The number of accounts as which `reservations` count.
    reserved_count: u64,
    /// `None` while a scan has it. Then, and before the first scan, creations wait in
    /// `uncharged_creations`.
    allowance_usage: Option<AllowanceUsage>,
    uncharged_creations: Vec<Creation>,
}

impl AdmissionControl {
    pub fn new(
        spec: Arc<ChainSpec>,
        node: NodeIndex,
        hasher: &KeyedHasher,
        finalized_slot: Slot,
    ) -> Self {
        Self {
            spec,
            node,
            hasher: hasher.clone(),
            next_parameters: None,
            state_size: StateSize::default(),
            expired_counts: Vec::new(),
            total_balance: 0,
            usage: UsageTable::new(hasher),
            reservations: KeyedMap::with_hasher(hasher.clone()),
            reserved_count: 0,
            allowance_usage: Some(AllowanceUsage::new(hasher.clone(), finalized_slot)),
            uncharged_creations: Vec::new(),
        }
    }

    /// Enters the epoch of `spec`. `next_parameters` are those of an accepted change.
    pub fn set_spec(&mut self, spec: Arc<ChainSpec>, next_parameters: Option<ChainParameters>) {
        (self.spec, self.next_parameters) = (spec, next_parameters);
    }

    pub fn restore_allowance_usage(&mut self, saved: SavedAllowanceUsage) {
        if let Some(allowance_usage) = &mut self.allowance_usage {
            allowance_usage.restore_usage(saved);
        }
    }

    /// The size of the finalized state at the last scan.
    pub fn state_size(&self) -> StateSize {
        self.state_size
    }

    pub fn get_parameters(&self) -> EpochParameters {
        EpochParameters { current: self.spec.set.parameters, next: self.next_parameters }
    }

    pub fn has_pending_change(&self) -> bool {
        self.next_parameters.is_some()
    }

    /// `max_block_payments`, or the lower value of an accepted change.
    pub fn get_max_block_size(&self) -> usize {
        let next_size = self.next_parameters.map(|next| next.max_block_payments);
        self.spec.set.parameters.max_block_payments.min(next_size.unwrap_or(u32::MAX)) as usize
    }

    /// Whether a pending unit creates `item`.
    pub fn has_reservation(&self, item: &StateItem) -> bool {
        self.reservations.contains_key(item)
    }

    /// Whether another origin than `owner` has reserved an account since the last finalized block.
    pub fn has_creations_beside(&self, owner: Owner) -> bool {
        self.usage.total().accounts > self.usage.get_origin_usage(owner).accounts
    }

    /// Counts the item of `creation` as part of the state, and charges it once to its payer and to
    /// `owner`. `height` is the finalized height.
    pub fn reserve_item(&mut self, height: Height, owner: Owner, creation: Creation) {
        if self.reservations.insert(creation.item, height).is_none() {
            let charge = Usage { accounts: creation.item.count_accounts(), ..Usage::default() };
            let sender = (creation.payer.as_ref())
                .map_or(SenderHash::UNAUTHORIZED, |(key, _)| SenderHash::new(&self.hasher, key));
            self.reserved_count += u64::from(charge.accounts);
            self.usage.add_usage(owner, [(sender, charge)]);
            self.charge_allowance(creation);
        }
    }

    fn charge_allowance(&mut self, creation: Creation) {
        let Some((sender, balance)) = creation.payer.filter(|(key, _)| !self.is_issuer(key)) else {
            return;
        };
        let (allowances, money_share) = (self.get_allowances(), self.get_money_share(balance));
        match self.allowance_usage.as_mut().filter(|_| self.total_balance > 0) {
            Some(usage) => (0..creation.item.count_accounts())
                .for_each(|_| usage.record_creation(allowances, sender, money_share)),
            None => self.uncharged_creations.push(creation),
        }
    }

    fn get_allowances(&self) -> Allowances {
        Allowances::new(&self.spec.set.parameters, self.state_size.count_charged_accounts())
    }

    /// The issuer onboards wallets, so no allowance limits it.
    fn is_issuer(&self, key: &AccountKey) -> bool {
        self.spec.set.parameters.issuer.as_ref() == Some(key)
    }

    fn get_money_share(&self, balance: u64) -> f64 {
        balance as f64 / self.total_balance.max(balance).max(1) as f64
    }

    /// The share by which `sender` is ranked. No flood may delay a mint or a freeze.
    fn get_rank_share(&self, sender: &AccountKey, balance: u64) -> f64 {
        match iter_role_keys(&self.spec.set.parameters).any(|key| key == *sender) {
            true => 1.0,
            false => self.get_money_share(balance),
        }
    }

    /// If no confirm round finalizes a terminal block, the next slot's vote does, and that slot has no block.
    fn get_handover_margin_slots(&self) -> u64 {
        self.has_pending_change().into()
    }

    /// The size of the state once all pending payments, and the given additions, are finalized.
    fn project_size(&self, load: &PoolLoad, account_count: usize, id_count: usize) -> StateSize {
        let size = self.state_size;
        StateSize {
            account_count: size.account_count + self.reserved_count + account_count as u64,
            id_count: size.id_count + (load.count_pending_ids() + id_count) as u64,
            ..size
        }
    }
}
