//! The stand-in prover, which adds a modelled CPU cost to real BLS aggregation.

use std::sync::Arc;

use slotfin_types::{JobShape, PartialCertificate, Prover, ProverProfile, Verified};

use crate::{EpochKeys, cpu_time::run_at_cost, merge::merge_partials};

/// Sums BLS signatures, then burns thread CPU time up to the profile's cost (R10).
#[derive(Clone, Debug)]
pub struct StandInProver {
    keys: Arc<EpochKeys>,
    profile: ProverProfile,
}

impl StandInProver {
    /// A prover for the chain of `keys`, whose genesis names `profile`.
    pub fn new(keys: Arc<EpochKeys>, profile: ProverProfile) -> Self {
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
