//! The Byzantine behaviors that fault tests inject.

use serde::{Deserialize, Serialize};

use crate::behavior::Behavior;

/// How a node of a test network deviates from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehavior {
    /// Signs two proposals for a slot and two votes for a round.
    Equivocate,
    /// Answers probes, but sends no partials, certificates or blocks, and relays nothing.
    Withhold,
    /// Proposes invalid blocks, and sends proofs that claim signers who did not sign.
    Invalid,
    /// Sends its old partials again under current slot headers.
    Replay,
    /// Reports a lock and a finalized round that do not exist.
    FalseStatus,
    /// Releases its block selectively, shows one node a false quorum, and withholds its votes.
    FalsePrevote,
    /// Broadcasts more payments than blocks hold, and sends each peer different unfunded ones.
    Flood,
    /// Signs different batches for each peer at the same positions.
    ConflictingBatches,
    /// Proposes valid blocks without payments that it should include.
    Censor,
    /// Fills its blocks with payments of its own, and prefers no block to another censor's.
    DustCensor,
    /// Omits the payments of a few entry nodes, and prefers no block to another censor's.
    PartialCensor,
    /// Drops, selectively delivers or forges the batches that it relays, and confirms any batch.
    FaultyRelay,
    /// Serves certificates and handovers whose first vote has an invented source.
    PoisonProofs,
    /// Sends each vote as a piece of its own, and serves certificates and handovers with such
    /// pieces and with empty repeats.
    InflateProofs,
    /// Releases no own vote, sends the proofs and lists that it builds to only a few nodes, relays
    /// nothing, pulls every partial, and offers partials without serving them.
    FaultyProver,
    /// Grants no lease, and sends no vote or pre-vote. It drops, delays or splits the digests that it
    /// builds, or floods all peers with statements and requests.
    FaultyCollector,
}

impl Misbehavior {
    /// Whether the node does all duties of a round, so that its stake counts toward a quorum.
    pub fn is_voting(self) -> bool {
        matches!(self, Self::DustCensor | Self::PartialCensor)
    }

    pub(crate) fn create_behavior(self) -> Box<dyn Behavior> {
        match self {
            Self::Equivocate => Box::new(crate::equivocate::Equivocate::default()),
            Self::Withhold => Box::new(crate::withhold::Withhold),
            Self::Invalid => Box::new(crate::invalid::Invalid),
            Self::Replay => Box::new(crate::replay::Replay::default()),
            Self::FalsePrevote => Box::new(crate::false_prevote::FalsePrevote::default()),
            Self::Flood => Box::new(crate::flood::Flood::default()),
            Self::ConflictingBatches => {
                Box::new(crate::conflicting_batches::ConflictingBatches::default())
            }
            Self::FaultyRelay => Box::new(crate::faulty_relay::FaultyRelay::default()),
            Self::FaultyProver => Box::new(crate::faulty_prover::FaultyProver::default()),
            Self::FaultyCollector => Box::new(crate::faulty_collector::FaultyCollector::default()),
            Self::Censor => Box::new(crate::censor::Censor::default()),
            Self::DustCensor => Box::new(crate::colluding_censors::DustCensor::default()),
            Self::PartialCensor => Box::new(crate::colluding_censors::PartialCensor::default()),
            Self::PoisonProofs => Box::new(crate::altered_proofs::PoisonProofs),
            Self::InflateProofs => Box::new(crate::altered_proofs::InflateProofs),
            Self::FalseStatus => Box::new(crate::false_status::FalseStatus),
        }
    }
}
