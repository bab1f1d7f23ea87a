//! Offline verification of receipts. Genesis is the only trusted input.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quick_cache::sync::Cache;
use slotfin_crypto::{KeyError, ValidatorKeys};
use slotfin_types::{
    BlockHeader, Certificate, ChainSpec, Hash, Outcome, PaymentId, Receipt, ReceiptError,
    hash_parts,
};
use ssz::Encode as _;

/// More than the blocks of a day.
const MAX_CACHED_PROOFS: usize = 50_000;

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

/// Verifies the receipts of one chain. Reuse it: its construction checks every validator's key,
/// and it checks a finality proof only once for all receipts of a block.
#[derive(Debug)]
pub struct ReceiptVerifier {
    spec: ChainSpec,
    keys: ValidatorKeys,
    /// The hashes of proofs with valid signatures.
    valid_proofs: Cache<Hash, ()>,
    proof_check_count: AtomicU64,
}

impl ReceiptVerifier {
    /// A verifier for the chain of `spec`.
    pub fn new(spec: ChainSpec) -> Result<Self, KeyError> {
        let (keys, valid_proofs) = (ValidatorKeys::new(&spec)?, Cache::new(MAX_CACHED_PROOFS));
        Ok(Self { spec, keys, valid_proofs, proof_check_count: AtomicU64::new(0) })
    }

    /// How often the signatures of a proof were checked, which is the expensive step.
    pub fn get_proof_check_count(&self) -> u64 {
        self.proof_check_count.load(Relaxed)
    }

    fn check_signatures(&self, proof: &Certificate) -> Result<(), VerificationError> {
        self.valid_proofs.get_or_insert_with(&hash_parts(&[&proof.as_ssz_bytes()]), || {
            self.proof_check_count.fetch_add(1, Relaxed);
            let is_valid = self.keys.verify_certificate_signatures(proof);
            is_valid.then_some(()).ok_or(VerificationError::InvalidSignature)
        })
    }

    /// Succeeds only if `receipt.payment` moved money in the finalized chain, and returns the
    /// header of its block. The caller must compare recipient, amount and reference with its order.
    pub fn verify_paid<'a>(
        &self,
        receipt: &'a Receipt,
    ) -> Result<&'a BlockHeader, VerificationError> {
        let header = receipt.check_structure(&self.spec)?;
        self.check_signatures(&receipt.finality_proof)?;
        match receipt.outcome {
            Outcome::Paid => Ok(header),
            Outcome::InsufficientFunds => Err(VerificationError::Declined(receipt.id)),
        }
    }
}
