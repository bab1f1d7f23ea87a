//! Keeps acknowledgements available while an accepted change waits for its unreachable nodes.
//!
//! Those nodes cannot hold a batch, and a handover may remove all that do. So a holder that cannot
//! reach them *promises* with its grant to pass over terminal blocks until the batch is decided. The
//! voters of any terminal block include one of a quorum that has promised.

use std::collections::BTreeMap;

use slotfin_types::{Height, Slot};

use super::Pool;
use crate::port::GRANT_BLOCK_COUNT;
use crate::wire::BatchName;

#[derive(Default)]
pub(super) struct ChangeDeferral {
    /// The slot since which the reachable nodes are no quorum of the next set.
    start_slot: Option<Slot>,
    /// The finalized height of the promise for each batch.
    promises: BTreeMap<BatchName, Height>,
}

impl ChangeDeferral {
    /// Whether this node neither proposes nor prefers a terminal block.
    pub fn is_active(&self) -> bool {
        self.start_slot.is_some() || !self.promises.is_empty()
    }
}

impl Pool {
    /// Follows a change of the reachable peers or of the next set.
    pub(super) fn update_deferral(&mut self) {
        let is_required = self
            .replication
            .get_next_quorum()
            .is_some_and(|quorum| quorum.requires_deferral(self.node, self.routes.peers().iter()));
        let start_slot = self.deferral.start_slot.unwrap_or(self.slot);
        self.deferral.start_slot = is_required.then_some(start_slot);
    }

    /// Promises to defer the change for the granted batch `name`, and returns whether it did. A terminal
    /// block that this node accepted before the deferral has lost once a later slot is finalized.
    pub(super) fn promise_deferral(&mut self, name: BatchName) -> bool {
        let header = self.finality.header();
        let can_promise = self.deferral.start_slot.is_some_and(|slot| slot < header.slot);
        if can_promise {
            self.deferral.promises.insert(name, header.height);
        }
        can_promise
    }

    /// The log does not say which batches had a promise, so each restored one gets one.
    pub(super) fn restore_promise(&mut self, name: BatchName) {
        self.deferral.promises.insert(name, self.finality.header().height);
    }

    /// Ends the promises for decided batches, and for those that have missed their deadline.
    pub(super) fn expire_promises(&mut self) {
        let height = self.finality.header().height;
        self.deferral.promises.retain(|name, promise_height| {
            self.store.get_batch(*name).is_some() && height < *promise_height + GRANT_BLOCK_COUNT
        });
    }
}
