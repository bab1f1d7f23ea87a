//! The chain parameters that bound the size of the state.
//!
//! They are not validity rules, because nodes admit payments concurrently and every acknowledged
//! payment must be finalized. One check is applied with a growing tolerance, so that what passed it
//! once passes it again: to a submission, to a peer's batch, and to a proposed block.

use slotfin_ledger::{ExecutedBlock, StateSize};
use slotfin_types::{ChainParameters, MAX_EXPIRY_SLOTS, PaymentId, Slot};

use crate::validity::MAX_LAG_SLOTS;

pub(crate) const BATCH_TOLERANCE: f64 = 1.0 / 16.0;
const BLOCK_TOLERANCE: f64 = 2.0 * BATCH_TOLERANCE;
/// Payments with the longest expiry leave this part of the ids free, and others in proportion.
const SHORT_EXPIRY_FRACTION: f64 = 1.0 / 3.0;
/// A block after an outage holds the admissions of several slots, with the nodes' own shares.
const MAX_BLOCK_RATE_SLOTS: u64 = 2 * (MAX_LAG_SLOTS + 1);

/// The number of slots after `slot` for which the state would keep `id`.
pub(crate) fn get_lifetime_slots(slot: Slot, id: &PaymentId) -> u32 {
    id.get_expiry_slot().0.saturating_sub(slot.0).min(MAX_EXPIRY_SLOTS) as u32
}

/// The limits of `parameters`, each raised by the fraction `tolerance`.
pub(crate) struct StateLimits<'a> {
    pub parameters: &'a ChainParameters,
    pub tolerance: f64,
}

impl StateLimits<'_> {
    pub fn get_max_accounts(&self) -> f64 {
        self.parameters.max_accounts as f64 * (1.0 + self.tolerance)
    }

    pub fn get_max_ids(&self, lifetime_slots: u32) -> f64 {
        let free_fraction =
            SHORT_EXPIRY_FRACTION * f64::from(lifetime_slots) / MAX_EXPIRY_SLOTS as f64;
        self.parameters.max_unexpired_ids as f64 * (1.0 + self.tolerance) * (1.0 - free_fraction)
    }

    /// The number of ids above which each origin is held to its share.
    pub fn get_shared_ids(&self) -> f64 {
        self.get_max_ids(MAX_EXPIRY_SLOTS as u32 / 2)
    }

    /// Whether the state may hold `id_count` ids with one that lives for `lifetime_slots`.
    pub fn admits_ids(&self, id_count: u64, lifetime_slots: u32) -> bool {
        id_count as f64 <= self.get_max_ids(lifetime_slots).ceil()
    }

    /// Whether payments may bring the state to `size`, if they live for up to `lifetime_slots`.
    pub fn admits_growth(
        &self,
        size: StateSize,
        creates_accounts: bool,
        lifetime_slots: u32,
    ) -> bool {
        (!creates_accounts || size.count_charged_accounts() as f64 <= self.get_max_accounts())
            && self.admits_ids(size.id_count, lifetime_slots)
    }
}

/// Whether confirmed batches could have made the block `executed`, on a finalized state of `size`.
pub(crate) fn admits_block(
    parameters: &ChainParameters,
    mut size: StateSize,
    executed: &ExecutedBlock,
    new_account_count: u64,
) -> bool {
    let (limits, slot) =
        (StateLimits { parameters, tolerance: BLOCK_TOLERANCE }, executed.block.header.slot);
    size.account_count += new_account_count;
    size.id_count += executed.ids.len() as u64;
    let lifetimes = executed.ids.iter().map(|id| get_lifetime_slots(slot, id));
    let (max_lifetime, id_slots) =
        lifetimes.fold((0, 0), |(max, sum), slots| (slots.max(max), sum + u64::from(slots)));
    executed.ids.is_empty()
        || (limits.admits_growth(size, new_account_count > 0, max_lifetime)
            && (size.id_count as f64 <= limits.get_shared_ids()
                || id_slots as f64 <= limits.get_max_ids(0) / 2.0)
            && new_account_count <= MAX_BLOCK_RATE_SLOTS * parameters.max_new_accounts_per_slot)
}
