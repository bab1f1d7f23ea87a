//! Detects live nodes that withhold the proofs which they should broadcast. Every node sees those
//! broadcasts, so the next proposer reaches the same verdict and plans without the withholder.

use std::collections::BTreeMap;

use slotfin_types::{NodeIndex, Slot};

use crate::context::Context;

/// For how many slots a miss is remembered.
const MISS_SLOTS: u64 = 8;

/// Remembers who missed its last duty of one kind. One miss can be a late job or a lost packet;
/// the second in a row is a fault.
#[derive(Default)]
pub(crate) struct DutyRecord {
    missed_slots: BTreeMap<NodeIndex, Slot>,
}

impl DutyRecord {
    /// A miss counts only if `node` was live throughout `slot`. Otherwise its broadcast may have
    /// preceded the connection.
    pub fn record_duty(
        &mut self,
        context: &mut Context,
        slot: Slot,
        node: NodeIndex,
        is_done: bool,
    ) {
        if is_done {
            self.missed_slots.remove(&node);
        } else if node != context.node
            && context.is_live_since(node, slot)
            && self.missed_slots.insert(node, slot).is_some_and(|last| slot <= last + MISS_SLOTS)
        {
            context.report_fault(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::{ChainSpec, Genesis};

    use super::*;

    #[test]
    fn a_miss_is_forgotten_after_8_slots() {
        for (second_slot, is_blamed) in [(9, true), (10, false)] {
            let genesis = Genesis::without_keys(2, [(NodeIndex(0), 1), (NodeIndex(1), 1)]);
            let spec = ChainSpec::new(genesis).unwrap().into();
            let mut context = Context::new(spec, NodeIndex(0), Default::default());
            let mut record = DutyRecord::default();
            for slot in [1, second_slot] {
                record.record_duty(&mut context, Slot(slot), NodeIndex(1), false);
            }
            assert_eq!(!context.outputs.is_empty(), is_blamed, "slot {second_slot}");
        }
    }
}
