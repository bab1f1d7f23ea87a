//! The complete validity of changes and handovers, over the signature checks that a driver supplies.

use std::sync::Arc;

use crate::{
    Certificate, ChainSpec, ChangeError, Handover, HandoverError, Hash, NextQuorum, SignedChange,
    ValidatorSet,
};

/// Where proofs of possession are checked. Ten thousand take seconds of CPU time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parallelism {
    /// For a pending change, which must not delay the duties of the current epoch.
    CallingThread,
    /// For a block or a handover that the caller waits for.
    AllCores,
}

/// An approved change whose signatures and proofs of possession are valid.
#[derive(Debug)]
#[non_exhaustive]
pub struct ApprovedChange {
    /// The change.
    pub signed: Arc<SignedChange>,
    /// The change's id.
    pub id: Hash,
    /// The set of the next epoch.
    pub next_set: ValidatorSet,
    /// Whether it has enough acceptances for a block to hold it.
    pub is_accepted: bool,
    /// Which nodes would be a quorum of `next_set`.
    pub next_quorum: NextQuorum,
}

impl ApprovedChange {
    /// This change with the acceptances of `other` too, which has its id and the epoch of `spec`.
    pub fn merge_acceptances(self, other: &Self, spec: &ChainSpec) -> Self {
        let mut signed = Arc::unwrap_or_clone(self.signed);
        signed.acceptances.extend(&other.signed.acceptances);
        signed.acceptances.sort_by_key(|acceptance| acceptance.node);
        signed.acceptances.dedup_by_key(|acceptance| acceptance.node);
        let next_quorum = NextQuorum::for_change(&signed, &spec.set, &self.next_set);
        Self { signed: Arc::new(signed), next_quorum, ..self }
    }
}

/// Checks signatures of any known epoch: BLS and Ed25519 in a node, checksums in the simulator.
pub trait ChangeVerifier: Send + Sync {
    /// Whether every signature in `certificate` is valid. The caller checks the quorum.
    fn verify_certificate(&self, certificate: &Certificate) -> bool;

    /// Checks the approvals against `current`, the acceptances against `next`, and the proofs of
    /// possession that are new in `next`.
    fn verify_change_signatures(
        &self,
        signed: &SignedChange,
        current: &ValidatorSet,
        next: &ValidatorSet,
        parallelism: Parallelism,
    ) -> Result<(), ChangeError>;

    /// Checks that `signed` is a valid, approved change of the epoch of `spec`. The caller checks
    /// its expiry.
    fn verify_change(
        &self,
        spec: &ChainSpec,
        signed: Arc<SignedChange>,
        parallelism: Parallelism,
    ) -> Result<ApprovedChange, ChangeError> {
        let next_set = signed.change.compute_next_set(spec)?;
        signed.check_approving_stake(&spec.set)?;
        let is_accepted = match signed.check_accepting_stake(&next_set) {
            Err(ChangeError::TooFewAcceptances(..)) => false,
            result => result.map(|()| true)?,
        };
        self.verify_change_signatures(&signed, &spec.set, &next_set, parallelism)?;
        let (id, next_quorum) =
            (signed.change.compute_id(), NextQuorum::for_change(&signed, &spec.set, &next_set));
        Ok(ApprovedChange { id, signed, next_set, is_accepted, next_quorum })
    }

    /// Checks that `handover` ends the epoch of `spec`, and returns the spec of the next one.
    fn verify_handover(
        &self,
        spec: &ChainSpec,
        handover: Arc<Handover>,
    ) -> Result<ChainSpec, HandoverError> {
        Certificate::check_limits(&spec.membership, &handover.finality_proof.pieces)?;
        let next = spec.apply_handover(handover.clone())?;
        if !self.verify_certificate(&handover.finality_proof) {
            return Err(HandoverError::NotFinalized(spec.epoch));
        }
        let parallelism = Parallelism::AllCores;
        self.verify_change_signatures(&handover.change, &spec.set, &next.set, parallelism)?;
        Ok(next)
    }
}
