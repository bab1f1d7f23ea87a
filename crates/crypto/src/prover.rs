//! The prover interface, and the stand-in that adds a modelled CPU cost to real BLS aggregation.

use std::sync::Arc;

use slotfin_types::{JobShape, PartialCertificate, ProverProfile, Verified};

use crate::{ValidatorKeys, cpu_time::run_at_cost, merge::merge_partials};

/// Recursive signature aggregation. Each call occupies the calling thread until it returns.
///
/// `slowdown` multiplies the cost of a job. It is 1 except in fault tests; lower values count as 1.
pub trait Prover: Send + Sync {
    /// Returns a valid proof unchanged, or the valid ones among raw votes. `None` if the partial is
    /// malformed or nothing in it is valid.
    fn verify_partial(&self, partial: PartialCertificate) -> Option<Verified<PartialCertificate>>;

    /// Merges raw votes and proofs, which may overlap, into one proof. `None` if `inputs` is empty,
    /// has several vote messages, or sums to the identity. A child is omitted if its
    /// multiplicities, inflated by a faulty node, would overflow.
    fn prove_votes(
        &self,
        inputs: &[Verified<PartialCertificate>],
        slowdown: f64,
    ) -> Option<Verified<PartialCertificate>>;

    /// Runs the job that proves a block's own signature.
    fn prove_proposal(&self, slowdown: f64);
}

/// Sums BLS signatures, then burns thread CPU time up to the profile's cost (R10).
#[derive(Clone, Debug)]
pub struct StandInProver {
    keys: Arc<ValidatorKeys>,
    profile: ProverProfile,
}

impl StandInProver {
    /// A prover for the chain of `keys`, whose genesis names `profile`.
    pub fn new(keys: Arc<ValidatorKeys>, profile: ProverProfile) -> Self {
        Self { keys, profile }
    }

    fn estimate_job_ms(&self, shape: JobShape, slowdown: f64) -> f64 {
        self.profile.estimate_job_ms(shape) * slowdown.max(1.0)
    }
}

impl Prover for StandInProver {
    fn verify_partial(&self, partial: PartialCertificate) -> Option<Verified<PartialCertificate>> {
        run_at_cost(partial.estimate_verification_ms(self.profile), || {
            self.keys.verify_partial(partial)
        })
    }

    fn prove_votes(
        &self,
        inputs: &[Verified<PartialCertificate>],
        slowdown: f64,
    ) -> Option<Verified<PartialCertificate>> {
        let shape = JobShape::from_inputs(inputs.iter().map(|input| &**input));
        run_at_cost(self.estimate_job_ms(shape, slowdown), || merge_partials(inputs))
    }

    fn prove_proposal(&self, slowdown: f64) {
        let shape = JobShape { raw_votes: 1, ..JobShape::default() };
        run_at_cost(self.estimate_job_ms(shape, slowdown), || ());
    }
}
