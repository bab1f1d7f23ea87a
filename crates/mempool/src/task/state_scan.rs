//! Compares the pool with the finalized state, after each finalized block.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotfin_ledger::ExecutedBlock;
use slotfin_types::{BlockHeader, Height, Slot, split_units};

use crate::admission::AdmissionScan;
use crate::store::SealedBatch;
use crate::units::SenderRules;
use crate::view::SharedState;

pub(crate) struct ScannedBatch {
    pub contents: Arc<SealedBatch>,
    pub proposed_slot: Option<Slot>,
    pub pending_count: usize,
    pub has_unknown_sender: bool,
}

/// The pool fills in its own values, and the task brings them up to date.
pub(crate) struct StateScan {
    /// The latest finalized block that the chain had announced at the start.
    pub header: BlockHeader,
    /// The height of the latest state that was read.
    pub read_height: Height,
    /// By ascending position.
    pub batches: Vec<ScannedBatch>,
    /// The finalized blocks that `admission` has not applied yet.
    pub blocks: Vec<ExecutedBlock>,
    pub admission: AdmissionScan,
    pub rules: SenderRules,
}

impl StateScan {
    pub(super) fn read_state(&mut self, shared: &SharedState) {
        self.count_pending(shared);
        self.read_height = self.admission.read_state(&shared.state, &mut self.blocks);
    }

    /// A block lists the plain payments of its batches in their order, so most of them are found by one
    /// sequential comparison. The state decides the rest.
    fn count_pending(&mut self, shared: &SharedState) {
        let blocks = self.blocks.iter();
        let mut cursors = BTreeMap::from_iter(
            blocks.map(|executed| (executed.block.header.slot, executed.ids.iter().peekable())),
        );
        for batch in &mut self.batches {
            let (state, payments) = (shared.state.lock_state(), &batch.contents.payments);
            let mut cursor = batch.proposed_slot.and_then(|slot| cursors.get_mut(&slot));
            let pending = payments.iter().filter(|copy| {
                cursor.as_mut().and_then(|ids| ids.next_if_eq(&&copy.id)).is_none()
                    && !state.is_terminal(&copy.id)
            });
            batch.pending_count = pending.count();
            batch.has_unknown_sender = batch.has_unknown_sender
                && !split_units(payments).all(|unit| self.rules.has_known_sender(&state, unit));
        }
    }
}
