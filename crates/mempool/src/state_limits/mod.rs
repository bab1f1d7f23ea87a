//! Enforces the chain parameters that bound the state: accounts, their rate of creation, and
//! unexpired ids.
//!
//! They are not validity rules, because nodes admit payments concurrently and every acknowledged
//! payment must be finalized. They are applied three times, each with a wider tolerance, so that
//! what passed one check passes the next: to a submission, to a peer's batch before it is
//! confirmed, and to a proposed block before the pre-vote. See `journal/memory-bounds.md`.

mod accounts;
mod ids;
mod usage;

use std::collections::BTreeSet;

use slotfin_ledger::{FinalizedState, KeyedHasher, PreparedPayment, StateSize};
use slotfin_types::{ChainParameters, Height, MAX_EXPIRY_SLOTS, PaymentId, Slot};

use crate::Overload;
use crate::admission::MAX_LAG_SLOTS;
use crate::memory::Owner;
use accounts::AccountLimiter;
use usage::{RecentUsage, SenderHash};

/// The last part of a limit, in which busy senders, busy origins and long expiries are refused.
const RESERVE_DIVISOR: u64 = 3;
const BATCH_TOLERANCE_DIVISOR: u64 = 16;
const BLOCK_TOLERANCE_DIVISOR: u64 = 8;
/// A block after an outage holds the admissions of several slots, with the nodes' own shares.
const MAX_BLOCK_RATE_SLOTS: u64 = 2 * (MAX_LAG_SLOTS + 1);

/// The finalized and pending entries of one kind, with their limit.
#[derive(Clone, Copy)]
struct Occupancy {
    count: u64,
    limit: u64,
}

impl Occupancy {
    fn add_tolerance(self, divisor: u64) -> Self {
        Self { limit: self.limit + self.limit / divisor, ..self }
    }

    fn get_free_count(self) -> u64 {
        self.limit.saturating_sub(self.count)
    }

    fn get_reserve(self) -> u64 {
        self.limit / RESERVE_DIVISOR
    }

    /// Whether half of the reserve is used, which payments with the longest expiry cannot cause.
    fn is_nearly_full(self) -> bool {
        self.get_free_count() <= self.get_reserve() / 2
    }

    fn is_in_reserve(self) -> bool {
        self.get_free_count() <= self.get_reserve()
    }
}

/// The node that admitted a payment, with its fraction of shared resources.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub owner: Owner,
    pub share: f64,
}

impl Origin {
    fn apply_share(self, amount: u64) -> u64 {
        (self.share * amount as f64).ceil() as u64
    }
}

/// What the checks read from the rest of the pool.
pub(crate) struct LimitContext<'a> {
    pub parameters: ChainParameters,
    pub state: &'a FinalizedState,
    pub pending_count: usize,
    pub origin: Origin,
}

pub(crate) struct StateLimiter {
    hasher: KeyedHasher,
    slot: Slot,
    /// The height of the state that has `size`.
    height: Option<Height>,
    size: StateSize,
    accounts: AccountLimiter,
    id_usage: RecentUsage,
}

impl StateLimiter {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self {
            accounts: AccountLimiter::new(hasher.clone()),
            hasher,
            slot: Slot(0),
            height: None,
            size: StateSize::default(),
            id_usage: RecentUsage::new(),
        }
    }

    /// Follows the clock and the finalized state. Call it before a group of checks.
    pub fn update_state(
        &mut self,
        slot: Slot,
        state: &FinalizedState,
        parameters: &ChainParameters,
    ) {
        let slot_count = slot.0.saturating_sub(std::mem::replace(&mut self.slot, slot).0);
        if slot_count > 0 {
            self.id_usage.decay_usage(slot_count);
            self.accounts.advance_slots(slot_count, parameters.max_new_accounts_per_slot);
        }
        let height = state.get_header().height;
        if self.height.replace(height) != Some(height) {
            self.size = state.compute_size();
            self.accounts.release_reservations(state);
        }
    }

    fn get_lifetime_slots(&self, id: &PaymentId) -> u64 {
        id.get_expiry_slot().0.saturating_sub(self.slot.0).min(MAX_EXPIRY_SLOTS)
    }

    fn hash_sender(&self, prepared: &PreparedPayment) -> SenderHash {
        SenderHash(self.hasher.hash_one(prepared.payment.sender))
    }

    fn needs_reservation(&self, state: &FinalizedState, prepared: &PreparedPayment) -> bool {
        !state.has_recipient(prepared) && !self.accounts.is_reserved(&prepared.payment.recipient)
    }

    /// The accounts and the ids once `account_count` and `id_count` more are finalized.
    fn get_occupancies(
        &self,
        parameters: &ChainParameters,
        account_count: u64,
        id_count: usize,
    ) -> [Occupancy; 2] {
        [
            Occupancy {
                count: self.size.account_count + account_count,
                limit: parameters.max_accounts,
            },
            Occupancy {
                count: self.size.id_count + id_count as u64,
                limit: parameters.max_unexpired_ids,
            },
        ]
    }

    /// Checks a client's payment.
    pub fn check_submission(
        &self,
        context: &LimitContext,
        prepared: &PreparedPayment,
    ) -> Result<(), Overload> {
        let LimitContext { parameters, state, pending_count, origin } = *context;
        let [accounts, ids] =
            self.get_occupancies(&parameters, self.accounts.get_reserved_count(), pending_count);
        let sender = self.hash_sender(prepared);
        if self.needs_reservation(state, prepared) {
            self.accounts.check_submission(
                accounts,
                parameters.max_new_accounts_per_slot,
                origin,
                sender,
            )?;
        }
        ids::check_submission(
            ids,
            &self.id_usage,
            origin,
            sender,
            self.get_lifetime_slots(&prepared.id),
        )
    }

    /// Whether a peer's batch may be confirmed.
    pub fn admits_batch(&self, context: &LimitContext, payments: &[PreparedPayment]) -> bool {
        let LimitContext { parameters, state, pending_count, origin } = *context;
        let pending_count = pending_count + payments.len();
        let [accounts, ids] = self
            .get_occupancies(&parameters, self.accounts.get_reserved_count(), pending_count)
            .map(|occupancy| occupancy.add_tolerance(BATCH_TOLERANCE_DIVISOR));
        let creations = payments.iter().filter(|prepared| self.needs_reservation(state, prepared));
        let new_count =
            BTreeSet::from_iter(creations.map(|prepared| &prepared.payment.recipient)).len() as u64;
        let lifetimes = payments.iter().map(|prepared| self.get_lifetime_slots(&prepared.id));
        self.accounts.admits_batch(
            accounts,
            parameters.max_new_accounts_per_slot,
            origin.owner,
            new_count,
        ) && ids::admits_batch(ids, &self.id_usage, origin, lifetimes.max().unwrap_or(0))
    }

    /// Charges an admitted payment, or one of a confirmed batch.
    pub fn record_payment(
        &mut self,
        state: &FinalizedState,
        origin: Owner,
        prepared: &PreparedPayment,
    ) {
        let sender = self.hash_sender(prepared);
        self.id_usage.add_usage(origin, sender, self.get_lifetime_slots(&prepared.id));
        if !state.has_recipient(prepared) && state.has_sender(prepared) {
            let height = state.get_header().height;
            self.accounts.reserve_account(prepared.payment.recipient, height, origin, sender);
        }
    }

    /// Whether confirmed batches could have made a block with `block_ids` and `new_account_count`.
    pub fn admits_block(
        &self,
        parameters: &ChainParameters,
        block_ids: &[PaymentId],
        new_account_count: u64,
    ) -> bool {
        let [accounts, ids] = self
            .get_occupancies(parameters, new_account_count, block_ids.len())
            .map(|occupancy| occupancy.add_tolerance(BLOCK_TOLERANCE_DIVISOR));
        let lifetimes = block_ids.iter().map(|id| self.get_lifetime_slots(id));
        let admits_ids = !ids.is_in_reserve()
            || ((!ids.is_nearly_full() || lifetimes.clone().sum::<u64>() <= ids.limit / 2)
                && lifetimes.max().is_none_or(|slots| ids::has_capacity_for(ids, slots)));
        admits_ids
            && (new_account_count == 0 || accounts.count <= accounts.limit)
            && new_account_count <= MAX_BLOCK_RATE_SLOTS * parameters.max_new_accounts_per_slot
    }
}
