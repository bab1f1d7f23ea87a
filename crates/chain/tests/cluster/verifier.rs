//! A verifier of certificates and changes without cryptography.

use slotfin_types::{
    Certificate, ChangeError, ChangeVerifier, Parallelism, SignedChange, ValidatorSet,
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
