//! The batches that a node holds, indexed by id, by position and by payment id.
//!
//! A payment is *pending* until it is finalized or expires. A batch is dropped with its last
//! pending payment, and never earlier once this node has confirmed it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use slab::Slab;
use slotfin_ledger::{CompactIndex, KeyHash, KeyedHasher, KeyedMap, PreparedPayment};
use slotfin_types::{NodeIndex, PaymentId, Slot, UnixMs};

use crate::availability::Availability;
use crate::memory::{BATCH_OVERHEAD_BYTES, MemoryQuota, Owner, PAYMENT_BYTES};
use crate::replication::Holders;
use crate::wire::{BatchId, BatchMessage, BatchRange, BatchSeal, MAX_BATCH_PAYMENTS, Position};

/// Peers' further copies of one id are stored but not indexed, which bounds a probe sequence.
pub(crate) const MAX_INDEXED_COPIES: usize = 8;
const MAX_RETIRED_POSITIONS: usize = 32_768;

/// A batch's index in the store. It is reused after the batch is dropped.
pub(crate) type BatchKey = usize;

/// Refers to a batch that may have been dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchHandle {
    /// Orders batches by arrival, whatever the clock does.
    arrival_number: u64,
    pub key: BatchKey,
}

/// What other parts of the pool record about a batch. The store does not read it.
#[derive(Default)]
pub(crate) struct BatchStatus {
    /// When the batch was received or sealed.
    pub arrival_time: UnixMs,
    /// The segment of the intake log in which the batch is durable.
    pub segment_number: Option<u64>,
    pub holders: Holders,
    pub availability: Availability,
    /// Whether a sender has no finalized account. An honest origin admits no such payment.
    pub has_unknown_sender: bool,
    /// Whether an acknowledgement may rest on the stake that this node had when it stored the batch.
    pub needs_handover: bool,
}

pub(crate) struct Batch {
    pub handle: BatchHandle,
    /// `None` for this node's payments before they are broadcast.
    pub seal: Option<BatchSeal>,
    pub payments: Arc<Vec<PreparedPayment>>,
    pub owner: Owner,
    /// The latest undecided slot whose block referenced the batch.
    pub proposed_slot: Option<Slot>,
    pub pending_count: usize,
    pub status: BatchStatus,
    is_pending: Vec<bool>,
    /// No pending payment needs a check until a block of this slot is finalized.
    sweep_slot: Slot,
}

impl Batch {
    pub fn iter_pending(&self) -> impl Iterator<Item = (usize, &PreparedPayment)> {
        self.payments.iter().enumerate().filter(|(offset, _)| self.is_pending[*offset])
    }

    /// `None` without a seal.
    pub fn share_contents(&self) -> Option<SealedBatch> {
        Some(SealedBatch { seal: self.seal?, payments: self.payments.clone() })
    }
}

/// The contents of a batch, for use outside the pool's lock.
#[derive(Clone)]
pub(crate) struct SealedBatch {
    pub seal: BatchSeal,
    pub payments: Arc<Vec<PreparedPayment>>,
}

impl SealedBatch {
    pub fn to_message(&self) -> BatchMessage {
        let payments = self.payments.iter().map(|prepared| prepared.payment).collect();
        BatchMessage { seal: self.seal, payments }
    }
}

fn to_index_entry(key: BatchKey, offset: usize) -> u32 {
    (key * MAX_BATCH_PAYMENTS + offset) as u32
}

fn split_index_entry(entry: u32) -> (BatchKey, usize) {
    (entry as usize / MAX_BATCH_PAYMENTS, entry as usize % MAX_BATCH_PAYMENTS)
}

pub(crate) struct BatchStore {
    node: NodeIndex,
    batches: Slab<Batch>,
    ids: KeyedMap<BatchId, BatchKey>,
    positions: BTreeSet<(Position, BatchKey)>,
    hasher: KeyedHasher,
    payment_index: CompactIndex,
    memory: MemoryQuota,
    pending_count: usize,
    waiting_count: usize,
    owner_waiting_counts: BTreeMap<Owner, usize>,
    arrival_count: u64,
    /// The most recently decided batches, which are not fetched again.
    retired_positions: BTreeSet<Position>,
    retirement_order: VecDeque<Position>,
}

impl std::ops::Index<BatchKey> for BatchStore {
    type Output = Batch;

    fn index(&self, key: BatchKey) -> &Batch {
        &self.batches[key]
    }
}

impl BatchStore {
    pub fn new(node: NodeIndex, hasher: KeyedHasher, memory: MemoryQuota) -> Self {
        Self {
            node,
            batches: Slab::new(),
            ids: KeyedMap::with_hasher(hasher.clone()),
            positions: BTreeSet::new(),
            hasher,
            payment_index: CompactIndex::default(),
            memory,
            pending_count: 0,
            waiting_count: 0,
            owner_waiting_counts: BTreeMap::new(),
            arrival_count: 0,
            retired_positions: BTreeSet::new(),
            retirement_order: VecDeque::new(),
        }
    }

    pub fn memory(&self) -> &MemoryQuota {
        &self.memory
    }

    pub fn set_max_block_payments(&mut self, max_block_payments: usize) {
        self.memory.set_max_block_payments(max_block_payments);
    }

    pub fn batch_count(&self) -> usize {
        self.batches.len()
    }

    /// The pending payments, each copy counted.
    pub fn pending_count(&self) -> usize {
        self.pending_count
    }

    /// The pending payments in batches without a `proposed_slot`.
    pub fn waiting_count(&self) -> usize {
        self.waiting_count
    }

    pub fn get_waiting_count(&self, owner: Owner) -> usize {
        self.owner_waiting_counts.get(&owner).copied().unwrap_or(0)
    }

    pub fn get_batch(&self, handle: BatchHandle) -> Option<&Batch> {
        self.batches.get(handle.key).filter(|batch| batch.handle == handle)
    }

    pub fn find_batch(&self, id: &BatchId) -> Option<&Batch> {
        self.ids.get(id).map(|key| &self.batches[*key])
    }

    pub fn get_status_mut(&mut self, key: BatchKey) -> &mut BatchStatus {
        &mut self.batches[key].status
    }

    /// The batches at `position`. All but one of them belong to [`Owner::Proposals`].
    pub fn iter_at(&self, position: Position) -> impl Iterator<Item = &Batch> {
        let entries = self.positions.range((position, 0)..=(position, BatchKey::MAX));
        entries.map(|(_, key)| &self.batches[*key])
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().map(|(_, batch)| batch)
    }

    /// The sealed batches that this node keeps until they are decided, by ascending position.
    pub fn iter_retained(&self) -> impl Iterator<Item = &Batch> {
        let batches = self.positions.iter().map(|(_, key)| &self.batches[*key]);
        batches.filter(|batch| batch.owner != Owner::Proposals)
    }

    /// Follows the ids of `range` backwards. Returns the held batches, last first, and the part of
    /// the range that ends with the first missing one.
    pub fn resolve_range(&self, range: BatchRange) -> (Vec<BatchKey>, Option<BatchRange>) {
        let (mut keys, mut remainder) = (Vec::new(), Some(range));
        while let Some(BatchRange { last, last_id, extra_count }) = remainder
            && let Some(batch) = self.find_batch(&last_id)
            && let Some(seal) = batch.seal.as_ref().filter(|seal| seal.header.position == last)
        {
            keys.push(batch.handle.key);
            let (last, last_id) = (last.add_offset(-1), seal.header.previous_id);
            remainder = (extra_count.checked_sub(1)).map(|extra_count| BatchRange {
                last,
                last_id,
                extra_count,
            });
        }
        (keys, remainder)
    }

    pub fn is_retired(&self, position: Position) -> bool {
        self.retired_positions.contains(&position)
    }

    /// The indexed pending copies of `id`, which may differ in their signatures.
    pub fn iter_copies(&self, id: PaymentId) -> impl Iterator<Item = (&Batch, &PreparedPayment)> {
        let entries = self.payment_index.iter_positions(KeyHash::new(&self.hasher, &id.0));
        entries
            .map(split_index_entry)
            .map(|(key, offset)| (&self.batches[key], &self.batches[key].payments[offset]))
            .filter(move |(_, copy)| copy.id == id)
    }

    pub fn is_pending(&self, id: &PaymentId) -> bool {
        self.iter_copies(*id).next().is_some()
    }

    /// Stores up to [`MAX_BATCH_PAYMENTS`] verified payments, of which at least one `is_pending`.
    pub fn insert_batch(
        &mut self,
        owner: Owner,
        payments: Vec<PreparedPayment>,
        is_pending: Vec<bool>,
    ) -> BatchHandle {
        self.arrival_count += 1;
        self.memory.add_bytes(owner, BATCH_OVERHEAD_BYTES);
        let handle =
            BatchHandle { arrival_number: self.arrival_count, key: self.batches.vacant_key() };
        self.batches.insert(Batch {
            handle,
            seal: None,
            payments: Arc::new(payments),
            owner,
            proposed_slot: None,
            pending_count: 0,
            status: BatchStatus::default(),
            is_pending,
            sweep_slot: Slot(u64::MAX),
        });
        self.index_payments(handle.key, 0);
        handle
    }

    /// Extends a batch that has no seal.
    pub fn append_payment(&mut self, key: BatchKey, payment: PreparedPayment) {
        let batch = &mut self.batches[key];
        let offset = batch.payments.len();
        Arc::make_mut(&mut batch.payments).push(payment);
        batch.is_pending.push(true);
        self.index_payments(key, offset);
    }

    fn index_payments(&mut self, key: BatchKey, first_offset: usize) {
        let batch = &mut self.batches[key];
        let is_own = batch.owner == Owner::Node(self.node);
        let (offsets, mut added_count) = (first_offset..batch.payments.len(), 0);
        self.memory.add_bytes(batch.owner, offsets.len() * PAYMENT_BYTES);
        for offset in offsets.filter(|offset| batch.is_pending[*offset]) {
            let id = &batch.payments[offset].id;
            let (hash, mut sweep_slot) = (KeyHash::new(&self.hasher, &id.0), Slot(0));
            if is_own || self.payment_index.iter_positions(hash).count() < MAX_INDEXED_COPIES {
                self.payment_index.insert(hash, to_index_entry(key, offset));
                sweep_slot = id.get_expiry_slot();
            }
            batch.sweep_slot = batch.sweep_slot.min(sweep_slot);
            added_count += 1;
        }
        self.update_batch(key, |batch| batch.pending_count += added_count);
    }

    /// Applies `update`, which changes `pending_count` or `proposed_slot`, and adjusts the totals.
    fn update_batch(&mut self, key: BatchKey, update: impl FnOnce(&mut Batch)) {
        let count_waiting = |batch: &Batch| batch.proposed_slot.map_or(batch.pending_count, |_| 0);
        let batch = &mut self.batches[key];
        let (old_pending_count, old_waiting_count) = (batch.pending_count, count_waiting(batch));
        update(batch);
        self.pending_count = self.pending_count + batch.pending_count - old_pending_count;
        if count_waiting(batch) != old_waiting_count {
            let owner_count = self.owner_waiting_counts.entry(batch.owner).or_default();
            for count in [&mut self.waiting_count, owner_count] {
                *count = *count + count_waiting(batch) - old_waiting_count;
            }
        }
    }

    /// Completes a batch that has no seal. No other batch may have the id of `seal`.
    pub fn set_seal(&mut self, key: BatchKey, seal: BatchSeal) {
        let batch = &mut self.batches[key];
        batch.seal = Some(seal);
        Arc::make_mut(&mut batch.payments).shrink_to_fit();
        self.ids.insert(seal.id, key);
        self.positions.insert((seal.header.position, key));
    }

    /// Takes the batch out of the backlog until `slot` is decided.
    pub fn mark_proposed(&mut self, key: BatchKey, slot: Slot) {
        self.update_batch(key, |batch| batch.proposed_slot = batch.proposed_slot.max(Some(slot)));
    }

    /// Removes the indexed copies of a finalized payment.
    pub fn remove_payment(&mut self, id: &PaymentId) {
        let hash = KeyHash::new(&self.hasher, &id.0);
        while let Some(entry) = self.payment_index.remove_position(hash, |entry| {
            let (key, offset) = split_index_entry(entry);
            self.batches[key].payments[offset].id == *id
        }) {
            let (key, offset) = split_index_entry(entry);
            self.clear_pending(key, offset);
        }
    }

    /// Follows the finalization of a block of `slot`. Returns the batches of orphaned blocks to the
    /// backlog, and removes expired payments and the unindexed copies of finalized ones.
    pub fn sweep_batches(&mut self, slot: Slot, is_terminal: impl Fn(&PaymentId) -> bool) {
        for key in Vec::from_iter(self.batches.iter().map(|(key, _)| key)) {
            let Batch { proposed_slot, owner, sweep_slot, .. } = self.batches[key];
            if proposed_slot.is_some_and(|proposed_slot| proposed_slot <= slot) {
                if owner == Owner::Proposals {
                    self.remove_batch(key);
                    continue;
                }
                self.update_batch(key, |batch| batch.proposed_slot = None);
            }
            if sweep_slot <= slot {
                self.remove_matching(key, &is_terminal);
            }
        }
    }

    /// Removes every payment for which `is_terminal` holds.
    pub fn remove_terminal(&mut self, is_terminal: impl Fn(&PaymentId) -> bool) {
        for key in Vec::from_iter(self.batches.iter().map(|(key, _)| key)) {
            self.remove_matching(key, &is_terminal);
        }
    }

    /// Drops a batch for which this node has sent no receipt.
    pub fn remove_batch(&mut self, key: BatchKey) {
        self.remove_matching(key, |_| true);
    }

    fn remove_matching(&mut self, key: BatchKey, is_match: impl Fn(&PaymentId) -> bool) {
        let payments = self.batches[key].iter_pending().map(|(offset, copy)| (offset, copy.id));
        for (offset, id) in Vec::from_iter(payments.filter(|(_, id)| is_match(id))) {
            let hash = KeyHash::new(&self.hasher, &id.0);
            self.payment_index.remove_position(hash, |entry| entry == to_index_entry(key, offset));
            self.clear_pending(key, offset);
        }
    }

    fn clear_pending(&mut self, key: BatchKey, offset: usize) {
        self.update_batch(key, |batch| {
            batch.is_pending[offset] = false;
            batch.pending_count -= 1;
        });
        if self.batches[key].pending_count > 0 {
            return;
        }
        let Batch { owner, payments, seal, .. } = self.batches.remove(key);
        self.memory.remove_bytes(owner, BATCH_OVERHEAD_BYTES + payments.len() * PAYMENT_BYTES);
        if let Some(BatchSeal { id, header, .. }) = seal {
            self.ids.remove(&id);
            self.positions.remove(&(header.position, key));
            if owner != Owner::Proposals {
                self.retire_position(header.position);
            }
        }
    }

    pub fn retire_position(&mut self, position: Position) {
        if self.retired_positions.insert(position) {
            self.retirement_order.push_back(position);
        }
        if self.retirement_order.len() > MAX_RETIRED_POSITIONS
            && let Some(oldest) = self.retirement_order.pop_front()
        {
            self.retired_positions.remove(&oldest);
        }
    }
}
