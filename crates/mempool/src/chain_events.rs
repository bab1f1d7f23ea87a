//! What the chain tells the pool: imported and finalized blocks, and reachable peers.

use parking_lot::MutexGuard;
use rand::Rng as _;
use slotfin_ledger::{ExecutedBlock, prepare_payments};
use slotfin_types::{Bitfield, SLOT_MS, Slot, UnixMs};

use super::PaymentPool;
use super::store::{Arrival, Rebroadcast};

/// An acknowledgement takes the lock five times, so each wait for it must be short.
const REMOVALS_PER_LOCK: usize = 1_024;
/// Larger blocks are removed in chunks of this size. They mean a heavy load, under which each
/// release of the lock makes the chain wait for threads of lower priority.
const LARGE_BLOCK_PAYMENTS: usize = 65_536;

impl PaymentPool {
    /// Stores the payments that the pool lacks from a valid unfinalized block, so that they are
    /// pending, and are broadcast if the block is orphaned (R14).
    pub fn add_block(&self, executed: &ExecutedBlock) {
        let (setup, header) = (&self.0.setup, executed.block.header);
        // Every node that imported the block does this, so about four of them act in each slot.
        let max_delay_slots = setup.spec.membership.node_count() as u64 / 4;
        let slot = header.slot + self.lock_pool().rng.random_range(0..=max_delay_slots);
        let rebroadcast = Some(Rebroadcast { slot, attempt_count: 0 });
        let arrival = Arrival { source: header.proposer, rebroadcast, ..Arrival::default() };
        let capacity = self.get_batch_capacity();
        let chunks = executed.block.payments.chunks(capacity).zip(executed.ids.chunks(capacity));
        for (payments, ids) in chunks {
            let pool = self.lock_pool();
            if !pool.has_memory_for(header.proposer) {
                return;
            }
            let missing = payments.iter().zip(ids).filter(|(_, id)| !pool.store.is_pending(id));
            let missing: Vec<_> = missing.map(|(payment, _)| *payment).collect();
            drop(pool);
            let missing = prepare_payments(&setup.spec.chain_id, &setup.state, &missing);
            self.with_pool_and_state(|pool, state| {
                if let Some(key) = pool.insert_unknown(state, missing, arrival) {
                    pool.store.mark_proposed(key, header.slot);
                }
            });
        }
    }

    /// Removes a finalized block's payments, and those that expire with it. Call it after
    /// `Ledger::finalize_block`, and only once status queries see the block: a payment is then
    /// never `unknown` between `pending` and its terminal status.
    pub fn remove_finalized(&self, executed: &ExecutedBlock) {
        let mut pool = self.lock_pool();
        let is_large = executed.ids.len() > LARGE_BLOCK_PAYMENTS;
        let chunk_size = if is_large { LARGE_BLOCK_PAYMENTS } else { REMOVALS_PER_LOCK };
        for ids in executed.ids.chunks(chunk_size) {
            ids.iter().for_each(|id| pool.store.remove_payment(id));
            MutexGuard::bump(&mut pool);
        }
        let slot = executed.block.header.slot;
        pool.store.sweep_batches(slot);
        // The proposer's limit is unknown, and may be far below this node's.
        let demand = executed.ids.len() + pool.store.waiting_count;
        if 4 * demand < 3 * pool.block_limit.get_payment_count()
            || 4 * executed.ids.len() < 3 * pool.block_limit.get_delayed_payment_count(SLOT_MS)
        {
            pool.unfilled_slot = slot;
        }
    }

    /// Removes the payments that the finalized state has decided, after `Ledger::install_state`.
    pub fn rescan_state(&self) {
        self.with_pool_and_state(|pool, state| {
            let keys: Vec<_> = pool.store.batches.iter().map(|(key, _)| key).collect();
            for key in keys {
                pool.store.remove_matching(key, |_, id| state.is_terminal(id));
            }
            pool.store.sweep_batches(state.get_header().slot);
        });
    }

    /// Adapts the block limit to the time that a block of `payment_count` payments took from the
    /// start of its execution until it was durable.
    pub fn record_block_processing(&self, payment_count: usize, duration_ms: u64) {
        self.lock_pool().block_limit.record_processing(payment_count, duration_ms);
    }

    /// The largest number of payments for a block that this node builds `delay_ms` into its slot.
    pub fn get_block_limit(&self, delay_ms: u64) -> usize {
        self.lock_pool().block_limit.get_delayed_payment_count(delay_ms)
    }

    /// Sets the slot of the latest finalized checkpoint, from which admission derives the lag.
    pub fn set_finalized_checkpoint(&self, checkpoint_slot: Slot) {
        self.lock_pool().checkpoint_slot = checkpoint_slot;
    }

    /// Sets the peers that receive batches. Admission stops while they lack a quorum.
    pub fn set_reachable_peers(&self, now: UnixMs, peers: Bitfield) {
        let (membership, node) = (&self.0.setup.spec.membership, self.0.setup.node);
        let is_genesis_peer =
            |peer: &usize| *peer < membership.node_count() && *peer != node.to_usize();
        let peers: Bitfield = peers.iter().filter(is_genesis_peer).collect();
        let stake = membership.sum_node_stake(&peers) + membership.get_node_stake(node).0;
        let mut pool = self.lock_pool();
        pool.peers = peers;
        pool.quorum_loss_time =
            (!membership.is_quorum(stake)).then(|| pool.quorum_loss_time.unwrap_or(now));
    }
}
