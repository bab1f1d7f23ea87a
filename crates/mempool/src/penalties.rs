//! Restricts origins that ignore the rules of admission to their reserved share of each block.
//!
//! An honest origin may use the capacity that others leave. One that floods regardless would make
//! every node verify, execute and store full blocks, which delays all other payments.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_types::Slot;

use crate::memory::Owner;

const PENALTY_SLOTS: u64 = 150;
/// Honest origins together admit a backlog of at most this many blocks.
pub(crate) const MAX_ADMITTED_BLOCKS: usize = 2;
/// This fraction of a block may still be in transit when an origin stops admitting.
const IN_TRANSIT_DIVISOR: usize = 16;

#[derive(Default)]
pub(crate) struct OriginPenalties {
    end_slots: BTreeMap<Owner, Slot>,
    /// The origins of pending batches that no honest node could have admitted. An excess proves
    /// less, because its origin may not have seen the backlog.
    faulty_owners: BTreeSet<Owner>,
    /// The payments of `excess_slot` that their origin should have refused.
    excess_counts: BTreeMap<Owner, usize>,
    excess_slot: Slot,
}

impl OriginPenalties {
    pub fn is_penalized(&self, slot: Slot, owner: Owner) -> bool {
        self.end_slots.get(&owner).is_some_and(|end_slot| slot < *end_slot)
    }

    pub fn count_origins(&self, slot: Slot) -> usize {
        self.end_slots.values().filter(|end_slot| slot < **end_slot).count()
    }

    pub fn is_faulty(&self, owner: Owner) -> bool {
        self.faulty_owners.contains(&owner)
    }

    pub fn set_faulty_owners(&mut self, slot: Slot, owners: BTreeSet<Owner>) {
        owners.iter().for_each(|owner| self.penalize_origin(slot, *owner));
        self.faulty_owners = owners;
    }

    fn penalize_origin(&mut self, slot: Slot, owner: Owner) {
        self.end_slots.insert(owner, slot + PENALTY_SLOTS);
    }

    /// Records payments that arrived above the origin's share and above [`MAX_ADMITTED_BLOCKS`].
    pub fn record_excess(
        &mut self,
        slot: Slot,
        owner: Owner,
        payment_count: usize,
        max_block_payments: usize,
    ) {
        if std::mem::replace(&mut self.excess_slot, slot) != slot {
            self.excess_counts.clear();
        }
        let excess_count = self.excess_counts.entry(owner).or_default();
        // One batch can exceed the allowance of a chain with small blocks, so it never suffices.
        if std::mem::replace(excess_count, *excess_count + payment_count)
            > max_block_payments / IN_TRANSIT_DIVISOR
        {
            self.penalize_origin(slot, owner);
        }
    }
}
