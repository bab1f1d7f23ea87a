//! `max_accounts` and `max_new_accounts_per_slot`.

use std::collections::BTreeMap;

use slotfin_ledger::{FinalizedState, KeyedHasher, KeyedMap};
use slotfin_types::{AccountKey, Height};

use super::usage::{RecentUsage, SenderHash};
use super::{Occupancy, Origin};
use crate::Overload;
use crate::memory::Owner;

/// A reservation whose payment was declined or lost ends after this many finalized blocks.
const RESERVATION_BLOCKS: u64 = 8;
/// The recent usage from which a sender may not use the reserve: four accounts in each slot.
const MAX_SENDER_USAGE_IN_RESERVE: u64 = 8;
/// A batch is confirmed while its origin is less than this many slots ahead of the rate.
const MAX_ORIGIN_BACKLOG_SLOTS: u64 = 2;

pub(super) struct AccountLimiter {
    /// The recipients of pending payments that have no account, with the height of the reservation.
    reservations: KeyedMap<AccountKey, Height>,
    usage: RecentUsage,
    /// Leaky buckets of reservations, which drain at the rate limit.
    network_level: u64,
    origin_levels: BTreeMap<Owner, u64>,
}

impl AccountLimiter {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self {
            reservations: KeyedMap::with_hasher(hasher),
            usage: RecentUsage::new(),
            network_level: 0,
            origin_levels: BTreeMap::new(),
        }
    }

    pub fn get_reserved_count(&self) -> u64 {
        self.reservations.len() as u64
    }

    pub fn is_reserved(&self, key: &AccountKey) -> bool {
        self.reservations.contains_key(key)
    }

    pub fn reserve_account(
        &mut self,
        key: AccountKey,
        height: Height,
        origin: Owner,
        sender: SenderHash,
    ) {
        if self.reservations.insert(key, height).is_none() {
            self.usage.add_usage(origin, sender, 1);
            self.network_level += 1;
            *self.origin_levels.entry(origin).or_default() += 1;
        }
    }

    pub fn release_reservations(&mut self, state: &FinalizedState) {
        let tip_height = state.get_header().height;
        (self.reservations).retain(|key, height| {
            tip_height < *height + RESERVATION_BLOCKS && !state.has_account(key)
        });
        self.reservations.shrink_to(4 * self.reservations.len());
    }

    pub fn advance_slots(&mut self, slot_count: u64, rate: u64) {
        self.usage.decay_usage(slot_count);
        // The excess of faulty origins is not carried over for long.
        self.network_level = self.network_level.min(RESERVATION_BLOCKS * rate);
        for level in self.origin_levels.values_mut().chain([&mut self.network_level]) {
            *level = level.saturating_sub(rate.saturating_mul(slot_count));
        }
    }

    /// A sender must leave as much of the rate unused as it has recently used. A node keeps a part
    /// of the rate by stake, whatever the other origins send.
    pub fn check_submission(
        &self,
        accounts: Occupancy,
        rate: u64,
        origin: Origin,
        sender: SenderHash,
    ) -> Result<(), Overload> {
        let sender_usage = self.usage.get_sender_usage(sender);
        let origin_usage = self.usage.get_origin_usage(origin.owner);
        let unused_rate = (rate.saturating_sub(self.network_level))
            .max(origin.apply_share(rate / 2).saturating_sub(origin_usage));
        if accounts.is_in_reserve() && origin_usage >= origin.apply_share(accounts.get_free_count())
        {
            Err(Overload::Accounts(accounts.limit))
        } else if accounts.is_in_reserve() && sender_usage >= MAX_SENDER_USAGE_IN_RESERVE {
            Err(Overload::SenderAccounts(accounts.limit))
        } else if sender_usage >= unused_rate {
            Err(Overload::AccountRate(rate))
        } else {
            Ok(())
        }
    }

    pub fn admits_batch(
        &self,
        accounts: Occupancy,
        rate: u64,
        origin: Owner,
        new_count: u64,
    ) -> bool {
        let level = self.origin_levels.get(&origin).copied().unwrap_or(0);
        new_count == 0
            || (new_count <= accounts.get_free_count()
                && level + new_count <= MAX_ORIGIN_BACKLOG_SLOTS * rate)
    }
}
