//! The routing table: where each output of a state machine goes.

use slotfin_chain::{ChainError, ChainInput, ChainOutput};
use slotfin_mempool::{PoolInput, PoolOutput};
use slotfin_replica::{ReplicaInput, ReplicaOutput};
use slotfin_types::{Outgoing, PeerSet};

use crate::Work;

/// An action that a driver executes without inspecting it. Effects for one destination keep their
/// order.
#[derive(Debug)]
pub enum Effect {
    /// Passes a packet to the transport.
    Send(Outgoing),
    /// Passes an input to the replica.
    Replica(ReplicaInput),
    /// Passes an input to the chain.
    Chain(ChainInput),
    /// Passes an input to the payment pool.
    Pool(PoolInput),
    /// Appends blocking work to [`Work::get_queue`].
    Run(Work),
    /// Replaces the peers of the transport.
    SetPeers(PeerSet),
    /// Ends the process.
    Stop(anyhow::Error),
}

impl From<ReplicaOutput> for Effect {
    fn from(output: ReplicaOutput) -> Self {
        match output {
            ReplicaOutput::Send(outgoing) => Self::Send(outgoing),
            ReplicaOutput::Chain(command) => Self::Chain(ChainInput::Command(command)),
            ReplicaOutput::SetPoolPeers(peers) => Self::Pool(PoolInput::ReachablePeers(peers)),
            ReplicaOutput::SetPoolAgreement { slot, clock_offset_ms } => {
                Self::Pool(PoolInput::Agreement { slot, clock_offset_ms })
            }
            ReplicaOutput::SetPoolTopology { regions, uplinks } => {
                Self::Pool(PoolInput::Topology { regions, uplinks })
            }
            ReplicaOutput::PrepareVotes(vote) => Self::Run(Work::PrepareVotes(vote)),
            ReplicaOutput::SaveWatermarks(watermarks) => {
                Self::Run(Work::SaveWatermarks(watermarks))
            }
            ReplicaOutput::Sign(watermarks, request) => Self::Run(Work::Sign(watermarks, request)),
            ReplicaOutput::VerifyProposal(signed) => Self::Run(Work::VerifyProposal(signed)),
            ReplicaOutput::SaveReputation(reputation) => {
                Self::Run(Work::SaveReputation(reputation))
            }
            ReplicaOutput::ClearDataLoss => Self::Run(Work::ClearDataLoss),
            ReplicaOutput::Run(task) => Self::Run(Work::Task(task)),
            ReplicaOutput::Plan(task) => Self::Run(Work::Plan(task.into())),
        }
    }
}

impl From<ChainOutput> for Effect {
    fn from(output: ChainOutput) -> Self {
        match output {
            ChainOutput::Event(event) => Self::Replica(ReplicaInput::Chain(event)),
            ChainOutput::Pool(event) => Self::Pool(PoolInput::Block(event)),
            ChainOutput::Send(outgoing) => Self::Send(outgoing),
            ChainOutput::SetPeers(peers) => Self::SetPeers(peers),
            ChainOutput::Run(job) => Self::Run(Work::Job(job)),
            ChainOutput::Fatal(ref error @ ChainError::ConflictingFinality { ref proofs, .. }) => {
                Self::Run(Work::SaveConflict {
                    description: error.to_string(),
                    proofs: proofs.clone(),
                })
            }
            ChainOutput::Fatal(error) => Self::Stop(error.into()),
        }
    }
}

impl From<PoolOutput> for Effect {
    fn from(output: PoolOutput) -> Self {
        match output {
            PoolOutput::Send(outgoing) => Self::Send(outgoing),
            PoolOutput::Run(task) => Self::Run(Work::PoolTask(task)),
            PoolOutput::Write(write) => Self::Run(Work::SaveBatches(write)),
            PoolOutput::BatchesArrived => Self::Chain(ChainInput::BatchesArrived),
            PoolOutput::VerificationBacklog(has_backlog) => {
                Self::Chain(ChainInput::VerificationBacklog(has_backlog))
            }
        }
    }
}
