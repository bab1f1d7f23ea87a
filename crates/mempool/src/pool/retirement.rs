//! A removed node's duty to pass its pending payments to the new validator set (R20). Any node has
//! that duty for the batches of an identity that the new set does not know.

use std::collections::BTreeSet;

use slotfin_types::{api::Retirement, split_units};

use super::Pool;
use crate::store::Batch;
use crate::wire::{BatchName, BatchSeal, OBSERVER_ORIGIN};

/// Members fetch the batches that this node reports. Those that they still lack after this many
/// blocks of the new epoch may be batches that they refuse, so this node seals the payments anew.
const REPAIR_BLOCK_COUNT: u64 = 2;

impl Pool {
    pub(super) fn is_retired(&self) -> bool {
        matches!(self.spec.set.nodes.get(self.node.to_usize()), Some(None))
    }

    pub(super) fn hand_over_batches(&mut self) {
        if self.retirement.is_some_and(|retirement| retirement.may_stop)
            || !(self.is_retired() || self.has_replaced_origins)
        {
            return;
        }
        let (is_retired, anchor_height) = (self.is_retired(), self.spec.get_anchor_header().height);
        let height = self.finality.get_scanned_height().unwrap_or(anchor_height);
        self.store.update_runs();
        self.has_replaced_origins =
            self.store.iter_unsettled().any(|batch| batch.status.has_replaced_origin);
        let remaining = Vec::from_iter(self.store.iter_unsettled().filter(
            |batch @ Batch { status, .. }| {
                (is_retired || status.has_replaced_origin)
                    && status.needs_handover
                    && !status.has_unknown_sender
                    && !self.is_handed_over(batch)
            },
        ));
        if is_retired {
            let may_stop = remaining.is_empty() && height > anchor_height;
            let remaining_payment_count = remaining.iter().map(|batch| batch.pending_count).sum();
            self.retirement = Some(Retirement { may_stop, remaining_payment_count });
            if may_stop {
                tracing::info!("this removed node has handed over its payments");
            }
        }
        let unrepaired = remaining.into_iter().filter(|batch| {
            batch.status.has_replaced_origin
                || (!self.is_own(batch) && height >= anchor_height + REPAIR_BLOCK_COUNT)
        });
        for name in Vec::from_iter(unrepaired.map(Batch::get_name)) {
            if self.get_send_capacity() > 0 {
                self.reseal_payments(name);
            }
        }
    }

    /// Repair adds no holder to a batch that peers take for forged, so a quorum must have it already.
    fn is_handed_over(&self, Batch { status, .. }: &Batch) -> bool {
        match status.has_replaced_origin {
            true => self.spec.membership.is_quorum(status.holder_stake),
            false => status.is_replicated,
        }
    }

    /// Whether a peer would take the batch of `seal` for forged if this node served it.
    pub(super) fn has_unknown_signer(&self, seal: &BatchSeal) -> bool {
        let (origin, keys) = (seal.header.position.origin, &self.shared.keys);
        let root = seal.id.compute_signing_root(&self.spec.chain_id);
        origin != OBSERVER_ORIGIN
            && !self.list_signing_specs().iter().any(|spec| {
                (spec.set.get_member(origin)).is_some_and(|member| {
                    keys.verify_batch(&member.identity, &root, &seal.signature)
                })
            })
    }

    /// Moves the duty for a peer's batch to new batches of this node.
    fn reseal_payments(&mut self, name: BatchName) {
        let Some(batch) = self.store.get_batch(name) else { return };
        let (contents, index) = (batch.contents.clone(), self.shared.index.read());
        let units = Vec::from_iter(split_units(&contents.payments).filter(|unit| {
            let names = index.iter_copies(unit[0].id).map(|(other, _)| other.seal.get_name());
            let mut batches = names.filter_map(|name| self.store.get_batch(name));
            !batches.any(|other| self.is_handed_over(other))
        }));
        drop(index);
        let positions =
            BTreeSet::from_iter(units.into_iter().map(|unit| self.append_unit(unit, 0)));
        self.seal_batch();
        let own = positions.into_iter().flat_map(|position| self.store.iter_at(position));
        for other in Vec::from_iter(own.map(Batch::get_name).chain([name])) {
            if let Some(status) = self.store.get_status_mut(other) {
                status.needs_handover = other != name;
            }
        }
    }
}
