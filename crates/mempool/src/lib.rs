//! The payment pool: verified payments between their admission and their terminal status.
//!
//! [`PaymentPool`] is shared by the HTTP, verification and chain threads, so it has no output
//! queue: each call returns the packets to send. Hashing and signature verification happen outside
//! its lock. Called from one thread, it is deterministic.

mod block_limit;
mod broadcasting;
mod chain_events;
mod intake;
mod limits;
mod manifest;
mod message;
mod receiving;
mod refusal;
mod repair;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_ledger::{
    FinalizedState, PAYMENTS_PER_LOCK, PreparedPayment, Seed, StateReader, create_hasher,
};
use slotfin_types::{Bitfield, ChainSpec, NodeIndex, Outgoing, Payment, PaymentId, Slot, UnixMs};

pub use manifest::{Candidates, Resolution};
pub use refusal::{Admission, ClientId, FinalityLoss, Overload, Refusal};

use block_limit::BlockLimit;
use broadcasting::OpenBatch;
use limits::RecentAdmissions;
use message::{BatchId, MAX_BATCH_PAYMENTS, OBSERVER_ORIGIN};
use repair::RepairState;
use store::{Arrival, BatchKey, BatchStore};

/// The period of announcements and of the check for batches to broadcast again.
const MAINTENANCE_PERIOD_MS: u64 = 250;

/// Returns, for each payment, whether its signature is valid on this chain.
pub type PaymentVerifier = Arc<dyn Fn(&[Payment]) -> Vec<bool> + Send + Sync>;

/// The arguments of [`PaymentPool::new`].
pub struct PoolSetup {
    /// The chain.
    pub spec: Arc<ChainSpec>,
    /// This node, which may be an observer.
    pub node: NodeIndex,
    /// The reader of this node's ledger.
    pub state: StateReader,
    /// Checks signatures. The pool never calls it under a lock.
    pub verifier: PaymentVerifier,
    /// Must differ at each start.
    pub seed: Seed,
}

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolCounters {
    /// New payments accepted from clients.
    pub admitted_payments: u64,
    /// Submissions refused by the pool.
    pub refused_payments: u64,
    /// Signatures passed to the verifier.
    pub verified_signatures: u64,
    /// Payments of peers' batches that were invalid or already terminal.
    pub discarded_payments: u64,
    /// Batches of admitted payments sent for the first time.
    pub sealed_batches: u64,
    /// Batches sent after a timeout, a restart or an orphaned block.
    pub rebroadcast_batches: u64,
    /// Peers' batches stored.
    pub received_batches: u64,
    /// Batches requested after an announcement or for a manifest.
    pub requested_batches: u64,
    /// Packets that were stale, malformed, repeated, unsolicited or over the memory quota.
    pub dropped_packets: u64,
}

/// The pool's size and counters. A payment counts once for each batch that holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolStats {
    /// Payments without a terminal status.
    pub pending_payments: usize,
    /// The pending payments that no unfinalized block holds.
    pub waiting_payments: usize,
    /// The adaptive limit on the payments of this node's blocks.
    pub block_limit: usize,
    /// Stored batches.
    pub batch_count: usize,
    /// The memory of the stored batches.
    pub stored_bytes: usize,
    /// Totals since the start of the process.
    pub counters: PoolCounters,
}

/// Everything behind the pool's lock.
struct PoolState {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    rng: ChaCha8Rng,
    store: BatchStore,
    block_limit: BlockLimit,
    recent: RecentAdmissions,
    /// When each source last delivered an invalid signature.
    invalid_batch_times: BTreeMap<NodeIndex, UnixMs>,
    repair: RepairState,
    open_batches: Vec<OpenBatch>,
    next_batch_id: BatchId,
    /// The reachable genesis nodes, without this one.
    peers: Bitfield,
    quorum_loss_time: Option<UnixMs>,
    checkpoint_slot: Slot,
    /// The slot of the latest finalized block that had capacity for more payments.
    unfilled_slot: Slot,
    maintenance_time: UnixMs,
    counters: PoolCounters,
}

impl PoolState {
    fn get_maintenance_timeout_ms(&self, now: UnixMs) -> u64 {
        MAINTENANCE_PERIOD_MS.saturating_sub(now.abs_diff(self.maintenance_time))
    }

    /// Stores those of `payments` that are neither pending nor terminal as a batch without a name.
    fn insert_unknown(
        &mut self,
        state: &FinalizedState,
        mut payments: Vec<PreparedPayment>,
        arrival: Arrival,
    ) -> Option<BatchKey> {
        payments.retain(|copy| !self.store.is_pending(&copy.id) && !state.is_terminal(&copy.id));
        payments.shrink_to_fit();
        (!payments.is_empty()).then(|| self.store.insert_batch(payments, arrival))
    }
}

struct SharedPool {
    setup: PoolSetup,
    state: Mutex<PoolState>,
}

/// A handle to a node's payment pool.
#[derive(Clone)]
pub struct PaymentPool(Arc<SharedPool>);

/// A batch always fits in a block.
fn compute_batch_capacity(spec: &ChainSpec) -> usize {
    (spec.genesis.max_block_payments as usize / 4).clamp(1, MAX_BATCH_PAYMENTS)
}

impl PaymentPool {
    /// An empty pool, which takes all genesis nodes for reachable.
    pub fn new(setup: PoolSetup) -> Self {
        let (node, node_count) = (setup.node, setup.spec.membership.node_count());
        let (hasher, mut rng) = (create_hasher(&setup.seed), ChaCha8Rng::from_seed(setup.seed));
        let origin = if node.to_usize() < node_count { node } else { OBSERVER_ORIGIN };
        let state = Mutex::new(PoolState {
            spec: setup.spec.clone(),
            node,
            next_batch_id: BatchId { origin, epoch: rng.random(), sequence: 0 },
            rng,
            store: BatchStore::new(hasher.clone()),
            block_limit: BlockLimit::new(setup.spec.genesis.max_block_payments as usize),
            invalid_batch_times: BTreeMap::new(),
            recent: RecentAdmissions::new(hasher),
            repair: RepairState::default(),
            open_batches: Vec::new(),
            peers: (0..node_count).filter(|peer| *peer != node.to_usize()).collect(),
            quorum_loss_time: None,
            checkpoint_slot: setup.state.get_finalized_header().slot,
            unfilled_slot: Slot(0),
            maintenance_time: 0,
            counters: PoolCounters::default(),
        });
        Self(Arc::new(SharedPool { setup, state }))
    }

    /// Seals, announces and broadcasts what is due. Returns the packets to send.
    pub fn handle_tick(&self, now: UnixMs) -> Vec<Outgoing> {
        let (mut pool, mut output) = (self.lock_pool(), Vec::new());
        if pool.get_seal_timeout_ms(now) == Some(0) {
            pool.seal_open_batches(now, &mut output);
        }
        if pool.get_maintenance_timeout_ms(now) == 0 {
            pool.maintenance_time = now;
            pool.recent.decay_counts(self.0.setup.spec.clock.get_slot(now));
            pool.repair.expire_requests(now);
            pool.expire_invalid_batches(now);
            pool.adapt_to_lag(now);
            output.extend(pool.create_announcement(now));
            if pool.check_finality(now).is_ok() {
                pool.rebroadcast_batches(now, &mut output);
            }
        }
        output
    }

    /// When [`Self::handle_tick`] is next due. Only a submission can make it earlier.
    pub fn get_next_wakeup(&self, now: UnixMs) -> UnixMs {
        let pool = self.lock_pool();
        let seal_timeout_ms = pool.get_seal_timeout_ms(now).unwrap_or(u64::MAX);
        now.saturating_add(seal_timeout_ms.min(pool.get_maintenance_timeout_ms(now)))
    }

    /// Whether the pool holds `id`. A status query asks this before it asks the finalized chain.
    pub fn is_pending(&self, id: &PaymentId) -> bool {
        self.lock_pool().store.is_pending(id)
    }

    /// The reader of the state against which payments are admitted.
    pub fn get_state_reader(&self) -> &StateReader {
        &self.0.setup.state
    }

    /// The pool's size and counters.
    pub fn get_stats(&self) -> PoolStats {
        let pool = self.lock_pool();
        PoolStats {
            pending_payments: pool.store.pending_count,
            waiting_payments: pool.store.waiting_count,
            block_limit: pool.block_limit.get_payment_count(),
            batch_count: pool.store.batches.len(),
            stored_bytes: pool.store.stored_bytes,
            counters: pool.counters,
        }
    }

    /// Whether all signatures of a block body are valid, for a caller outside the ledger's thread.
    pub fn has_valid_signatures(&self, payments: &[Payment]) -> bool {
        let chain_id = &self.0.setup.spec.chain_id;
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
        let results = (self.0.setup.verifier)(&unverified);
        for (is_valid, result) in validity.iter_mut().filter(|is_known| !**is_known).zip(results) {
            *is_valid = result;
        }
        validity
    }

    fn get_batch_capacity(&self) -> usize {
        compute_batch_capacity(&self.0.setup.spec)
    }

    fn lock_pool(&self) -> MutexGuard<'_, PoolState> {
        self.0.state.lock()
    }

    /// Payments are inserted under both locks. A block's payments leave the pool after the state
    /// has them, so a terminal payment is never inserted and left behind.
    fn with_pool_and_state<T>(
        &self,
        action: impl FnOnce(&mut PoolState, &FinalizedState) -> T,
    ) -> T {
        let mut pool = self.lock_pool();
        action(&mut pool, &self.0.setup.state.lock_state())
    }
}
