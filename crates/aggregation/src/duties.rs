//! Detects live nodes that withhold the proofs which they should broadcast. Every node sees those
//! broadcasts, so the next proposer reaches the same verdict and plans without the withholder.

use slotfin_types::{Bitfield, NodeIndex, Slot};

use crate::context::Context;

/// Remembers who missed its last duty of one kind. One miss can be a late job or a lost packet;
/// the second in a row is a fault.
#[derive(Default)]
pub(crate) struct DutyRecord {
    missed_last_duty: Bitfield,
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
            self.missed_last_duty.remove(node.to_usize());
        } else if node != context.node
            && context.is_live_since(node, slot)
            && !self.missed_last_duty.insert(node.to_usize())
        {
            context.report_fault(node);
        }
    }
}
