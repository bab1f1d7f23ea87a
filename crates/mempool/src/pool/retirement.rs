//! A removed node's duty to pass its pending payments to the new validator set (R20).

use slotfin_ledger::FinalizedState;
use slotfin_types::{UnixMs, api::Retirement};

use super::{PaymentPool, PoolParts};
use crate::store::Batch;

/// Members fetch the batches that this node reports. Those that they still lack after this many
/// blocks of the new epoch may be batches that they refuse, so this node seals the payments anew.
const REPAIR_BLOCK_COUNT: u64 = 2;

impl PaymentPool {
    /// `None` unless a change has removed this node.
    pub fn get_retirement(&self) -> Option<Retirement> {
        let pool = self.lock_pool();
        pool.is_retired().then(|| Retirement {
            may_stop: pool.may_stop,
            remaining_payment_count: pool.iter_remaining().map(|batch| batch.pending_count).sum(),
        })
    }
}

impl PoolParts {
    pub(super) fn is_retired(&self) -> bool {
        matches!(self.spec.set.nodes.get(self.node.to_usize()), Some(None))
    }

    fn iter_remaining(&self) -> impl Iterator<Item = &Batch> {
        self.store.iter_batches().filter(|batch| {
            batch.status.needs_handover
                && !batch.status.has_unknown_sender
                && !self.is_batch_replicated(batch)
        })
    }

    pub(super) fn hand_over_batches(&mut self, now: UnixMs, state: &FinalizedState) {
        let (height, anchor_height) =
            (state.get_header().height, self.spec.get_anchor_header().height);
        if !self.is_retired() || self.may_stop || height <= anchor_height {
            return;
        }
        let handles = Vec::from_iter(self.iter_remaining().map(|batch| batch.handle));
        if handles.is_empty() {
            self.may_stop = true;
            tracing::info!("this removed node has handed over its payments");
        }
        if height < anchor_height + REPAIR_BLOCK_COUNT {
            return;
        }
        for handle in handles {
            let batch = &self.store[handle.key];
            if self.is_own(batch) || self.get_send_capacity(now) == 0 {
                continue;
            }
            let payments = batch.iter_pending().map(|(_, copy)| *copy).filter(|copy| {
                !self.store.iter_copies(copy.id).any(|(other, _)| self.is_batch_replicated(other))
            });
            for payment in Vec::from_iter(payments) {
                let own = self.sealer.append_payment(now, &mut self.store, payment);
                self.store.get_status_mut(own.key).needs_handover = true;
            }
            self.store.get_status_mut(handle.key).needs_handover = false;
        }
    }
}
