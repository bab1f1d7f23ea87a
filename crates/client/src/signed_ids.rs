//! Equal transfers with one expiry slot have one id. A client remembers the ids that it has signed,
//! and gives an equal transfer a later expiry slot, so that both are paid.

use std::{
    collections::{BTreeMap, HashSet},
    hash::{BuildHasher as _, RandomState},
};

use parking_lot::Mutex;
use slotfin_types::PaymentId;

use crate::{ClientError, payments::EXPIRY_SLOT_COUNT};

/// Nodes accept an expiry slot that is this much later than the default one.
pub(crate) const MAX_EQUAL_PAYMENTS: u32 = 128;

/// Hashes of ids, by expiry slot. A collision of hashes only delays an expiry.
#[derive(Debug, Default)]
pub(crate) struct SignedIds {
    hasher: RandomState,
    hashes: Mutex<BTreeMap<u32, HashSet<u64>>>,
}

impl SignedIds {
    /// Calls `sign_id` with rising expiry slots from `default_slot`, until it gives a new id.
    pub(crate) fn sign_new_id<T>(
        &self,
        default_slot: u32,
        sign_id: impl Fn(u32) -> Result<(PaymentId, T), ClientError>,
    ) -> Result<T, ClientError> {
        let current_slot = default_slot.saturating_sub(EXPIRY_SLOT_COUNT as u32);
        self.hashes.lock().retain(|expiry_slot, _| *expiry_slot >= current_slot);
        for expiry_slot in (0..MAX_EQUAL_PAYMENTS).map(|offset| default_slot.saturating_add(offset))
        {
            let (id, signed) = sign_id(expiry_slot)?;
            if self.hashes.lock().entry(expiry_slot).or_default().insert(self.hasher.hash_one(id)) {
                return Ok(signed);
            }
        }
        Err(ClientError::TooManyEqualPayments)
    }
}
