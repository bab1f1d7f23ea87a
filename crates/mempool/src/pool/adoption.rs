//! Acknowledges a retried payment by the peer's batch that already holds it, so that a retry costs
//! no second broadcast.
//!
//! The entry node *adopts* that batch: it collects a quorum's grants as it would for its own. Each
//! holder that it asks *pins* its grant, after which the origin can no longer move the batch behind
//! others. An origin that signs two batches at one position can still keep it from most proposers. If
//! it misses its blocks, the entry node therefore seals the payments itself, and a block later so does
//! each holder with a pin, in case the entry node has failed.

use std::collections::BTreeMap;

use slotfin_ledger::PreparedPayment;
use slotfin_types::{Height, NodeIndex, PaymentId, split_units};

use super::Pool;
use crate::admission::is_near_expiry;
use crate::memory::Owner;
use crate::store::Batch;
use crate::view::Eligibility;
use crate::wire::{BatchName, GrantAnswer, OBSERVER_ORIGIN, Position};

/// The first block may have been built before the adoption, so only the second shows an omission.
const RESEAL_BLOCK_COUNT: u64 = 2;
/// The third block after its grant takes a batch first, even under a full backlog.
const HOLDER_RESEAL_BLOCK_COUNT: u64 = 3;

pub(super) struct AdoptedBatch {
    /// The finalized height at the adoption.
    height: Height,
    /// Those that clients have submitted to this node.
    units: BTreeMap<PaymentId, Vec<PreparedPayment>>,
}

impl Pool {
    /// Adopts a peer's batch that holds `unit`, and returns its position.
    pub(super) fn adopt_batch(&mut self, unit: &[PreparedPayment]) -> Option<Position> {
        let id = unit[0].id;
        // Such a payment would expire before it is sealed again.
        if is_near_expiry(self.slot, id.get_expiry_slot()) {
            return None;
        }
        let index = self.shared.index.read();
        let name = (index.iter_copies(id))
            .filter_map(|(batch, _)| self.store.get_batch(batch.seal.get_name()))
            .filter(|batch| self.is_adoptable(batch))
            .map(Batch::get_name)
            .max_by_key(|name| self.adopted.contains_key(name))?;
        drop(index);
        if self.adopted.contains_key(&name) {
            self.repeat_query(name.position);
        } else if self.adopted.len() < self.get_max_adopted_count() {
            let height = self.finality.header().height;
            self.adopted.insert(name, AdoptedBatch { height, units: BTreeMap::new() });
            self.store.pin_grant(name);
            self.counters.adopted_batches += 1;
            self.mark_unconfirmed(name);
            self.evaluate_holders(name);
            self.query_holders(name.position);
        }
        self.adopted.get_mut(&name)?.units.insert(id, unit.to_vec());
        Some(name.position)
    }

    /// Each adoption costs as many packets as a batch, so adoptions at most double those.
    fn get_max_adopted_count(&self) -> usize {
        let timing = self.spec.clock.timing;
        (timing.slot_ms() / timing.batch_period_ms()) as usize
    }

    /// Whether a quorum is likely to hold and grant `batch`. No report names a young one yet.
    fn is_adoptable(&self, batch: &Batch) -> bool {
        let (name, timing) = (batch.get_name(), self.spec.clock.timing);
        let has_spread = match batch.eligibility {
            Eligibility::Excluded => false,
            Eligibility::Unconfirmed => {
                self.time.uptime_ms < batch.status.arrival_ms + timing.batch_repair_delay_ms()
            }
            Eligibility::WidelyHeld | Eligibility::Expected(_) => true,
        };
        has_spread
            && self.has_trusted_origin(batch)
            && self.store.has_grant(name)
            && !self.is_denied(name)
    }

    /// Observers share their positions, so one could displace another's batch from a block.
    fn has_trusted_origin(&self, batch: &Batch) -> bool {
        batch.get_name().position.origin != OBSERVER_ORIGIN
            && !batch.status.has_replaced_origin
            && !self.is_restricted(batch.owner)
            && !self.assessment.faulty_owners.contains(&batch.owner)
    }

    /// This node's answer to `peer` about the durable batch `name`. A peer that is not the origin
    /// asks in order to adopt it.
    pub(super) fn answer_peer(&mut self, peer: NodeIndex, name: BatchName) -> GrantAnswer {
        let adopted = self.store.get_batch(name).filter(|batch| {
            name.position.origin != OBSERVER_ORIGIN
                && batch.owner != Owner::Node(peer)
                && !self.is_own(batch)
        });
        match adopted {
            Some(batch) if !self.has_trusted_origin(batch) => return GrantAnswer::Denied,
            Some(_) => self.store.pin_grant(name),
            None => {}
        }
        self.decide_grant_answer(name)
    }

    /// Ends the adoptions of decided batches, and seals the payments of those that blocks omit.
    pub(super) fn review_adoptions(&mut self) {
        let Some(height) = self.finality.get_scanned_height() else { return };
        self.adopted.retain(|name, _| self.store.get_batch(*name).is_some());
        let overdue = self.adopted.iter().filter(|(name, adopted)| {
            !adopted.units.is_empty()
                && self.store.get_batch(**name).is_some_and(|batch| {
                    batch.proposed_slot.is_none() && adopted.height + RESEAL_BLOCK_COUNT <= height
                })
        });
        for name in Vec::from_iter(overdue.map(|(name, _)| *name)) {
            if self.get_send_capacity() > 0
                && let Some(adopted) = self.adopted.get_mut(&name)
            {
                let units = std::mem::take(&mut adopted.units);
                self.copy_units(units.values().map(Vec::as_slice).collect());
            }
        }
        if self.store.pinned_count() == 0 {
            return;
        }
        self.store.update_runs();
        let overdue = self.store.iter_unsettled().filter(|batch| {
            batch.grant.is_some_and(|grant| {
                grant.is_pinned && grant.height + HOLDER_RESEAL_BLOCK_COUNT <= height
            }) && batch.proposed_slot.is_none()
                && !batch.status.is_resealed
                && !self.adopted.contains_key(&batch.get_name())
        });
        for contents in Vec::from_iter(overdue.map(|batch| batch.contents.clone())) {
            // Congestion shrinks blocks, and a copy from each holder would worsen it.
            if !self.is_congested()
                && self.get_send_capacity() > 0
                && self.has_memory_for(Owner::Node(self.node))
                && let Some(status) = self.store.get_status_mut(contents.seal.get_name())
            {
                status.is_resealed = true;
                self.copy_units(split_units(&contents.payments).collect());
            }
        }
    }

    /// Adds those of `units` to the open batch that are pending, and in no batch of this node.
    fn copy_units(&mut self, mut units: Vec<&[PreparedPayment]>) {
        units.retain(|unit| !self.has_own_copy(unit[0].id));
        let state = self.shared.state.lock_state();
        units.retain(|unit| !state.is_terminal(&unit[0].id));
        drop(state);
        units.into_iter().for_each(|unit| _ = self.append_unit(unit, 0));
    }

    fn has_own_copy(&self, id: PaymentId) -> bool {
        self.sealer.find_position(&id).is_some()
            || (self.shared.index.read().iter_copies(id))
                .filter_map(|(batch, _)| self.store.get_batch(batch.seal.get_name()))
                .any(|batch| self.is_own(batch))
    }
}
