//! [`PaymentPool`] connects the parts of this crate under one lock.
//!
//! It is shared by the HTTP, verification and chain threads, so it has no output queue: each call
//! returns the packets to send. Hashing and signature verification of payments happen outside the
//! lock. Called from one thread, it is deterministic.

mod blocks;
mod control;
mod durability;
mod limits;
mod reception;
mod retirement;
mod submission;
mod timers;

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{FinalizedState, PAYMENTS_PER_LOCK, StateReader, StateSize, create_hasher};
use slotfin_types::{
    Bitfield, ChainSpec, Hash, Membership, NodeIndex, Payment, PaymentId, Slot, SlotClock, UnixMs,
    ValidatorSet, ValidatorSets,
};

pub use blocks::{Candidates, Resolution};
pub use durability::LogWrite;

use crate::admission::{AdmissionControl, RESERVED_BLOCKS};
use crate::availability::AvailabilityTracker;
use crate::block_limit::BlockLimit;
use crate::drain_rate::DrainRate;
use crate::group_commit::GroupCommit;
use crate::inbound_links::InboundLinks;
use crate::memory::{MemoryQuota, Owner};
use crate::peers::{PeerQuotas, ReachablePeers, is_direct_network};
use crate::penalties::OriginPenalties;
use crate::repair::{ProposedBatches, ReportedBatches};
use crate::replication::ReplicationRule;
use crate::sealer::Sealer;
use crate::send_window::SendWindow;
use crate::state_limits::StateLimiter;
use crate::store::{Batch, BatchHandle, BatchKey, BatchStore};
use crate::{BatchKeys, PaymentVerifier, PoolCounters, PoolSetup, PoolStats};

/// The parts behind the pool's lock.
struct PoolParts {
    spec: Arc<ChainSpec>,
    /// `max_block_payments` after an accepted change, which the backlog must fit too.
    next_max_block_payments: usize,
    /// Whether this node was removed, and has handed over its payments.
    may_stop: bool,
    node: NodeIndex,
    rng: ChaCha8Rng,
    store: BatchStore,
    admission: AdmissionControl,
    limiter: StateLimiter,
    /// The last slot in which a state limit refused a submission.
    limited_slot: Option<Slot>,
    block_limit: BlockLimit,
    drain_rate: DrainRate,
    sealer: Sealer,
    commit: GroupCommit,
    replication: ReplicationRule,
    window: SendWindow<BatchHandle>,
    availability: AvailabilityTracker,
    reported: ReportedBatches,
    proposed: ProposedBatches,
    peers: ReachablePeers,
    links: InboundLinks,
    quotas: PeerQuotas,
    penalties: OriginPenalties,
    /// Payments from the intake log, which are broadcast once the node has caught up.
    restored_batches: VecDeque<BatchHandle>,
    /// This node's relayed batches, oldest first, until their one retransmission is due.
    relayed_batches: VecDeque<(UnixMs, BatchHandle)>,
    /// The waiting payments that this node would not propose.
    unproposable_count: usize,
    /// The slot of the last block that left the pool. Penalties are timed by it, not by the clock.
    finalized_slot: Slot,
    report_period_index: u64,
    counters: PoolCounters,
}

impl PoolParts {
    fn new(setup: &PoolSetup) -> Self {
        let (PoolSetup { node, keys, .. }, spec) = (setup, setup.sets.get_latest());
        let (hasher, mut rng) = (create_hasher(&setup.seed), ChaCha8Rng::from_seed(setup.seed));
        let max_block_payments = spec.set.parameters.max_block_payments as usize;
        let memory = MemoryQuota::new(setup.config.max_stored_bytes, max_block_payments);
        Self {
            spec: spec.clone(),
            node: *node,
            sealer: Sealer::new(spec.clone(), keys.clone(), *node, rng.random()),
            rng,
            drain_rate: DrainRate::default(),
            penalties: OriginPenalties::default(),
            links: InboundLinks::default(),
            commit: GroupCommit::default(),
            store: BatchStore::new(*node, hasher.clone(), memory),
            limiter: StateLimiter::new(hasher.clone()),
            limited_slot: None,
            admission: AdmissionControl::new(hasher, setup.state.get_finalized_header().slot),
            block_limit: BlockLimit::new(max_block_payments),
            replication: ReplicationRule::new(&spec.membership),
            window: SendWindow::new(max_block_payments),
            availability: AvailabilityTracker::new(spec.clone(), *node),
            reported: ReportedBatches::new(spec.clock.timing, max_block_payments),
            proposed: ProposedBatches::default(),
            peers: ReachablePeers::new(*node, spec.membership.node_count()),
            quotas: PeerQuotas::new(max_block_payments),
            restored_batches: VecDeque::new(),
            relayed_batches: VecDeque::new(),
            unproposable_count: 0,
            next_max_block_payments: usize::MAX,
            may_stop: false,
            finalized_slot: Slot(0),
            report_period_index: 0,
            counters: PoolCounters::default(),
        }
    }

    fn is_member(&self, node: NodeIndex) -> bool {
        node.to_usize() < self.spec.membership.node_count()
    }

    fn is_own(&self, batch: &Batch) -> bool {
        batch.owner == Owner::Node(self.node)
    }

    fn has_memory_for(&self, owner: Owner) -> bool {
        self.store.memory().has_capacity(&self.spec.membership, owner)
            && !(self.is_penalized(owner) && self.exceeds_reserved_share(owner))
    }

    fn is_penalized(&self, owner: Owner) -> bool {
        self.penalties.is_penalized(self.finalized_slot, owner)
    }

    /// The number of payments that each block of this node reserves for `owner`.
    fn get_reserved_count(&self, owner: Owner) -> usize {
        let block_limit = self.block_limit.get_payment_count() as f64;
        (owner.get_share(&self.spec.membership) * RESERVED_BLOCKS * block_limit).ceil() as usize
    }

    fn exceeds_reserved_share(&self, owner: Owner) -> bool {
        self.store.get_waiting_count(owner) >= self.get_reserved_count(owner)
    }

    fn is_batch_replicated(&self, batch: &Batch) -> bool {
        self.replication.is_replicated(&batch.status.holders)
    }

    /// Records that `holder` has the batch. This may release the batch from the send window.
    fn add_holder(&mut self, now: UnixMs, key: BatchKey, holder: NodeIndex) {
        let (batch, membership) = (&self.store[key], &self.spec.membership);
        if batch.status.holders.contains(holder) {
            return;
        }
        let (handle, is_own) = (batch.handle, self.is_own(batch));
        let sample_seed =
            batch.seal.as_ref().filter(|_| is_own).map(|seal| seal.header.sample_seed);
        let holders = &mut self.store.get_status_mut(key).holders;
        self.replication.add_holder(holders, holder, sample_seed);
        // Waiting for a quorum holds admission to the speed of the nodes that finality needs. With
        // relay trees, faulty relays could prevent that.
        let is_confirmed = match is_direct_network(membership.node_count()) {
            true => membership.is_quorum(holders.stake()),
            false => self.replication.is_replicated(holders),
        };
        // A node that is a quorum by itself must still not outrun its uplink.
        if is_own
            && is_confirmed
            && (holder != self.node
                || holders.node_count() >= 2
                || membership.sum_node_stake(self.peers.as_bitfield()).0 == 0)
        {
            self.window.record_confirmation(now, &handle);
        }
    }
}

/// Only what is equal in all epochs lies outside the lock.
struct SharedPool {
    chain_id: Hash,
    clock: SlotClock,
    sets: ValidatorSets,
    node: NodeIndex,
    state: StateReader,
    verifier: PaymentVerifier,
    keys: Arc<dyn BatchKeys>,
    parts: Mutex<PoolParts>,
}

/// A handle to a node's payment pool: the verified payments that have no terminal status yet.
#[derive(Clone)]
pub struct PaymentPool(Arc<SharedPool>);

impl PaymentPool {
    /// An empty pool, which assumes that all members are reachable.
    pub fn new(setup: PoolSetup) -> Self {
        let parts = Mutex::new(PoolParts::new(&setup));
        let PoolSetup { sets, node, state, verifier, keys, .. } = setup;
        let spec = sets.get_latest();
        let (chain_id, clock) = (spec.chain_id, spec.clock);
        Self(Arc::new(SharedPool { chain_id, clock, sets, node, state, verifier, keys, parts }))
    }

    /// Enters the epoch of `spec`. Pending payments stay, and their holders count with the new stakes.
    /// Acknowledgements also need holders in `next_set`, the set of an accepted change.
    pub fn set_spec(&self, spec: Arc<ChainSpec>, next_set: Option<&ValidatorSet>) {
        let pool = &mut *self.lock_pool();
        let max_block_payments = spec.set.parameters.max_block_payments as usize;
        if max_block_payments != pool.spec.set.parameters.max_block_payments as usize {
            pool.store.set_max_block_payments(max_block_payments);
            pool.block_limit = BlockLimit::new(max_block_payments);
            pool.window = SendWindow::new(max_block_payments);
            pool.reported = ReportedBatches::new(spec.clock.timing, max_block_payments);
            pool.quotas = PeerQuotas::new(max_block_payments);
        }
        pool.next_max_block_payments =
            next_set.map_or(usize::MAX, |set| set.parameters.max_block_payments as usize);
        let next_membership = next_set.map(Membership::new);
        pool.replication =
            ReplicationRule::with_next_set(&spec.membership, next_membership.as_ref());
        for key in Vec::from_iter(pool.store.iter_retained().map(|batch| batch.handle.key)) {
            pool.replication.recount_holders(&mut pool.store.get_status_mut(key).holders);
        }
        pool.peers.set_node_count(spec.membership.node_count());
        pool.sealer.set_spec(spec.clone());
        pool.availability = AvailabilityTracker::new(spec.clone(), pool.node);
        pool.spec = spec;
    }

    /// The chain in the pool's epoch.
    pub fn get_spec(&self) -> Arc<ChainSpec> {
        self.lock_pool().spec.clone()
    }

    /// Sets the peers that receive batches. Admission stops while they lack a quorum.
    pub fn set_reachable_peers(&self, now: UnixMs, peers: &Bitfield) {
        let pool = &mut *self.lock_pool();
        let membership = &pool.spec.membership;
        pool.peers.set_peers(peers.iter());
        let stake = membership.sum_node_stake(pool.peers.as_bitfield())
            + membership.get_node_stake(pool.node).0;
        pool.admission.set_quorum(now, membership.is_quorum(stake));
    }

    /// Whether the pool holds `id`. A status query asks this before it asks the finalized chain.
    pub fn is_pending(&self, id: &PaymentId) -> bool {
        self.lock_pool().store.is_pending(id)
    }

    /// The reader of the state against which payments are admitted.
    pub fn get_state_reader(&self) -> &StateReader {
        &self.0.state
    }

    /// The pool's size and counters.
    pub fn get_stats(&self) -> PoolStats {
        let state_size = self.0.state.lock_state().compute_size();
        let pool = self.lock_pool();
        let parameters = &pool.spec.set.parameters;
        PoolStats {
            state_size,
            state_limits: StateSize {
                account_count: parameters.max_accounts,
                id_count: parameters.max_unexpired_ids,
            },
            pending_payments: pool.store.pending_count(),
            waiting_payments: pool.store.waiting_count(),
            unreplicated_payments: pool.window.outstanding_count()
                + pool.sealer.open_payment_count(),
            penalized_origins: pool.penalties.count_origins(pool.finalized_slot),
            send_window: pool.window.size(),
            block_limit: pool.block_limit.get_payment_count(),
            batch_count: pool.store.batch_count(),
            stored_bytes: pool.store.memory().stored_bytes(),
            counters: pool.counters,
        }
    }

    /// Whether all signatures of a block body are valid, for a caller outside the ledger's thread.
    pub fn has_valid_signatures(&self, payments: &[Payment]) -> bool {
        let chain_id = &self.0.chain_id;
        let entries = payments.iter().map(|payment| (payment.compute_id(chain_id), payment));
        !self.verify_signatures(entries).contains(&false)
    }

    /// Whether each signature is valid. One that a pending copy has is not verified again.
    fn verify_signatures<'a>(
        &self,
        entries: impl Iterator<Item = (PaymentId, &'a Payment)>,
    ) -> Vec<bool> {
        let entries: Vec<_> = entries.collect();
        let mut validity = Vec::with_capacity(entries.len());
        for chunk in entries.chunks(PAYMENTS_PER_LOCK) {
            let mut pool = self.lock_pool();
            for (id, payment) in chunk {
                let is_known =
                    pool.store.iter_copies(*id).any(|(_, copy)| copy.payment == **payment);
                pool.counters.verified_signatures += u64::from(!is_known);
                validity.push(is_known);
            }
        }
        let unknown = entries.iter().zip(&validity).filter(|(_, is_known)| !**is_known);
        let unverified: Vec<_> = unknown.map(|((_, payment), _)| **payment).collect();
        let results = (self.0.verifier)(&unverified);
        for (is_valid, result) in validity.iter_mut().filter(|is_known| !**is_known).zip(results) {
            *is_valid = result;
        }
        validity
    }

    fn lock_pool(&self) -> MutexGuard<'_, PoolParts> {
        self.0.parts.lock()
    }

    /// Payments are inserted under both locks. A block's payments leave the pool after the state
    /// has them, so a terminal payment is never inserted and left behind.
    fn with_pool_and_state<T>(
        &self,
        action: impl FnOnce(&mut PoolParts, &FinalizedState) -> T,
    ) -> T {
        let mut pool = self.lock_pool();
        action(&mut pool, &self.0.state.lock_state())
    }
}
