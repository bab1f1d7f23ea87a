//! Signatures that exist before their release (R5).

use std::fmt;

use crate::{Bitfield, PartialCertificate, Prover, Signatures, Verified, Vote};

/// A node's own votes, or their proof, for a vote that no watermark covers yet.
///
/// It has no encoding and no accessor for its signatures, so it can reach neither a packet nor a
/// tally. Dropping it discards the signatures.
///
/// ```compile_fail
/// fn encode_prepared(prepared: &slotfin_types::PreparedPartial) -> Vec<u8> {
///     ssz::Encode::as_ssz_bytes(prepared)
/// }
/// ```
#[derive(Clone)]
pub struct PreparedPartial(Verified<PartialCertificate>);

impl PreparedPartial {
    /// Hides the signatures of `votes`.
    pub fn new(votes: Verified<PartialCertificate>) -> Self {
        Self(votes)
    }

    /// The signed message.
    pub fn get_vote(&self) -> Vote {
        self.0.vote
    }

    /// The number of validators that signed.
    pub fn get_signer_count(&self) -> usize {
        self.0.signers.len()
    }

    /// See [`Verified::select_signers`].
    pub fn select_signers(&self, signers: &Bitfield) -> Option<Self> {
        self.0.select_signers(signers).map(Self)
    }

    /// Proves the votes as one leaf on the local `prover`. The proof is as hidden as they are.
    pub fn prove(&self, prover: &dyn Prover, slowdown: f64) -> Option<Self> {
        prover.prove_votes(std::slice::from_ref(&self.0), slowdown).map(Self)
    }

    /// Returns the contents if `released_votes` are the raw signatures from which they derive.
    /// Only the signer produces those, after the guard, the fsync and the audit line.
    pub fn release(
        self,
        released_votes: &Verified<PartialCertificate>,
    ) -> Option<Verified<PartialCertificate>> {
        let is_released = matches!(released_votes.signatures, Signatures::Raw(_))
            && released_votes.vote == self.0.vote
            && self.0.signers.is_subset(&released_votes.signers);
        is_released.then_some(self.0)
    }
}

impl fmt::Debug for PreparedPartial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("PreparedPartial")
            .field("vote", &self.0.vote)
            .finish_non_exhaustive()
    }
}
