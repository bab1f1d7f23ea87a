//! The interface of a prover.

use crate::{PartialCertificate, Verified};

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
