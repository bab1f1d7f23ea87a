//! Peers' batches: authentication, verification and storage.

use slotfin_ledger::{FinalizedState, PreparedPayment, prepare_payments};
use slotfin_types::{Height, NodeIndex, Packet, Slot, UnixMs};

use super::{PaymentPool, PoolParts};
use crate::memory::Owner;
use crate::penalties::MAX_ADMITTED_BLOCKS;
use crate::store::BatchHandle;
use crate::validity::is_admissible_by_peer;
use crate::wire::{
    BatchMessage, BatchSeal, MAX_BATCH_PAYMENTS, OBSERVER_ORIGIN, Position, decode_message,
};

/// Older packets are dropped undecoded, so that a node back from a pause does not verify a backlog
/// of payments that are already finalized. Repair recovers those that are not.
const MAX_PACKET_AGE_SLOTS: u64 = 2;

pub(super) fn is_recent_packet(slot: Slot, packet: &Packet) -> bool {
    packet.slot + MAX_PACKET_AGE_SLOTS >= slot
}

/// How a batch reached this node.
#[derive(Clone, Copy)]
struct Delivery {
    seal: BatchSeal,
    /// The node that is accountable for the packet: the origin, or a peer that answers a request.
    source: NodeIndex,
    /// The origin's account, or `None` if the origin is not authenticated.
    owner: Option<Owner>,
}

/// A batch that matches its id, before its payments' signatures are verified.
struct ReceivedBatch {
    delivery: Delivery,
    payments: Vec<PreparedPayment>,
    /// For each payment, whether it had no terminal status at `checked_height`.
    is_pending: Vec<bool>,
    checked_height: Height,
}

pub(super) fn list_pending(state: &FinalizedState, payments: &[PreparedPayment]) -> Vec<bool> {
    payments.iter().map(|prepared| !state.is_terminal(&prepared.id)).collect()
}

impl PaymentPool {
    /// Handles packets of `Topic::Payments` with their senders. It verifies all their signatures
    /// together, on the calling thread; several threads may call it at once.
    pub fn handle_batch_packets<'a>(
        &self,
        now: UnixMs,
        packets: impl IntoIterator<Item = (NodeIndex, &'a Packet)>,
    ) {
        let (slot, mut packet_count) = (self.0.clock.get_slot(now), 0);
        let batches = Vec::from_iter(packets.into_iter().filter_map(|(sender, packet)| {
            packet_count += 1;
            self.prepare_batch(now, packet.get_origin(sender), packet)
        }));
        // Terminal payments are verified too, so that this node never serves an invalid batch.
        let payments = batches.iter().flat_map(|batch| &batch.payments);
        let validity = self.verify_signatures(payments.map(|copy| (copy.id, &copy.payment)));

        self.with_pool_and_state(|pool, state| {
            pool.counters.dropped_packets += (packet_count - batches.len()) as u64;
            let mut validity = &validity[..];
            for batch in batches {
                let (source, payment_count) = (batch.delivery.source, batch.payments.len());
                if validity
                    .split_off(..payment_count)
                    .is_none_or(|results| results.contains(&false))
                {
                    pool.counters.discarded_payments += payment_count as u64;
                    pool.quotas.ban_peer(slot, source);
                } else {
                    pool.store_batch(now, state, batch);
                }
            }
        });
    }

    /// Does the checks that are cheaper than the verification of the payments' signatures.
    fn prepare_batch(
        &self,
        now: UnixMs,
        source: NodeIndex,
        packet: &Packet,
    ) -> Option<ReceivedBatch> {
        let (shared, slot) = (&self.0, self.0.clock.get_slot(now));
        let BatchMessage { seal, payments } =
            is_recent_packet(slot, packet).then(|| decode_message(packet))??;
        let mut pool = self.lock_pool();
        if seal.header.position.origin == source {
            pool.check_origin_admission(slot, source, payments.len());
        }
        if packet.relay.is_none() {
            pool.links.record_batch(now, source, seal.header.position);
        }
        let (mut delivery, spec) = (pool.check_delivery(slot, source, seal)?, pool.spec.clone());
        drop(pool);
        let latest_slot = slot.max(shared.state.get_finalized_header().slot);
        if !(1..=MAX_BATCH_PAYMENTS).contains(&payments.len())
            || !payments.iter().all(|payment| is_admissible_by_peer(latest_slot, payment))
        {
            return None;
        }
        let payments = prepare_payments(&spec.chain_id, &shared.state, &payments);
        if seal.header.compute_id(payments.iter().map(|prepared| prepared.paid_leaf)) != seal.id {
            return None;
        }
        // The transport has authenticated `source`, so an origin's own packet needs no check.
        if let Some(Owner::Node(origin)) = delivery.owner
            && origin != source
        {
            let signing_root = seal.id.compute_signing_root(&spec.chain_id);
            let previous_spec = shared.sets.get_for_epoch(spec.epoch - 1);
            let mut members = std::iter::once(&spec)
                .chain(&previous_spec)
                .filter_map(|spec| spec.set.get_member(origin));
            if !members.any(|member| {
                shared.keys.verify_batch(&member.identity, &signing_root, &seal.signature)
            }) {
                delivery.owner = None;
                self.lock_pool().choose_owner(&delivery)?;
            }
        }
        let state = shared.state.lock_state();
        let (is_pending, checked_height) =
            (list_pending(&state, &payments), state.get_header().height);
        drop(state);
        if !is_pending.contains(&true) {
            self.lock_pool().discard_decided_batch(&delivery, payments.len());
            return None;
        }
        Some(ReceivedBatch { delivery, payments, is_pending, checked_height })
    }
}

impl PoolParts {
    /// The account for a batch of `origin` that another node serves.
    pub(super) fn find_owner(&self, origin: NodeIndex) -> Option<Owner> {
        match origin {
            OBSERVER_ORIGIN => Some(Owner::UnknownObserver),
            _ => self.is_member(origin).then_some(Owner::Node(origin)),
        }
    }

    /// Whether this node neither retains a batch at `position` nor has seen one decided.
    pub(super) fn is_position_vacant(&self, position: Position) -> bool {
        self.store.iter_at(position).all(|batch| batch.owner == Owner::Proposals)
            && !self.store.is_retired(position)
    }

    /// Counts a batch that `origin` should have refused for the backlog. Only a node that has
    /// finalized the current slot knows the backlog.
    fn check_origin_admission(&mut self, slot: Slot, origin: NodeIndex, payment_count: usize) {
        let (owner, block_size) =
            (Owner::Node(origin), self.spec.set.parameters.max_block_payments as usize);
        if slot > Slot(0)
            && self.finalized_slot == slot
            && self.store.waiting_count().saturating_sub(self.unproposable_count)
                >= MAX_ADMITTED_BLOCKS * block_size
            && self.exceeds_reserved_share(owner)
        {
            self.penalties.record_excess(slot, owner, payment_count, block_size);
        }
    }

    /// `None` if the batch would not be stored even if it is authentic and valid.
    fn check_delivery(&self, slot: Slot, source: NodeIndex, seal: BatchSeal) -> Option<Delivery> {
        let position = seal.header.position;
        let source_origin = if self.is_member(source) { source } else { OBSERVER_ORIGIN };
        let owner = if position.origin == source_origin {
            Some(Owner::Node(source))
        } else if self.reported.is_requested_from(position, source)
            || self.proposed.find_request(position, source).is_some()
        {
            self.find_owner(position.origin)
        } else {
            return None;
        };
        let delivery = Delivery { seal, source, owner };
        (!self.quotas.is_banned(slot, source) && self.choose_owner(&delivery).is_some())
            .then_some(delivery)
    }

    /// The first authentic batch at a position is retained, if its origin has memory left. Any other
    /// is stored only for a proposal that waits for it.
    fn choose_owner(&self, delivery: &Delivery) -> Option<Owner> {
        let Delivery { seal, source, owner } = *delivery;
        let position = seal.header.position;
        let is_vacant = |owner| match owner {
            Owner::Node(_) => {
                self.store.iter_at(position).all(|batch| !matches!(batch.owner, Owner::Node(_)))
            }
            _ => self.is_position_vacant(position),
        };
        let is_proposed = || {
            self.proposed.find_request(position, source).is_some()
                && self.store.find_batch(&seal.id).is_none()
                && self.has_memory_for(Owner::Proposals)
        };
        (owner.filter(|owner| is_vacant(*owner) && self.has_memory_for(*owner)))
            .or_else(|| is_proposed().then_some(Owner::Proposals))
    }

    fn discard_decided_batch(&mut self, delivery: &Delivery, payment_count: usize) {
        self.counters.discarded_payments += payment_count as u64;
        if delivery.owner.is_some() {
            self.store.retire_position(delivery.seal.header.position);
            self.reported.complete_request(delivery.seal.header.position, delivery.source);
        }
    }

    /// Stores a verified batch, and queues it for the intake log.
    fn store_batch(&mut self, now: UnixMs, state: &FinalizedState, batch: ReceivedBatch) {
        let ReceivedBatch { delivery, payments, mut is_pending, checked_height } = batch;
        let (Delivery { seal, source, .. }, position) = (delivery, delivery.seal.header.position);
        // A block may have been finalized, or a copy of the batch stored, during verification.
        if checked_height != state.get_header().height {
            is_pending = list_pending(state, &payments);
        }
        if !is_pending.contains(&true) {
            return self.discard_decided_batch(&delivery, payments.len());
        }
        let Some(mut owner) = self.choose_owner(&delivery) else { return };
        if owner != Owner::Proposals
            && !self.charge_batch(now, state, owner, &payments, &is_pending)
        {
            let unconfirmed = Delivery { owner: None, ..delivery };
            let Some(proposal_owner) = self.choose_owner(&unconfirmed) else { return };
            owner = proposal_owner;
        }
        let superseded = self.store.iter_at(position).filter(|other| {
            other.seal.is_some_and(|other_seal| other_seal.id == seal.id)
                || (other.owner == Owner::UnknownObserver && owner != Owner::Proposals)
        });
        for key in Vec::from_iter(superseded.map(|other| other.handle.key)) {
            self.store.remove_batch(key);
        }

        let handle = self.insert_sealed(now, state, owner, seal, payments, is_pending);
        self.counters.received_batches += 1;
        if let Some(slot) = self.proposed.find_request(position, source) {
            self.store.mark_proposed(handle.key, slot);
            let block_size = f64::from(self.spec.set.parameters.max_block_payments);
            let block_fraction = self.store[handle.key].payments.len() as f64 / block_size;
            self.proposed.record_answer(now, slot, block_fraction);
        }
        self.proposed.complete_request(position, source);
        if owner != Owner::Proposals {
            self.reported.complete_request(position, source);
            self.commit.push_batch(handle);
        }
    }

    pub(super) fn insert_sealed(
        &mut self,
        now: UnixMs,
        state: &FinalizedState,
        owner: Owner,
        seal: BatchSeal,
        payments: Vec<PreparedPayment>,
        is_pending: Vec<bool>,
    ) -> BatchHandle {
        let has_unknown_sender = !payments.iter().all(|prepared| state.has_sender(prepared));
        let handle = self.store.insert_batch(owner, payments, is_pending);
        self.store.set_seal(handle.key, seal);
        let status = self.store.get_status_mut(handle.key);
        (status.arrival_time, status.has_unknown_sender) = (now, has_unknown_sender);
        handle
    }
}
