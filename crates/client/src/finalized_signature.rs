//! Tells which of several signers of one id the chain has included. A caller may pay again on that
//! answer, so another signature counts only if it is valid, which needs the secret key.

use std::sync::Arc;

use slotfin_crypto::{verify_payment, verify_transaction};
use slotfin_types::{Epoch, Hash, Payment, PaymentId, SignedTransaction};

use crate::{Client, ClientError, ReceiptVerifier, SignedPayment, TransactionWithId};

const FORGED_SIGNATURE: &str = "the receipt has no valid signature of this id";

impl Client {
    /// A clone that compares signatures only with verified receipts. It downloads genesis, which an
    /// earlier release does not serve, and checks each validator's key on the calling thread.
    pub async fn require_proven_signatures(&self) -> Result<Self, ClientError> {
        let verifier = ReceiptVerifier::new(self.fetch_spec().await?)
            .map_err(|error| ClientError::InvalidConfiguration(error.to_string()))?;
        let mut client = self.clone();
        client.signature_verifier = Some(Arc::new(verifier));
        Ok(client)
    }

    /// Whether the chain holds the id of `signed` with its signature. `false` only if a node shows
    /// another valid signature of that id; see
    /// [`WalletKey::create_unique_signature`](crate::WalletKey::create_unique_signature).
    pub async fn is_payment_signature_finalized(
        &self,
        signed: &SignedPayment,
    ) -> Result<bool, ClientError> {
        self.compare_signature(signed.id, |chain_id, payment| {
            let is_valid =
                payment.compute_id(chain_id) == signed.id && verify_payment(chain_id, payment);
            is_valid.then_some(*payment == signed.payment)
        })
        .await
    }

    /// [`Client::is_payment_signature_finalized`] for the last signature of `transaction`.
    pub async fn is_signature_finalized(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<bool, ClientError> {
        let TransactionWithId { id, signed } = transaction;
        let last_index = signed.transaction.count_entries() - 1;
        self.compare_signature(id.derive_entry_id(last_index as u8), |chain_id, entry| {
            let mut entries = signed.encode_entries(chain_id);
            entries[last_index] = *entry;
            let finalized = SignedTransaction::decode_entries(chain_id, &entries).ok()?;
            let is_valid = finalized.transaction.compute_id(chain_id) == *id
                && verify_transaction(chain_id, &finalized).is_ok();
            is_valid.then_some(finalized == *signed)
        })
        .await
    }

    /// Asks the next node if `compare_entry` finds the entry of a receipt invalid. An id is a hash
    /// over the chain id, so no other `chain_id` of a receipt passes.
    async fn compare_signature(
        &self,
        id: PaymentId,
        compare_entry: impl Fn(&Hash, &Payment) -> Option<bool>,
    ) -> Result<bool, ClientError> {
        let compare_entry = &compare_entry;
        self.try_nodes(|node| async move {
            let receipt = self.request_receipt(node, id, Epoch(0)).await?;
            if let Some(verifier) = &self.signature_verifier {
                verifier
                    .verify_applied(&receipt)
                    .map_err(|error| node.endpoint.create_error(error))?;
            }
            compare_entry(&receipt.chain_id, &receipt.payment)
                .ok_or_else(|| node.endpoint.create_error(FORGED_SIGNATURE.to_owned()))
        })
        .await
    }
}
