//! Seals this node's admitted payments into batches and sends them, again if no block takes them.

use rand::Rng as _;
use slotfin_ledger::PreparedPayment;
use slotfin_types::{NodeIndex, Outgoing, UnixMs};

use super::message::BatchId;
use super::store::{Arrival, Batch, BatchKey, Rebroadcast, encode_batch};
use super::{PaymentPool, PoolState, compute_batch_capacity};

/// The fanout of a batch's relay tree.
const RELAY_FANOUT: u32 = 16;
/// The fanout in the last `URGENT_PERIOD_MS` of a slot, when one more hop may miss the block.
const URGENT_FANOUT: u32 = 64;
const URGENT_PERIOD_MS: u64 = 400;
/// With more nodes, a batch for each group commit would approach one packet for each payment.
const MAX_EARLY_SEAL_NODES: usize = 32;

/// A batch that has not been sent. Only the last one still accepts payments.
#[derive(Clone, Copy)]
pub(super) struct OpenBatch {
    key: BatchKey,
    /// Detects that `key` was reused, after all of the batch's payments were finalized.
    arrival_number: u64,
    opening_time: UnixMs,
    period_ms: u64,
}

impl PaymentPool {
    /// Makes the next tick send the admitted payments, in a network of at most 32 nodes. A driver
    /// does this before it acknowledges them, so that they do not depend on this node's return.
    pub fn request_seal(&self) {
        if self.0.setup.spec.membership.node_count() <= MAX_EARLY_SEAL_NODES
            && let Some(open) = self.lock_pool().open_batches.first_mut()
        {
            open.period_ms = 0;
        }
    }
}

impl PoolState {
    fn get_open_batch(&self, open: &OpenBatch) -> Option<&Batch> {
        self.store.batches.get(open.key).filter(|batch| batch.arrival_number == open.arrival_number)
    }

    pub(super) fn append_to_open_batch(&mut self, now: UnixMs, prepared: PreparedPayment) {
        if let Some(open) = self.open_batches.last()
            && let Some(batch) = self.get_open_batch(open)
            && batch.payments.len() < compute_batch_capacity(&self.spec)
        {
            return self.store.append_payment(open.key, prepared);
        }
        let arrival = Arrival { source: self.node, ..Arrival::default() };
        let key = self.store.insert_batch(vec![prepared], arrival);
        let arrival_number = self.store.batches[key].arrival_number;
        let period_ms = self.compute_open_period_ms(now);
        self.open_batches.push(OpenBatch { key, arrival_number, opening_time: now, period_ms });
    }

    fn get_remaining_slot_ms(&self, time: UnixMs) -> u64 {
        self.spec.clock.get_slot_start(self.spec.clock.get_slot(time) + 1).saturating_sub(time)
    }

    /// A batch stays open for at most a third of the rest of its slot, so whatever the network's
    /// delay, few payments miss a block by waiting.
    fn compute_open_period_ms(&self, opening_time: UnixMs) -> u64 {
        // Longer periods in large networks keep the number of packets that a node receives down.
        let max_period_ms = (2 * self.spec.membership.node_count() as u64).clamp(40, 500);
        (self.get_remaining_slot_ms(opening_time) / 3).clamp(1, max_period_ms)
    }

    /// The time until the open batches are sealed.
    pub(super) fn get_seal_timeout_ms(&self, now: UnixMs) -> Option<u64> {
        let open = self.open_batches.first()?;
        Some(open.period_ms.saturating_sub(now.abs_diff(open.opening_time)))
    }

    pub(super) fn seal_open_batches(&mut self, now: UnixMs, output: &mut Vec<Outgoing>) {
        for open in std::mem::take(&mut self.open_batches) {
            if self.get_open_batch(&open).is_some() {
                self.counters.sealed_batches += 1;
                output.extend(self.broadcast_batch(now, open.key));
            }
        }
    }

    /// Broadcasts the batches that finalized blocks had capacity for and did not take. They get new
    /// names, because a forged batch may occupy the old ones at other nodes.
    pub(super) fn rebroadcast_batches(&mut self, now: UnixMs, output: &mut Vec<Outgoing>) {
        let batches = self.store.batches.iter().filter(|(_, batch)| self.needs_rebroadcast(batch));
        let keys: Vec<_> = batches.map(|(key, _)| key).collect();
        if !keys.is_empty() {
            self.start_epoch();
        }
        for key in keys {
            self.counters.rebroadcast_batches += 1;
            output.extend(self.broadcast_batch(now, key));
        }
    }

    fn needs_rebroadcast(&self, batch: &Batch) -> bool {
        let has_named_copy = |id| self.store.iter_copies(id).any(|(copy, _)| copy.id.is_some());
        // No block can take a batch without a name, so it does not wait for free capacity.
        let slot = if batch.id.is_some() { self.unfilled_slot } else { self.checkpoint_slot };
        batch.proposed_slot.is_none()
            && batch.arrival.rebroadcast.is_some_and(|rebroadcast| rebroadcast.slot <= slot)
            && (batch.id.is_some()
                || batch.iter_pending().any(|(_, copy)| !has_named_copy(copy.id)))
    }

    fn start_epoch(&mut self) {
        self.next_batch_id =
            BatchId { epoch: self.rng.random(), sequence: 0, ..self.next_batch_id };
    }

    fn broadcast_batch(&mut self, now: UnixMs, key: BatchKey) -> Option<Outgoing> {
        let (id, slot) = (self.next_batch_id, self.spec.clock.get_slot(now));
        match id.sequence.checked_add(1) {
            Some(sequence) => self.next_batch_id.sequence = sequence,
            None => self.start_epoch(),
        }
        self.store.set_batch_id(key, id);
        let batch = &mut self.store.batches[key];
        let attempt_count =
            batch.arrival.rebroadcast.map_or(0, |rebroadcast| rebroadcast.attempt_count) + 1;
        // The back-off bounds the copies that peers store if the batch did reach them.
        let rebroadcast =
            Some(Rebroadcast { slot: slot + (1 << attempt_count.min(6)), attempt_count });
        batch.arrival = Arrival { time: now, is_authenticated: true, rebroadcast, ..batch.arrival };
        let packet = encode_batch(id, &batch.payments).to_packet(slot);

        let is_urgent = self.get_remaining_slot_ms(now) <= URGENT_PERIOD_MS;
        // Early seals make many small batches, and a relayed one costs each node a verification.
        let is_direct = self.spec.membership.node_count() <= MAX_EARLY_SEAL_NODES;
        let fanout = if is_urgent || is_direct { URGENT_FANOUT } else { RELAY_FANOUT };
        let outgoing = if id.origin == self.node {
            Outgoing::to_members(self.node, &self.peers, fanout, self.rng.random(), packet)
        } else {
            // Relay trees cannot name an observer.
            let recipients = self.peers.iter().map(|peer| NodeIndex(peer as u32)).collect();
            Outgoing { recipients, packet }
        };
        (!outgoing.recipients.is_empty()).then_some(outgoing)
    }
}
