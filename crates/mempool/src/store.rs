//! The batches that a node holds, indexed by name and by payment id, with their memory accounting.
//!
//! A payment is *pending* until it is finalized or expires; nothing is ever evicted. A batch is
//! dropped with its last pending payment.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use slab::Slab;
use slotfin_ledger::{CompactIndex, KeyHash, KeyedHasher, PreparedPayment};
use slotfin_types::{NodeIndex, PaymentId, Slot, UnixMs};

use super::message::{BatchId, BatchMessage, MAX_BATCH_PAYMENTS, PoolMessage};

/// The memory of one stored payment with its index entry.
pub(super) const PAYMENT_BYTES: usize = size_of::<PreparedPayment>() + 16;
const BATCH_OVERHEAD_BYTES: usize = 320;
/// Further copies of one id are stored but not indexed, which bounds a probe sequence.
const MAX_INDEXED_COPIES: usize = 8;
const MAX_RETIRED_IDS: usize = 16_384;

/// A batch's position in the store.
pub(super) type BatchKey = usize;

/// When this node broadcasts a batch again: once a block of `slot` with free capacity is finalized.
#[derive(Clone, Copy)]
pub(super) struct Rebroadcast {
    pub slot: Slot,
    pub attempt_count: u32,
}

/// How a batch reached this node.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrival {
    /// The node whose memory quota the batch uses.
    pub source: NodeIndex,
    pub time: UnixMs,
    /// Whether the origin itself vouched for the batch's name.
    pub is_authenticated: bool,
    pub rebroadcast: Option<Rebroadcast>,
}

pub(super) struct Batch {
    /// `None` for payments from the intake log or from a full body, until they are broadcast.
    pub id: Option<BatchId>,
    pub payments: Arc<Vec<PreparedPayment>>,
    pub arrival: Arrival,
    /// Orders batches by age, whatever the clock does.
    pub arrival_number: u64,
    /// The latest unfinalized slot whose block referenced the batch.
    pub proposed_slot: Option<Slot>,
    is_pending: Vec<bool>,
    pending_count: usize,
    /// No pending payment needs a check until a block of this slot is finalized.
    sweep_slot: Slot,
}

impl Batch {
    pub fn iter_pending(&self) -> impl Iterator<Item = (usize, &PreparedPayment)> {
        self.payments.iter().enumerate().filter(|(offset, _)| self.is_pending[*offset])
    }
}

pub(super) fn encode_batch(id: BatchId, payments: &[PreparedPayment]) -> PoolMessage {
    let payments = payments.iter().map(|prepared| prepared.payment).collect();
    PoolMessage::Batch(BatchMessage { id, payments })
}

fn to_position(key: BatchKey, offset: usize) -> u32 {
    (key * MAX_BATCH_PAYMENTS + offset) as u32
}

fn split_position(position: u32) -> (BatchKey, usize) {
    (position as usize / MAX_BATCH_PAYMENTS, position as usize % MAX_BATCH_PAYMENTS)
}

pub(super) struct BatchStore {
    pub batches: Slab<Batch>,
    pub keys: BTreeMap<BatchId, BatchKey>,
    /// Pending payments, each copy counted.
    pub pending_count: usize,
    /// The pending payments in batches without a `proposed_slot`.
    pub waiting_count: usize,
    pub stored_bytes: usize,
    source_bytes: BTreeMap<NodeIndex, usize>,
    hasher: KeyedHasher,
    index: CompactIndex,
    arrival_count: u64,
    /// The most recently dropped batches, which are not fetched again.
    retired_ids: BTreeSet<BatchId>,
    retirement_order: VecDeque<BatchId>,
}

impl BatchStore {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self {
            batches: Slab::new(),
            keys: BTreeMap::new(),
            pending_count: 0,
            waiting_count: 0,
            stored_bytes: 0,
            source_bytes: BTreeMap::new(),
            hasher,
            index: CompactIndex::default(),
            arrival_count: 0,
            retired_ids: BTreeSet::new(),
            retirement_order: VecDeque::new(),
        }
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&Batch> {
        self.keys.get(id).map(|key| &self.batches[*key])
    }

    pub fn is_retired(&self, id: &BatchId) -> bool {
        self.retired_ids.contains(id)
    }

    pub fn is_missing(&self, id: &BatchId) -> bool {
        !self.keys.contains_key(id) && !self.is_retired(id)
    }

    pub fn get_source_bytes(&self, source: NodeIndex) -> usize {
        self.source_bytes.get(&source).copied().unwrap_or(0)
    }

    /// The indexed pending copies of `id`, which may differ in their signatures.
    pub fn iter_copies(&self, id: PaymentId) -> impl Iterator<Item = (&Batch, &PreparedPayment)> {
        let positions = self.index.iter_positions(KeyHash::new(&self.hasher, &id.0));
        positions
            .map(split_position)
            .map(|(key, offset)| (&self.batches[key], &self.batches[key].payments[offset]))
            .filter(move |(_, copy)| copy.id == id)
    }

    pub fn is_pending(&self, id: &PaymentId) -> bool {
        self.iter_copies(*id).next().is_some()
    }

    /// Stores 1 to [`MAX_BATCH_PAYMENTS`] verified payments as a batch without a name.
    pub fn insert_batch(&mut self, payments: Vec<PreparedPayment>, arrival: Arrival) -> BatchKey {
        let payment_count = payments.len();
        self.arrival_count += 1;
        self.add_bytes(arrival.source, BATCH_OVERHEAD_BYTES);
        let key = self.batches.insert(Batch {
            id: None,
            payments: Arc::new(payments),
            arrival,
            arrival_number: self.arrival_count,
            proposed_slot: None,
            is_pending: Vec::with_capacity(payment_count),
            pending_count: 0,
            sweep_slot: Slot(u64::MAX),
        });
        self.index_new_payments(key);
        key
    }

    /// Extends a batch that has no name yet.
    pub fn append_payment(&mut self, key: BatchKey, payment: PreparedPayment) {
        Arc::make_mut(&mut self.batches[key].payments).push(payment);
        self.index_new_payments(key);
    }

    fn index_new_payments(&mut self, key: BatchKey) {
        let offsets = self.batches[key].is_pending.len()..self.batches[key].payments.len();
        self.add_bytes(self.batches[key].arrival.source, offsets.len() * PAYMENT_BYTES);
        self.pending_count += offsets.len();
        self.waiting_count += offsets.len();
        for offset in offsets {
            let id = self.batches[key].payments[offset].id;
            let mut sweep_slot = Slot(0);
            if self.iter_copies(id).count() < MAX_INDEXED_COPIES {
                self.index.insert(KeyHash::new(&self.hasher, &id.0), to_position(key, offset));
                sweep_slot = id.get_expiry_slot();
            }
            let batch = &mut self.batches[key];
            batch.is_pending.push(true);
            batch.pending_count += 1;
            batch.sweep_slot = batch.sweep_slot.min(sweep_slot);
        }
    }

    fn add_bytes(&mut self, source: NodeIndex, byte_count: usize) {
        self.stored_bytes += byte_count;
        *self.source_bytes.entry(source).or_default() += byte_count;
    }

    /// Names or renames a batch. Another batch with that name loses it.
    pub fn set_batch_id(&mut self, key: BatchKey, id: BatchId) {
        if let Some(previous_id) = self.batches[key].id.replace(id) {
            self.keys.remove(&previous_id);
        }
        if let Some(previous_key) = self.keys.insert(id, key) {
            self.batches[previous_key].id = None;
        }
        if let Some(payments) = Arc::get_mut(&mut self.batches[key].payments) {
            payments.shrink_to_fit();
        }
    }

    pub fn mark_proposed(&mut self, key: BatchKey, slot: Slot) {
        let batch = &mut self.batches[key];
        if batch.proposed_slot.is_none() {
            self.waiting_count -= batch.pending_count;
        }
        batch.proposed_slot = batch.proposed_slot.max(Some(slot));
    }

    /// Removes the indexed copies of a finalized payment.
    pub fn remove_payment(&mut self, id: &PaymentId) {
        let hash = KeyHash::new(&self.hasher, &id.0);
        while let Some(position) = self.index.remove_position(hash, |position| {
            let (key, offset) = split_position(position);
            self.batches[key].payments[offset].id == *id
        }) {
            let (key, offset) = split_position(position);
            self.clear_pending(key, offset);
        }
    }

    /// Follows the removal of a finalized block's payments. Returns the remaining batches of
    /// blocks up to `slot`, which are orphans, to the backlog, and removes the payments that have
    /// expired and the unindexed copies of finalized ones.
    pub fn sweep_batches(&mut self, slot: Slot) {
        let mut due_keys = Vec::new();
        for (key, batch) in &mut self.batches {
            if batch.proposed_slot.take_if(|proposed_slot| *proposed_slot <= slot).is_some() {
                self.waiting_count += batch.pending_count;
            }
            due_keys.extend((batch.sweep_slot <= slot).then_some(key));
        }
        for key in due_keys {
            self.remove_matching(key, |store, id| {
                id.get_expiry_slot() <= slot || !store.is_pending(id)
            });
        }
    }

    pub fn remove_matching(&mut self, key: BatchKey, is_match: impl Fn(&Self, &PaymentId) -> bool) {
        let payments = self.batches[key].iter_pending().map(|(offset, copy)| (offset, copy.id));
        for (offset, id) in payments.filter(|(_, id)| is_match(self, id)).collect::<Vec<_>>() {
            let hash = KeyHash::new(&self.hasher, &id.0);
            self.index.remove_position(hash, |position| position == to_position(key, offset));
            self.clear_pending(key, offset);
        }
    }

    fn clear_pending(&mut self, key: BatchKey, offset: usize) {
        let batch = &mut self.batches[key];
        batch.is_pending[offset] = false;
        batch.pending_count -= 1;
        self.pending_count -= 1;
        self.waiting_count -= usize::from(batch.proposed_slot.is_none());
        if batch.pending_count == 0 {
            let batch = self.batches.remove(key);
            let byte_count = BATCH_OVERHEAD_BYTES + batch.payments.len() * PAYMENT_BYTES;
            self.stored_bytes -= byte_count;
            *self.source_bytes.entry(batch.arrival.source).or_default() -= byte_count;
            if let Some(id) = batch.id {
                self.keys.remove(&id);
                self.retire_id(id);
            }
        }
    }

    pub fn retire_id(&mut self, id: BatchId) {
        if self.retired_ids.insert(id) {
            self.retirement_order.push_back(id);
        }
        if self.retirement_order.len() > MAX_RETIRED_IDS
            && let Some(oldest_id) = self.retirement_order.pop_front()
        {
            self.retired_ids.remove(&oldest_id);
        }
    }
}
