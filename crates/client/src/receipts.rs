//! Offline verification of receipts. Genesis and an optional checkpoint are the only trusted inputs.

use std::sync::{
    Arc,
    atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use quick_cache::sync::Cache;
use slotfin_crypto::{EpochKeys, KeyError, ValidatorKeys};
use slotfin_types::{
    BlockHeader, Certificate, ChainSpec, ChangeVerifier, Epoch, Handover, HandoverError, Hash,
    Outcome, PaymentId, Receipt, ReceiptError, Slot, Transaction, hash_parts,
};
use ssz::Encode as _;

/// More than the blocks of a day.
const MAX_CACHED_PROOFS: usize = 50_000;
/// For how long after an epoch's end its keys stay trusted, in the time of the chain.
const RETIREMENT_DELAY_MS: u64 = 24 * 3_600_000;

/// Why a receipt does not show that money moved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    /// A hash, the chain id or the quorum is wrong.
    #[error(transparent)]
    Structure(#[from] ReceiptError),
    /// The finality proof is not signed by the validators that it lists.
    #[error("finality_proof has an invalid signature")]
    InvalidSignature,
    /// The handover that ends this epoch is invalid.
    #[error("the handover that ends epoch {0} is invalid: {1}")]
    InvalidHandover(Epoch, HandoverError),
    /// The receipt lacks the handover that ends this epoch.
    #[error("handovers lacks the one that ends epoch {0}")]
    MissingHandover(Epoch),
    /// The receipt's epoch and that of the trusted checkpoint.
    #[error("finality_proof is of epoch {0}, before the trusted checkpoint's epoch {1}")]
    BeforeCheckpoint(Epoch, Epoch),
    /// The receipt's epoch, and the slot of its block, which is after that epoch's terminal block.
    #[error("finality_proof is of epoch {0}, which had ended before its block's slot {1}")]
    AfterHandover(Epoch, Slot),
    /// The verifier has followed another handover from this epoch than the trusted checkpoint has.
    #[error("the checkpoint contradicts the verified handover that ends epoch {0}")]
    ContradictoryCheckpoint(Epoch),
    /// The receipt is authentic, and proves that the payment with this id had no effect.
    #[error("payment {0} was declined, so no money moved")]
    Declined(PaymentId),
    /// The receipt is authentic, but the entry of a transaction with this id moves no money.
    #[error("entry {0} of a transaction moves no money")]
    NoPayment(PaymentId),
    /// The receipt with this id is not that of a whole transaction.
    #[error("the receipt of {0} holds no whole transaction")]
    NoTransaction(PaymentId),
}

/// Verifies the receipts of one chain. Reuse it: its construction checks every validator's key,
/// and it checks a finality proof only once for all receipts of a block.
///
/// It keeps the handovers that it has checked. Once it has verified a block of a day after one, that
/// handover joins its trusted checkpoint, so the keys that it retired can forge nothing.
#[derive(Debug)]
pub struct ReceiptVerifier {
    keys: EpochKeys,
    /// The keys of earlier epochs are not trusted.
    trusted_epoch: AtomicU32,
    is_checkpoint_fixed: bool,
    /// The hashes of proofs with valid signatures.
    valid_proofs: Cache<Hash, ()>,
    proof_check_count: AtomicU64,
}

impl ReceiptVerifier {
    /// A verifier for the chain of `spec`.
    pub fn new(spec: ChainSpec) -> Result<Self, KeyError> {
        let (keys, valid_proofs) = (ValidatorKeys::new(&spec)?, Cache::new(MAX_CACHED_PROOFS));
        let keys = EpochKeys::new(Arc::new(spec.ignore_unknown_parameters()).into(), keys);
        Ok(Self {
            keys,
            trusted_epoch: AtomicU32::new(0),
            is_checkpoint_fixed: false,
            valid_proofs,
            proof_check_count: AtomicU64::new(0),
        })
    }

    /// Trusts only the epoch that `handovers` lead to from genesis, and later ones. Keys that were
    /// retired before it can then forge nothing.
    pub fn with_checkpoint(self, handovers: &[Handover]) -> Result<Self, VerificationError> {
        self.trusted_epoch.fetch_max(handovers.len() as u32, Relaxed);
        for (epoch, handover) in (0..).map(Epoch).zip(handovers) {
            if *self.follow_handovers(handovers, epoch + 1)?.get_anchor_header() != handover.header
            {
                return Err(VerificationError::ContradictoryCheckpoint(epoch));
            }
        }
        Ok(self)
    }

    /// Never advances the trusted checkpoint, so that an archive of receipts verifies in any order.
    /// Keys that were retired after the checkpoint can then forge a receipt.
    pub fn allow_retired_keys(self) -> Self {
        Self { is_checkpoint_fixed: true, ..self }
    }

    /// The epoch of the trusted checkpoint. Receipts of earlier ones are refused.
    pub fn get_trusted_epoch(&self) -> Epoch {
        Epoch(self.trusted_epoch.load(Relaxed))
    }

    /// The trusted checkpoint. Store it, and pass it to [`Self::with_checkpoint`] at the next start.
    pub fn export_checkpoint(&self) -> Vec<Handover> {
        let specs = (1..=self.get_trusted_epoch().0)
            .map_while(|epoch| self.keys.get_sets().get_for_epoch(Epoch(epoch)));
        specs.filter_map(|spec| spec.handover.as_deref().cloned()).collect()
    }

    /// Trusts no epoch that had ended a day before `slot`, which is that of a verified block.
    fn advance_checkpoint(&self, slot: Slot) {
        let epochs = (self.get_trusted_epoch().0 + 1..).map(Epoch);
        for spec in epochs.map_while(|epoch| self.keys.get_sets().get_for_epoch(epoch)) {
            let age_slots = slot.0.saturating_sub(spec.get_anchor_header().slot.0);
            if age_slots >= RETIREMENT_DELAY_MS.div_ceil(spec.clock.timing.slot_ms()) {
                self.trusted_epoch.fetch_max(spec.epoch.0, Relaxed);
            }
        }
    }

    /// The latest epoch whose handover has been verified. A receipt needs only later handovers.
    pub fn get_known_epoch(&self) -> Epoch {
        self.keys.get_sets().get_latest().epoch
    }

    /// Verifies the unknown ones of `handovers` up to `epoch`, and returns its spec.
    fn follow_handovers(
        &self,
        handovers: &[Handover],
        epoch: Epoch,
    ) -> Result<Arc<ChainSpec>, VerificationError> {
        let sets = self.keys.get_sets();
        loop {
            let latest = sets.get_latest();
            if let Some(spec) = sets.get_for_epoch(epoch) {
                return Ok(spec);
            }
            let handover = handovers
                .iter()
                .find(|handover| handover.change.change.epoch == latest.epoch)
                .ok_or(VerificationError::MissingHandover(latest.epoch))?;
            let next = self
                .keys
                .verify_handover(&latest, Arc::new(handover.clone()))
                .map_err(|error| VerificationError::InvalidHandover(latest.epoch, error))?;
            sets.append_spec(Arc::new(next));
        }
    }

    /// How often the signatures of a proof were checked, which is the expensive step.
    pub fn get_proof_check_count(&self) -> u64 {
        self.proof_check_count.load(Relaxed)
    }

    fn check_signatures(&self, proof: &Certificate) -> Result<(), VerificationError> {
        self.valid_proofs.get_or_insert_with(&hash_parts(&[&proof.as_ssz_bytes()]), || {
            self.proof_check_count.fetch_add(1, Relaxed);
            let is_valid = self.keys.verify_certificate(proof);
            is_valid.then_some(()).ok_or(VerificationError::InvalidSignature)
        })
    }

    /// Succeeds only if `receipt.payment` moved money in the finalized chain, and returns the
    /// header of its block. The caller must compare recipient, amount and reference with its order.
    pub fn verify_paid<'a>(
        &self,
        receipt: &'a Receipt,
    ) -> Result<&'a BlockHeader, VerificationError> {
        let header = self.verify_applied(receipt)?;
        // The fields of any other entry are no recipient and no reference.
        receipt.payment.is_row().then_some(header).ok_or(VerificationError::NoPayment(receipt.id))
    }

    /// Succeeds only if `receipt` is that of a transaction's id, and all of its operations applied in
    /// the finalized chain.
    pub fn verify_transaction(&self, receipt: &Receipt) -> Result<Transaction, VerificationError> {
        self.verify_applied(receipt)?;
        receipt.transaction.clone().ok_or(VerificationError::NoTransaction(receipt.id))
    }

    pub(crate) fn verify_applied<'a>(
        &self,
        receipt: &'a Receipt,
    ) -> Result<&'a BlockHeader, VerificationError> {
        let trusted_epoch = self.get_trusted_epoch();
        let epoch = receipt.finality_proof.get_epoch().unwrap_or(trusted_epoch);
        if epoch < trusted_epoch {
            return Err(VerificationError::BeforeCheckpoint(epoch, trusted_epoch));
        }
        let header =
            receipt.check_structure(&*self.follow_handovers(&receipt.handovers, epoch)?)?;
        self.check_signatures(&receipt.finality_proof)?;
        if let Some(next) = self.keys.get_sets().get_for_epoch(epoch + 1)
            && header.slot > next.get_anchor_header().slot
        {
            return Err(VerificationError::AfterHandover(epoch, header.slot));
        }
        if !self.is_checkpoint_fixed {
            self.advance_checkpoint(header.slot);
        }
        match receipt.outcome {
            Outcome::Paid => Ok(header),
            _ => Err(VerificationError::Declined(receipt.id)),
        }
    }
}
