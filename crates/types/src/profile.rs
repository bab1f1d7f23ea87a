//! The cost model of the stand-in prover, fitted to the measurements in `calibration/`.

use serde::{Deserialize, Serialize};

/// Wire size of a proof in every profile.
pub const PROOF_BYTES: usize = 230 * 1024;
/// Wire size of a raw vote in every profile.
pub const RAW_VOTE_BYTES: usize = 2_264;

/// The quantities that determine the cost of a proving job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct JobShape {
    /// Raw votes among the inputs.
    pub raw_votes: usize,
    /// Proofs among the inputs.
    pub children: usize,
    /// Sum of the children's signer counts.
    pub signers_in_children: usize,
    /// 0 for a leaf, otherwise one more than the deepest child.
    pub depth: u8,
}

/// A set of cost coefficients. It is part of genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProverProfile {
    /// leanVM's measured shape, scaled to 2.5 s for 2,000 votes.
    #[default]
    Reference,
    /// leanVM, measured on 16 cores.
    LeanVm,
    /// leanMultisig, measured on 16 cores.
    LeanMultisig,
    /// No cost. For unit tests only.
    Test,
}

impl ProverProfile {
    /// CPU time of a proving job.
    pub fn estimate_job_ms(self, shape: JobShape) -> f64 {
        let [base, per_vote, per_child, per_child_signer, per_level] = match self {
            Self::Reference => [160.0, 1.17, 134.0, 0.027, 15.0],
            Self::LeanVm => [74.0, 0.535, 61.0, 0.012, 7.0],
            Self::LeanMultisig => [394.0, 2.14, 394.0, 0.057, 40.0],
            Self::Test => [0.0; 5],
        };
        base + per_vote * shape.raw_votes as f64
            + per_child * shape.children as f64
            + per_child_signer * shape.signers_in_children as f64
            + per_level * f64::from(shape.depth)
    }

    /// CPU time to verify a proof of `depth`.
    pub fn estimate_proof_verification_ms(self, depth: u8) -> f64 {
        match (self, depth) {
            (Self::Test, _) => 0.0,
            (_, 0) => 22.0,
            _ => 40.0,
        }
    }

    /// CPU time to verify `vote_count` raw votes.
    pub fn estimate_vote_verification_ms(self, vote_count: usize) -> f64 {
        if self == Self::Test { 0.0 } else { 0.035 * vote_count as f64 }
    }
}

impl std::fmt::Display for ProverProfile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for ProverProfile {
    type Err = serde::de::value::Error;
    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(&name.trim().to_lowercase()))
    }
}
