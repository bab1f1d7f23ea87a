//! A verifier of certificates and changes without cryptography.

use slotfin_types::{
    Certificate, ChangeError, ChangeVerifier, Parallelism, PartialCertificate, Prover,
    SignedChange, ValidatorSet, Verified,
};

/// Accepts the certificates that satisfy the predicate, and the signatures of any change.
pub struct PredicateVerifier<F>(pub F);

impl<F: Fn(&Certificate) -> bool + Send + Sync> ChangeVerifier for PredicateVerifier<F> {
    fn verify_certificate(&self, certificate: &Certificate) -> bool {
        self.0(certificate)
    }

    fn verify_change_signatures(
        &self,
        _: &SignedChange,
        _: &ValidatorSet,
        _: &ValidatorSet,
        _: Parallelism,
    ) -> Result<(), ChangeError> {
        Ok(())
    }
}

/// For chains whose stored certificates need no merge.
pub struct RefusingProver;

impl Prover for RefusingProver {
    fn verify_partial(&self, _: PartialCertificate) -> Option<Verified<PartialCertificate>> {
        None
    }

    fn prove_votes(
        &self,
        _: &[Verified<PartialCertificate>],
        _: f64,
    ) -> Option<Verified<PartialCertificate>> {
        None
    }

    fn prove_proposal(&self, _: f64) {}
}
