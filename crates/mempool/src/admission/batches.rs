//! Whether a peer's batch is stored.

use std::collections::BTreeSet;

use slotfin_types::PaymentId;

use super::limits::{BATCH_TOLERANCE, StateLimits};
use super::{AdmissionControl, PoolLoad, RESERVED_FRACTION, Usage, get_lifetime_slots};
use crate::memory::Owner;
use crate::task::CheckedBatch;

/// A peer counts a batch later than its origin does, so it confirms this multiple of a share.
const BATCH_SHARE_FACTOR: f64 = 2.0;

impl AdmissionControl {
    /// Charges a batch of `owner` if it is within the state limits, and returns what it adds to the
    /// usage of `owner`. `new_ids` are those of its payments that no retained batch holds.
    pub fn charge_batch(
        &mut self,
        load: &PoolLoad,
        owner: Owner,
        batch: &mut CheckedBatch,
        new_ids: &[PaymentId],
    ) -> Option<Usage> {
        // Its accounts would need a reservation for as long as the sender may be funded. The batch of
        // an honest origin is repaired once this node has the block that it lacks.
        if batch.has_unfunded_creation {
            return None;
        }
        let parameters = &self.spec.set.parameters;
        let limits = StateLimits { parameters, tolerance: BATCH_TOLERANCE };
        let items = batch.creations.iter().map(|creation| &creation.item);
        let new_items = BTreeSet::from_iter(items.filter(|item| !self.has_reservation(item)));
        let new_count: usize = new_items.iter().map(|item| item.count_accounts() as usize).sum();
        let size = self.project_size(load, new_count, new_ids.len().min(batch.pending_count));
        let usage = self.usage.get_origin_usage(owner);
        let id_share =
            BATCH_SHARE_FACTOR * RESERVED_FRACTION * owner.get_share(&self.spec.membership);
        let max_new_count = BATCH_SHARE_FACTOR * parameters.max_new_accounts_per_slot as f64;
        // The origin admitted the payments in this order, perhaps before it saw the pending ones.
        let exceeds_lifetime_limit = (self.state_size.id_count + 1..)
            .zip(new_ids)
            .any(|(id_count, id)| !limits.admits_ids(id_count, get_lifetime_slots(load.slot, id)));
        if !new_ids.is_empty()
            && (exceeds_lifetime_limit
                || !limits.admits_growth(size, new_count > 0, 0)
                || (size.id_count as f64).min(f64::from(usage.id_slots) / id_share)
                    > limits.get_shared_ids()
                || (new_count > 0 && (usage.accounts as usize + new_count) as f64 > max_new_count))
        {
            return None;
        }
        self.usage.prefetch_senders(batch.charges.iter().map(|charge| charge.0));
        self.usage.add_usage(owner, batch.charges.drain(..));
        for creation in batch.creations.drain(..) {
            self.reserve_item(load.finalized_height, owner, creation);
        }
        Some(self.usage.get_origin_usage(owner) - usage)
    }
}
