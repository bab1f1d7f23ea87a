//! Peers' packets. A batch's payments are hashed and verified outside the pool's lock.

use slotfin_ledger::{FinalizedState, PreparedPayment, prepare_payments};
use slotfin_types::{MAX_EXPIRY_SLOTS, NodeIndex, Outgoing, Packet, SLOT_MS, UnixMs};

use super::message::{BatchId, BatchMessage, OBSERVER_ORIGIN, PoolMessage};
use super::store::{Arrival, encode_batch};
use super::{PaymentPool, PoolState};

/// Older packets are dropped undecoded, so that a node back from a pause does not verify a backlog
/// of payments that are already finalized. Repair recovers those that are not.
const MAX_PACKET_AGE_SLOTS: u64 = 2;
/// After an invalid signature, batches from that source are dropped for this time.
/// Finding invalid signatures is expensive, and would displace the node's own submissions.
const INVALID_BATCH_TIMEOUT_MS: u64 = 2 * SLOT_MS;

/// A batch that passed the checks which need no hashing.
struct ReceivedBatch {
    id: BatchId,
    arrival: Arrival,
    received_count: usize,
    payments: Vec<PreparedPayment>,
}

impl PaymentPool {
    /// [`Self::handle_packets`] for one packet.
    pub fn handle_packet(&self, now: UnixMs, sender: NodeIndex, packet: &Packet) -> Vec<Outgoing> {
        self.handle_packets(now, [(sender, packet)])
    }

    /// Handles packets of `Topic::Payments` with their senders, and returns the answers. It
    /// verifies all their signatures together, on the calling thread; several threads may call it
    /// at once.
    pub fn handle_packets<'a>(
        &self,
        now: UnixMs,
        packets: impl IntoIterator<Item = (NodeIndex, &'a Packet)>,
    ) -> Vec<Outgoing> {
        let slot = self.0.setup.spec.clock.get_slot(now);
        let (mut answers, mut batches) = (Vec::new(), Vec::new());
        for (sender, packet) in packets {
            let is_recent = packet.slot + MAX_PACKET_AGE_SLOTS >= slot;
            let message = is_recent.then(|| PoolMessage::from_packet(packet)).flatten();
            let is_allowed = |message: &PoolMessage| {
                matches!(message, PoolMessage::Batch(_)) || !packet.is_relayed_by(sender)
            };
            match message.filter(is_allowed) {
                Some(PoolMessage::Announce(ranges)) => {
                    answers.extend(self.lock_pool().handle_announcement(now, sender, &ranges));
                }
                Some(PoolMessage::Request(ranges)) => {
                    let requested = self.lock_pool().find_requested_batches(slot, sender, &ranges);
                    answers.extend(requested.iter().map(|(id, payments)| {
                        Outgoing::to_node(sender, encode_batch(*id, payments).to_packet(slot))
                    }));
                }
                Some(PoolMessage::Batch(batch)) => {
                    batches.extend(self.prepare_batch(now, packet.get_origin(sender), &batch));
                }
                None => self.lock_pool().counters.dropped_packets += 1,
            }
        }
        if !batches.is_empty() {
            self.remove_invalid_signatures(now, &mut batches);
            self.with_pool_and_state(|pool, state| {
                batches.into_iter().for_each(|batch| pool.store_received_batch(state, batch));
            });
        }
        answers
    }

    /// Keeps the payments that a future block may hold. No valid block holds the others, so
    /// omitting them does not change what a manifest resolves to.
    fn prepare_batch(
        &self,
        now: UnixMs,
        source: NodeIndex,
        batch: &BatchMessage,
    ) -> Option<ReceivedBatch> {
        let (setup, mut pool) = (&self.0.setup, self.lock_pool());
        let arrival = pool.classify_arrival(now, source, &batch.id).filter(|arrival| {
            !pool.invalid_batch_times.contains_key(&source)
                && pool.accepts_batch(&batch.id, arrival)
        });
        pool.counters.dropped_packets += u64::from(arrival.is_none());
        drop(pool);
        let (arrival, slot) = (arrival?, setup.spec.clock.get_slot(now));
        let mut payments = prepare_payments(&setup.spec.chain_id, &setup.state, &batch.payments);
        let state = setup.state.lock_state();
        payments.retain(|PreparedPayment { payment, id, .. }| {
            payment.amount >= 1
                && id.get_expiry_slot() <= slot + MAX_EXPIRY_SLOTS + 1
                && !state.is_terminal(id)
        });
        let received_count = batch.payments.len();
        Some(ReceivedBatch { id: batch.id, arrival, received_count, payments })
    }

    fn remove_invalid_signatures(&self, now: UnixMs, batches: &mut [ReceivedBatch]) {
        let payments = batches.iter().flat_map(|batch| &batch.payments);
        let mut validity =
            self.verify_signatures(payments.map(|copy| (copy.id, &copy.payment))).into_iter();
        for ReceivedBatch { arrival, payments, .. } in batches {
            let unverified_count = payments.len();
            payments.retain(|_| validity.next() == Some(true));
            if payments.len() < unverified_count {
                self.lock_pool().invalid_batch_times.insert(arrival.source, now);
            }
        }
    }
}

impl PoolState {
    pub(super) fn expire_invalid_batches(&mut self, now: UnixMs) {
        self.invalid_batch_times.retain(|_, time| now.abs_diff(*time) < INVALID_BATCH_TIMEOUT_MS);
    }

    fn store_received_batch(&mut self, state: &FinalizedState, batch: ReceivedBatch) {
        let ReceivedBatch { id, arrival, received_count, mut payments, .. } = batch;
        // A block may have been finalized, or a copy of the batch stored, during verification.
        payments.retain(|prepared| !state.is_terminal(&prepared.id));
        self.counters.discarded_payments += (received_count - payments.len()) as u64;
        if payments.is_empty() {
            self.store.retire_id(id);
        } else if self.accepts_batch(&id, &arrival) {
            let key = self.store.insert_batch(payments, arrival);
            self.store.set_batch_id(key, id);
            self.counters.received_batches += 1;
        }
        self.repair.complete_request(&id);
    }

    /// `None` if `source` has no reason to send this batch.
    fn classify_arrival(&self, now: UnixMs, source: NodeIndex, id: &BatchId) -> Option<Arrival> {
        let node_count = self.spec.membership.node_count();
        let is_genesis_node = source.to_usize() < node_count;
        let is_authenticated = id.origin == source && is_genesis_node;
        let is_from_observer = id.origin == OBSERVER_ORIGIN && !is_genesis_node;
        (is_authenticated || is_from_observer || self.repair.is_requested(id)).then_some(Arrival {
            source,
            time: now,
            is_authenticated,
            rebroadcast: None,
        })
    }

    /// The first batch with a name stays, except that the origin's own replaces another node's.
    fn accepts_batch(&self, id: &BatchId, arrival: &Arrival) -> bool {
        let is_replaceable =
            || self.store.get_batch(id).is_none_or(|batch| !batch.arrival.is_authenticated);
        self.has_memory_for(arrival.source)
            && (self.store.is_missing(id) || (arrival.is_authenticated && is_replaceable()))
    }
}
