//! The pool's metrics.

use slotfin_ledger::StateSize;

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolCounters {
    /// New payments accepted from clients.
    pub admitted_payments: u64,
    /// Submissions refused by the pool.
    pub refused_payments: u64,
    /// Payments whose requests were answered with [`crate::Undecided`].
    pub undecided_payments: u64,
    /// The refused submissions that exceeded a state limit.
    pub limited_payments: u64,
    /// Peers' batches that were not confirmed because they exceeded a state limit.
    pub limited_batches: u64,
    /// Signatures passed to the verifier.
    pub verified_signatures: u64,
    /// Payments of peers' batches that were invalid or already terminal.
    pub discarded_payments: u64,
    /// Batches sent for the first time.
    pub sealed_batches: u64,
    /// Batches sent a second time, over another relay.
    pub rebroadcast_batches: u64,
    /// Peers' batches by which this node acknowledges retried payments.
    pub adopted_batches: u64,
    /// Batches that this node broadcast as a relay.
    pub relayed_batches: u64,
    /// Peers' batches stored.
    pub received_batches: u64,
    /// Batches requested after a report or for a manifest.
    pub requested_batches: u64,
    /// Packets that were stale, malformed, repeated, unsolicited or over a quota.
    pub dropped_packets: u64,
}

/// The pool's size and counters. A payment counts once for each batch that holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PoolStats {
    /// Payments without a terminal status.
    pub pending_payments: usize,
    /// The pending payments that no unfinalized block holds.
    pub waiting_payments: usize,
    /// This node's admitted payments whose confirmations are outstanding.
    pub unreplicated_payments: usize,
    /// The limit on `unreplicated_payments`.
    pub send_window: usize,
    /// The origins that are restricted to their reserved share of each block.
    pub penalized_origins: usize,
    /// The adaptive limit on the payments of this node's blocks.
    pub block_limit: usize,
    /// The size of the finalized state.
    pub state_size: StateSize,
    /// `max_accounts` and `max_unexpired_ids`.
    pub state_limits: StateSize,
    /// Stored batches.
    pub batch_count: usize,
    /// The memory of the stored batches.
    pub stored_bytes: usize,
    /// Totals since the start of the process.
    pub counters: PoolCounters,
}
