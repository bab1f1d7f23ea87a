//! Orders forwarded frames by their origin's backlog, so that a flood delays mainly itself.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use slotfin_types::{NodeIndex, Slot};

use crate::{class::Priority, frame::Frame};

/// The backlog of one level, which fits two proofs. This node's own frames have level 0.
const LEVEL_BYTES: u64 = 512 << 10;
const MAX_LEVEL: u64 = 63;
/// A frame counts once for each this many copies.
const COPIES_PER_CHARGE: u64 = 8;

/// Counts toward an origin's backlog until it is dropped.
pub(crate) struct BacklogCharge {
    backlog_bytes: Arc<AtomicU64>,
    byte_count: u64,
}

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        self.backlog_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct OriginBacklogs(BTreeMap<(NodeIndex, Priority), Arc<AtomicU64>>);

impl OriginBacklogs {
    /// Sets the order of the forwarded `frame`, which has `copy_count` recipients.
    pub fn charge_frame(
        &mut self,
        frame: &mut Frame,
        copy_count: u64,
        current_slot: Slot,
    ) -> Option<BacklogCharge> {
        let key = (frame.packet.relay.as_ref()?.origin, frame.priority);
        let backlog_bytes = self.0.entry(key).or_default().clone();
        let byte_count =
            frame.get_cost_bytes() * copy_count.max(COPIES_PER_CHARGE) / COPIES_PER_CHARGE;
        let total_bytes = backlog_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        frame.backlog_level = (total_bytes / LEVEL_BYTES).min(MAX_LEVEL);
        frame.order_slot = frame.order_slot.min(current_slot);
        if frame.backlog_level > 0 {
            frame.priority = frame.priority.max(Priority::Votes);
        }
        Some(BacklogCharge { backlog_bytes, byte_count })
    }
}
