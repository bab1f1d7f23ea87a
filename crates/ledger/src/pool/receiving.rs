//! Peers' packets. A batch's payments are hashed and verified outside the pool's lock.

use slotfin_types::{MAX_EXPIRY_SLOTS, NodeIndex, Outgoing, Packet, Payment, Slot, UnixMs};

use super::message::{BatchId, BatchMessage, OBSERVER_ORIGIN, PoolMessage};
use super::spreading::RELAY_FANOUT;
use super::store::{Arrival, encode_batch};
use super::{PaymentPool, PoolState};
use crate::prepared::{PreparedPayment, prepare_payments};

/// Older packets are dropped undecoded, so that a node back from a pause does not verify a backlog
/// of payments that are already finalized. Repair recovers those that are not.
const MAX_PACKET_AGE_SLOTS: u64 = 2;

impl PaymentPool {
    /// Handles a packet of `Topic::Payments`, and returns the answers. It verifies signatures on
    /// the calling thread; several threads may call it at once.
    pub fn handle_packet(&self, now: UnixMs, sender: NodeIndex, packet: &Packet) -> Vec<Outgoing> {
        let slot = self.0.setup.spec.clock.get_slot(now);
        let is_recent = packet.slot + MAX_PACKET_AGE_SLOTS >= slot;
        match is_recent.then(|| PoolMessage::from_packet(packet)).flatten() {
            Some(PoolMessage::Announce(ranges)) => {
                return Vec::from_iter(self.lock_pool().handle_announcement(now, sender, &ranges));
            }
            Some(PoolMessage::Request(ranges)) => {
                let batches = self.lock_pool().find_requested_batches(slot, sender, &ranges);
                let messages = batches.iter().map(|(id, payments)| encode_batch(*id, payments));
                return messages
                    .map(|batch| Outgoing::to_node(sender, batch.to_packet(slot)))
                    .collect();
            }
            Some(PoolMessage::Batch(batch)) => self.receive_batch(now, sender, packet, &batch),
            None => self.lock_pool().counters.dropped_packets += 1,
        }
        Vec::new()
    }

    fn receive_batch(&self, now: UnixMs, sender: NodeIndex, packet: &Packet, batch: &BatchMessage) {
        let mut pool = self.lock_pool();
        let arrival = pool.classify_arrival(now, sender, packet, &batch.id);
        let Some(arrival) = arrival.filter(|arrival| pool.accepts_batch(&batch.id, arrival)) else {
            pool.counters.dropped_packets += 1;
            return;
        };
        drop(pool);
        let mut payments =
            self.select_valid(self.0.setup.spec.clock.get_slot(now), &batch.payments);
        self.with_pool_and_state(|pool, state| {
            // A block may have been finalized, or a copy of the batch stored, during verification.
            payments.retain(|prepared| !state.is_terminal(&prepared.id));
            pool.counters.discarded_payments += (batch.payments.len() - payments.len()) as u64;
            if payments.is_empty() {
                pool.store.retire_id(batch.id);
            } else if pool.accepts_batch(&batch.id, &arrival) {
                let key = pool.store.insert_batch(payments, arrival);
                pool.store.set_batch_id(key, batch.id);
                pool.counters.received_batches += 1;
            }
            pool.repair.complete_request(&batch.id);
        });
    }

    /// The payments that a future block may hold. No valid block holds the others, so omitting
    /// them does not change what a manifest resolves to.
    fn select_valid(&self, slot: Slot, payments: &[Payment]) -> Vec<PreparedPayment> {
        let setup = &self.0.setup;
        let mut payments = prepare_payments(&setup.spec.chain_id, &setup.state, payments);
        let state = setup.state.lock_state();
        payments.retain(|PreparedPayment { payment, id, .. }| {
            payment.amount >= 1
                && id.get_expiry_slot() <= slot + MAX_EXPIRY_SLOTS + 1
                && !state.is_terminal(id)
        });
        drop(state);
        let mut validity = self
            .verify_signatures(payments.iter().map(|copy| (copy.id, &copy.payment)))
            .into_iter();
        payments.retain(|_| validity.next() == Some(true));
        payments
    }
}

impl PoolState {
    /// `None` if `sender` has no reason to send this batch.
    fn classify_arrival(
        &self,
        now: UnixMs,
        sender: NodeIndex,
        packet: &Packet,
        id: &BatchId,
    ) -> Option<Arrival> {
        let node_count = self.spec.membership.node_count();
        let is_genesis_node = |node: NodeIndex| node.to_usize() < node_count;
        let is_authenticated = id.origin == sender && is_genesis_node(sender);
        let is_from_observer = id.origin == OBSERVER_ORIGIN && !is_genesis_node(sender);
        let is_relayed = node_count > RELAY_FANOUT as usize + 1
            && is_genesis_node(sender)
            && is_genesis_node(id.origin)
            && packet.relay.as_ref().is_some_and(|relay| relay.origin == id.origin);
        let source = if is_authenticated || is_relayed {
            id.origin
        } else if is_from_observer || self.repair.is_requested(id) {
            sender
        } else {
            return None;
        };
        Some(Arrival { source, time: now, is_authenticated, respread: None })
    }

    /// The first batch with a name stays, except that the origin's own replaces another node's.
    fn accepts_batch(&self, id: &BatchId, arrival: &Arrival) -> bool {
        let is_replaceable =
            || self.store.get_batch(id).is_none_or(|batch| !batch.arrival.is_authenticated);
        self.has_memory_for(arrival.source)
            && (self.store.is_missing(id) || (arrival.is_authenticated && is_replaceable()))
    }
}
