//! Batches on their way to the intake log and back.
//!
//! A node counts as a holder, sends a receipt and reports a batch only once the batch is durable,
//! so no crash or power loss reduces the holders of an acknowledged payment.

use std::collections::{BTreeMap, BTreeSet};

use slotfin_ledger::prepare_payments;
use slotfin_types::{NodeIndex, Outgoing, Payment, UnixMs};
use ssz::{Decode as _, Encode as _};

use super::PaymentPool;
use super::reception::list_pending;
use crate::memory::Owner;
use crate::wire::{BatchId, BatchSeal, ControlMessage, MAX_BATCH_PAYMENTS};

const MAX_RECEIPT_IDS: usize = 4_096;

/// One record for the intake log.
pub struct LogWrite {
    /// The payments of several batches.
    pub payments: Vec<Payment>,
    /// An SSZ list with each batch's seal and payment count (u32).
    pub seals: Vec<u8>,
}

impl PaymentPool {
    /// Starts the next write, if one is due. Only one runs at a time.
    pub fn poll_write(&self, now: UnixMs) -> Option<LogWrite> {
        let batches = {
            let pool = &mut *self.lock_pool();
            let handles = pool.commit.start_write(now)?.iter();
            Vec::from_iter(
                handles.filter_map(|handle| pool.store.get_batch(*handle)?.share_contents()),
            )
        };
        let mut payments =
            Vec::with_capacity(batches.iter().map(|batch| batch.payments.len()).sum());
        for batch in &batches {
            payments.extend(batch.payments.iter().map(|prepared| prepared.payment));
        }
        let seals = batches.iter().map(|batch| (batch.seal, batch.payments.len() as u32));
        Some(LogWrite { payments, seals: Vec::from_iter(seals).as_ssz_bytes() })
    }

    /// The time until [`Self::poll_write`] is due. Ticks and peers' batches can make it due.
    pub fn get_write_timeout_ms(&self, now: UnixMs) -> Option<u64> {
        self.lock_pool().commit.get_timeout_ms(now)
    }

    /// Reports that the running write is durable in the log's segment `segment_number`. Returns one
    /// receipt for each origin.
    pub fn finish_write(&self, now: UnixMs, segment_number: u64) -> Vec<Outgoing> {
        let mut receipts = BTreeMap::<NodeIndex, Vec<BatchId>>::new();
        let (mut pool, node) = (self.lock_pool(), self.0.node);
        for handle in pool.commit.finish_write() {
            let Some(batch) = pool.store.get_batch(handle) else { continue };
            if let (Owner::Node(origin), Some(seal)) = (batch.owner, &batch.seal)
                && origin != node
                && pool.replication.sends_receipt(seal.header.sample_seed, node)
            {
                receipts.entry(origin).or_default().push(seal.id);
            }
            let is_retired = pool.is_retired();
            let status = pool.store.get_status_mut(handle.key);
            status.segment_number = Some(segment_number);
            status.needs_handover |= !is_retired;
            pool.add_holder(now, handle.key, node);
        }
        drop(pool);
        let slot = self.0.clock.get_slot(now);
        Vec::from_iter(receipts.iter().flat_map(|(origin, ids)| {
            let messages =
                ids.chunks(MAX_RECEIPT_IDS).map(|ids| ControlMessage::Receipt(ids.to_vec()));
            messages.map(|message| Outgoing::to_node(*origin, message.to_packet(slot)))
        }))
    }

    /// The segments of the intake log that hold a pending batch.
    pub fn list_needed_segments(&self) -> BTreeSet<u64> {
        self.lock_pool()
            .store
            .iter_retained()
            .filter_map(|batch| batch.status.segment_number)
            .collect()
    }

    /// Returns the fields of a [`LogWrite`] to the pool, without verifying them again and
    /// without the memory quota, because this node may have confirmed them. A record of
    /// the first release has no `seals`; its payments are broadcast once the node has caught up.
    pub fn restore_record(
        &self,
        now: UnixMs,
        segment_number: u64,
        mut payments: &[Payment],
        seals: &[u8],
    ) {
        for (seal, count) in Vec::<(BatchSeal, u32)>::from_ssz_bytes(seals).unwrap_or_default() {
            let Some(batch) = payments.split_off(..MAX_BATCH_PAYMENTS.min(count as usize)) else {
                break;
            };
            let batch = prepare_payments(&self.0.chain_id, &self.0.state, batch);
            self.with_pool_and_state(|pool, state| {
                let (position, is_pending) = (seal.header.position, list_pending(state, &batch));
                if let Some(owner) = pool.find_owner(position.origin)
                    && is_pending.contains(&true)
                    && pool.is_position_vacant(position)
                {
                    let key = pool.insert_sealed(now, state, owner, seal, batch, is_pending).key;
                    let status = pool.store.get_status_mut(key);
                    (status.segment_number, status.needs_handover) = (Some(segment_number), true);
                    pool.add_holder(now, key, pool.node);
                }
            });
        }
        self.restore_unsealed(payments);
    }
}
