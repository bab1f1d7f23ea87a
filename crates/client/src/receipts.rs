//! Offline verification of receipts. Genesis is the only trusted input.

use slotfin_crypto::{KeyError, ValidatorKeys};
use slotfin_types::{BlockHeader, ChainSpec, Outcome, PaymentId, Receipt, ReceiptError};

/// Why a receipt does not show that money moved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    /// A hash, the chain id or the quorum is wrong.
    #[error(transparent)]
    Structure(#[from] ReceiptError),
    /// The finality proof is not signed by the validators that it lists.
    #[error("finality_proof has an invalid signature")]
    InvalidSignature,
    /// The receipt is authentic, and proves that the payment with this id had no effect.
    #[error("payment {0} was declined for insufficient funds, so no money moved")]
    Declined(PaymentId),
}

/// Verifies the receipts of one chain. Its construction checks every validator's key, so reuse it.
#[derive(Debug)]
pub struct ReceiptVerifier {
    spec: ChainSpec,
    keys: ValidatorKeys,
}

impl ReceiptVerifier {
    /// A verifier for the chain of `spec`.
    pub fn new(spec: ChainSpec) -> Result<Self, KeyError> {
        Ok(Self { keys: ValidatorKeys::new(&spec)?, spec })
    }

    /// Succeeds only if `receipt.payment` moved money in the finalized chain, and returns the
    /// header of its block. The caller must compare recipient, amount and reference with its order.
    pub fn verify_paid<'a>(
        &self,
        receipt: &'a Receipt,
    ) -> Result<&'a BlockHeader, VerificationError> {
        let header = receipt.check_structure(&self.spec)?;
        if !self.keys.verify_certificate_signatures(&receipt.finality_proof) {
            return Err(VerificationError::InvalidSignature);
        }
        match receipt.outcome {
            Outcome::Paid => Ok(header),
            Outcome::InsufficientFunds => Err(VerificationError::Declined(receipt.id)),
        }
    }
}
