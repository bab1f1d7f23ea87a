//! The inputs and outputs of the chain core, which the node and the simulator both drive.

use std::sync::Arc;

use slotfin_ledger::Seed;
use slotfin_mempool::{BatchKeys, BlockEvent, PaymentVerifier, PoolConfig};
use slotfin_storage::{CertifiedCheckpoint, DataDirectory, StorageError};
use slotfin_types::{
    ChainCommand, ChainEvent, ChangeVerifier, Handover, Hash, Height, NodeIndex, Outgoing, Packet,
    PeerSet, ProtocolVersion, Prover, ValidatorSets,
};

use crate::{ChainConfig, Job, JobResult, session_query::SessionSender};

/// Everything that a chain starts from.
#[derive(Clone)]
pub struct ChainSetup {
    /// The known epochs, with the handovers in `directory`. Only the chain appends to them.
    pub sets: ValidatorSets,
    /// Snapshots and pruning.
    pub config: ChainConfig,
    /// This node. An observer has an index at or above the genesis node count.
    pub node: NodeIndex,
    /// The node's disk.
    pub directory: DataDirectory,
    /// Secret randomness that differs at each start.
    pub seed: Seed,
    /// The settings of the payment pool.
    pub pool_config: PoolConfig,
    /// Signs and verifies payment batches.
    pub batch_keys: Arc<dyn BatchKeys>,
    /// Checks payment signatures.
    pub verify_payments: PaymentVerifier,
    /// Checks the finality proofs and the changes that peers send.
    pub verifier: Arc<dyn ChangeVerifier>,
    /// Merges a stored certificate that exceeds the size limits, at start-up.
    pub prover: Arc<dyn Prover>,
}

/// An event for the chain.
#[derive(Debug)]
pub enum ChainInput {
    /// Time passed.
    Tick,
    /// A request of the replica.
    Command(ChainCommand),
    /// A `Topic::Blocks` or `Topic::Sync` packet from the authenticated peer.
    Packet(NodeIndex, Packet),
    /// The pool stored new batches, for which a proposal may be waiting.
    BatchesArrived,
    /// Whether batches arrive faster than the pool verifies them.
    VerificationBacklog(bool),
    /// An unverified handover proof that the transport received outside a session.
    Handover(Arc<Handover>),
    /// The block of a proof that a follower is still verifying, from that upstream.
    Prefetch(NodeIndex, slotfin_types::BlockHeader),
    /// A follower's request that the upstream has not answered, for any other cause than lacking the data.
    ExchangeFailed(NodeIndex, crate::SyncRequest),
    /// A proof from the upstream of a follower.
    Finality(NodeIndex, Box<crate::VerifiedFinality>),
    /// Asks each reachable member which members it reaches.
    QuerySessions(SessionSender),
    /// The process is about to exit, so the stop checks of its peers must no longer count it.
    BeginShutdown,
    /// Missing blocks, from [`crate::ChainView::read_missing_blocks`].
    ArchivedBlocks(crate::backfill::archive::ArchivedBlocks),
    /// A job ended.
    JobDone(JobResult),
}

/// An action of the chain.
#[derive(Debug)]
pub enum ChainOutput {
    /// Passes a notification to the replica.
    Event(ChainEvent),
    /// Passes a notification to the payment pool.
    Pool(BlockEvent),
    /// Sends a packet.
    Send(Outgoing),
    /// Runs a job in the worker queue of its class.
    Run(Job),
    /// Replaces the transport's peers.
    SetPeers(PeerSet),
    /// Stops the node. It is the last output.
    Fatal(ChainError),
}

/// A failure after which the node must not continue.
#[derive(Debug, thiserror::Error)]
pub enum ChainError {
    /// A write or an fsync failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The opening balances are unavailable.
    #[error("cannot load the genesis state: {0}")]
    GenesisState(String),
    /// A finality proof conflicts with another one, or with a later lock.
    #[error(
        "finalized block {root} does not descend from this node's finalized or locked block \
         {local_root} at height {local_height}: at least a third of stake lied or lost its disk"
    )]
    ConflictingFinality {
        /// The block under the new proof.
        root: Hash,
        /// The block that this node finalized or locked.
        local_root: Hash,
        /// The height of `local_root`.
        local_height: Height,
        /// The proofs of `local_root` and of `root`, or of descendants; `None` if unreadable.
        proofs: Box<[Option<CertifiedCheckpoint>; 2]>,
    },
    /// The chain has verifiably activated a version that this release lacks.
    #[error(
        "the chain has protocol_version {version}, but this release supports at most \
         {max_version}; install a later release"
    )]
    UnsupportedVersion {
        /// The active version.
        version: ProtocolVersion,
        /// The highest supported one.
        max_version: ProtocolVersion,
    },
    /// A quorum finalized a block that this node cannot execute.
    #[error("finalized block {root} is invalid on this node: {reason}")]
    InvalidFinalizedBlock {
        /// The block's root.
        root: Hash,
        /// The violated rule.
        reason: String,
    },
}
