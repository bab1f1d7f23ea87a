//! Receipts: the evidence that a payment is in the finalized chain, checkable offline against
//! genesis. This module checks the hashes and the quorum; the `crypto` crate checks signatures.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Block, BlockHeader, Certificate, CertificateError, ChainSpec, Handover, Hash, Outcome, Payment,
    PaymentId, SignedTransaction, Transaction, merkle, outcome::OutcomeFields,
};

/// A payment with its outcome, its inclusion proof and a finality proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The version of this format: 1 for a payment, 2 for an entry of a transaction.
    pub version: u32,
    /// The chain that finalized the payment.
    pub chain_id: Hash,
    /// The payment's id.
    pub id: PaymentId,
    /// The payment.
    pub payment: Payment,
    /// Present if `id` is that of a transaction, whose header `payment` then is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub transaction: Option<Transaction>,
    /// Only `paid` means that the money moved.
    #[serde(flatten)]
    #[schema(value_type = OutcomeFields)]
    pub outcome: Outcome,
    /// The payment's index in its block.
    pub payment_index: u32,
    /// The siblings from the payment's leaf to `headers[0].payments_root`, lowest first.
    pub merkle_branch: Vec<Hash>,
    /// The header of the payment's block, then its descendants up to the proven checkpoint.
    pub headers: Vec<BlockHeader>,
    /// Finalizes the block of the last header.
    pub finality_proof: Certificate,
    /// The handovers that lead to the epoch of `finality_proof`.
    /// Those that a verifier knows may be left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
}

/// Why a receipt proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// The receipt's version.
    #[error("version is {0}, expected 1 for a payment or 2 for an entry of a transaction")]
    UnsupportedVersion(u32),
    /// The receipt's chain id and that of genesis.
    #[error("chain_id is {0}, but genesis has chain id {1}")]
    WrongChain(Hash, Hash),
    /// The receipt's id and the computed one.
    #[error("id is {0}, but the payment has id {1}")]
    WrongId(PaymentId, PaymentId),
    /// `transaction` is missing, unexpected or another one.
    #[error(
        "transaction must be present exactly for the id of a transaction, and must have that id"
    )]
    WrongTransaction,
    /// There is no header.
    #[error("headers is empty, expected at least the header of the payment's block")]
    NoHeaders,
    /// The inclusion proof fails.
    #[error("merkle_branch does not place payment and outcome under headers[0].payments_root")]
    NotIncluded,
    /// The header at this index is not a child of the one before it.
    #[error("headers[{0}].parent_root is not the root of the preceding header")]
    UnlinkedHeader(usize),
    /// The proof exceeds a size limit.
    #[error("finality_proof is invalid: {0}")]
    Proof(#[from] CertificateError),
    /// The proof has no quorum for a finalizing vote.
    #[error("finality_proof has no finalizing vote by two thirds of stake")]
    NotFinalizing,
    /// The root that the proof finalizes and the root of the last header.
    #[error("finality_proof finalizes block {0}, but the last header has root {1}")]
    WrongBlock(Hash, Hash),
}

impl Receipt {
    /// The version of a payment's receipt.
    pub const VERSION: u32 = 1;

    /// The version of the receipt of `payment`. Earlier verifiers refuse that of an entry.
    pub fn select_version(payment: &Payment) -> u32 {
        Self::VERSION + u32::from(payment.is_transaction_entry())
    }

    /// The receipt of the payment at `payment_index` in `block`; `None` if there is no such index.
    pub fn from_block(
        chain_id: Hash,
        block: &Block,
        payment_index: u32,
        headers: Vec<BlockHeader>,
        finality_proof: Certificate,
    ) -> Option<Self> {
        let payment = *block.payments.get(payment_index as usize)?;
        Some(Self {
            version: Self::select_version(&payment),
            chain_id,
            id: payment.compute_id(&chain_id),
            payment,
            transaction: SignedTransaction::decode_first(
                &chain_id,
                &block.payments[payment_index as usize..],
            )
            .map(|signed| signed.transaction),
            outcome: *block.outcomes.get(payment_index as usize)?,
            payment_index,
            merkle_branch: merkle::build_branch(block.compute_leaves(), payment_index as usize),
            headers,
            finality_proof,
            handovers: Vec::new(),
        })
    }

    /// Checks everything except the signatures in `finality_proof`, and returns the header of the
    /// payment's block. A receipt shows that money moved only if this passes, those signatures
    /// verify, and `outcome` is [`Outcome::Paid`]. `spec` is that of the proof's epoch.
    pub fn check_structure(&self, spec: &ChainSpec) -> Result<&BlockHeader, ReceiptError> {
        if self.version != Self::select_version(&self.payment) {
            return Err(ReceiptError::UnsupportedVersion(self.version));
        }
        if self.chain_id != spec.chain_id {
            return Err(ReceiptError::WrongChain(self.chain_id, spec.chain_id));
        }
        let computed_id = self.payment.compute_id(&spec.chain_id);
        if self.id != computed_id {
            return Err(ReceiptError::WrongId(self.id, computed_id));
        }
        let transaction_id = (self.transaction.as_ref()).map(|transaction| {
            transaction.check_structure().ok().map(|()| transaction.compute_id(&spec.chain_id))
        });
        if transaction_id != self.payment.is_transaction_header().then_some(Some(self.id)) {
            return Err(ReceiptError::WrongTransaction);
        }
        let header = self.headers.first().ok_or(ReceiptError::NoHeaders)?;
        if !merkle::verify_branch(
            self.payment.compute_leaf(self.outcome),
            self.payment_index as usize,
            header.payment_count as usize,
            &self.merkle_branch,
            header.payments_root,
        ) {
            return Err(ReceiptError::NotIncluded);
        }
        let mut last_root = header.compute_root();
        for (index, descendant) in self.headers.iter().enumerate().skip(1) {
            if descendant.parent_root != last_root {
                return Err(ReceiptError::UnlinkedHeader(index));
            }
            last_root = descendant.compute_root();
        }
        Certificate::check_limits(&spec.membership, &self.finality_proof.pieces)?;
        match self
            .finality_proof
            .get_finalized(&spec.membership)
            .filter(|checkpoint| checkpoint.round.to_epoch() == spec.epoch)
        {
            Some(checkpoint) if checkpoint.root == last_root => Ok(header),
            Some(checkpoint) => Err(ReceiptError::WrongBlock(checkpoint.root, last_root)),
            None => Err(ReceiptError::NotFinalizing),
        }
    }
}
