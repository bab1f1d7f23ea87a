//! Collects this node's payments into batches, and decides when they are sealed.

use std::sync::Arc;

use rand::Rng;
use slotfin_ledger::PreparedPayment;
use slotfin_types::{ChainSpec, NodeIndex, Slot, UnixMs};

use crate::BatchKeys;
use crate::memory::Owner;
use crate::peers::is_direct_network;
use crate::store::{BatchHandle, BatchStore};
use crate::wire::{BatchStream, MAX_BATCH_PAYMENTS, OBSERVER_ORIGIN};

/// From this size on, a batch shares a packet and a signature check well enough. Neither its origin
/// in a small network nor its receivers wait for further payments.
pub(crate) const EFFICIENT_BATCH_PAYMENTS: usize = 64;
/// Such a batch is still sealed no earlier than this after the previous one.
const MIN_SEAL_PERIOD_MS: u64 = 5;

/// A batch always fits in a block.
pub(crate) fn compute_batch_capacity(spec: &ChainSpec) -> usize {
    (spec.set.parameters.max_block_payments as usize / 4).clamp(1, MAX_BATCH_PAYMENTS)
}

pub(crate) fn get_remaining_slot_ms(spec: &ChainSpec, now: UnixMs) -> u64 {
    spec.clock.get_slot_start(spec.clock.get_slot(now) + 1).saturating_sub(now)
}

fn get_origin(spec: &ChainSpec, node: NodeIndex) -> NodeIndex {
    if node.to_usize() < spec.membership.node_count() { node } else { OBSERVER_ORIGIN }
}

pub(crate) struct Sealer {
    spec: Arc<ChainSpec>,
    keys: Arc<dyn BatchKeys>,
    node: NodeIndex,
    stream: BatchStream,
    stream_number: u32,
    /// Only the last one still accepts payments.
    open_batches: Vec<BatchHandle>,
    open_payment_count: usize,
    opening_time: UnixMs,
    previous_seal_time: UnixMs,
    /// One sample serves a whole slot, so that one receipt can cover several batches.
    sample: Option<(Slot, u32)>,
}

impl Sealer {
    pub fn new(
        spec: Arc<ChainSpec>,
        keys: Arc<dyn BatchKeys>,
        node: NodeIndex,
        stream_number: u32,
    ) -> Self {
        Self {
            stream: BatchStream::new(spec.chain_id, get_origin(&spec, node), stream_number),
            stream_number,
            spec,
            keys,
            node,
            open_batches: Vec::new(),
            open_payment_count: 0,
            opening_time: 0,
            previous_seal_time: 0,
            sample: None,
        }
    }

    pub fn set_spec(&mut self, spec: Arc<ChainSpec>) {
        let origin = get_origin(&spec, self.node);
        if origin != get_origin(&self.spec, self.node) {
            self.stream_number = self.stream_number.wrapping_add(1);
            self.stream = BatchStream::new(spec.chain_id, origin, self.stream_number);
        }
        self.spec = spec;
    }

    pub fn open_payment_count(&self) -> usize {
        self.open_payment_count
    }

    pub fn is_open(&self, handle: BatchHandle) -> bool {
        self.open_batches.contains(&handle)
    }

    pub fn append_payment(
        &mut self,
        now: UnixMs,
        store: &mut BatchStore,
        payment: PreparedPayment,
    ) -> BatchHandle {
        if self.open_batches.is_empty() {
            self.opening_time = now;
        }
        self.open_payment_count += 1;
        match self.open_batches.last().and_then(|handle| store.get_batch(*handle)) {
            Some(batch) if batch.payments.len() < compute_batch_capacity(&self.spec) => {
                let handle = batch.handle;
                store.append_payment(handle.key, payment);
                handle
            }
            _ => {
                let handle = store.insert_batch(Owner::Node(self.node), vec![payment], vec![true]);
                self.open_batches.push(handle);
                handle
            }
        }
    }

    /// The time until the open batches are due.
    ///
    /// All origins seal at multiples of the batch period, so a receiver verifies their batches
    /// together without waiting long. A batch stays open for at most a third of the rest of its
    /// slot, so whatever the network's delay, few payments miss a block by waiting.
    pub fn get_timeout_ms(&self, now: UnixMs) -> Option<u64> {
        let node_count = self.spec.membership.node_count();
        let period_ms = self.spec.clock.timing.batch_period_ms(node_count);
        let open_ms = (period_ms - self.opening_time % period_ms)
            .min(get_remaining_slot_ms(&self.spec, self.opening_time).div_ceil(3));
        let mut timeout_ms = open_ms.saturating_sub(now.abs_diff(self.opening_time));
        let is_direct = is_direct_network(node_count);
        let full_count = if is_direct { EFFICIENT_BATCH_PAYMENTS } else { MAX_BATCH_PAYMENTS };
        if self.open_payment_count >= full_count {
            let elapsed_ms = now.abs_diff(self.previous_seal_time);
            timeout_ms = timeout_ms.min(MIN_SEAL_PERIOD_MS.saturating_sub(elapsed_ms));
        }
        (!self.open_batches.is_empty()).then_some(timeout_ms)
    }

    /// Seals the open batches if they are due, and returns them.
    pub fn seal_due_batches(
        &mut self,
        now: UnixMs,
        store: &mut BatchStore,
        rng: &mut impl Rng,
    ) -> Vec<BatchHandle> {
        if self.get_timeout_ms(now) != Some(0) {
            return Vec::new();
        }
        let slot = self.spec.clock.get_slot(now);
        self.sample.take_if(|(sample_slot, _)| *sample_slot != slot);
        let (_, sample_seed) = *self.sample.get_or_insert_with(|| (slot, rng.random()));
        (self.open_payment_count, self.previous_seal_time) = (0, now);
        let mut handles = std::mem::take(&mut self.open_batches);
        // A block may have finalized other copies of all payments of an open batch.
        handles.retain(|handle| store.get_batch(*handle).is_some());
        for handle in &handles {
            let leaves = store[handle.key].payments.iter().map(|prepared| prepared.paid_leaf);
            let seal = self.stream.seal_leaves(&*self.keys, sample_seed, leaves);
            store.set_seal(handle.key, seal);
        }
        handles
    }
}
