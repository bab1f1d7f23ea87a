//! Signing and settling transactions, and the state that they read.

use serde::{Deserialize, Serialize};
use slotfin_crypto::{InvalidAccount, WalletKey, check_account};
use slotfin_types::{
    AccountKey, Hash, Height, LaneId, Operation, PaymentId, SignedTransaction, SignerSet,
    Transaction, TransactionError,
    api::{LaneResponse, PaymentResponse, SupplyResponse},
};

use crate::{Client, ClientError, LanePosition, SubmitError, submission::Submission};

/// A signed transaction with its id. Store it before the first submission, unless it has a lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct TransactionWithId {
    /// The transaction's id.
    pub id: PaymentId,
    /// The transaction and its signatures.
    #[serde(rename = "transaction")]
    pub signed: SignedTransaction,
}

impl TransactionWithId {
    /// Pairs `signed`, which was signed for `chain_id`, with its id.
    pub fn new(chain_id: &Hash, signed: SignedTransaction) -> Self {
        Self { id: signed.transaction.compute_id(chain_id), signed }
    }
}

/// An account, with the keys that act for it.
#[derive(Clone, Debug)]
pub struct TransactionSigner {
    sender: AccountKey,
    /// Distinct.
    keys: Vec<WalletKey>,
}

impl From<WalletKey> for TransactionSigner {
    fn from(key: WalletKey) -> Self {
        Self::new(key.get_account(), vec![key])
    }
}

impl TransactionSigner {
    /// `keys` must meet the threshold of the sender's signer set, and that of any set they install.
    pub fn new(sender: AccountKey, mut keys: Vec<WalletKey>) -> Self {
        keys.sort_by_key(WalletKey::get_account);
        keys.dedup_by_key(|key| key.get_account());
        Self { sender, keys }
    }

    /// The account for which the keys act.
    pub fn get_account(&self) -> AccountKey {
        self.sender
    }

    /// The keys, in the order of their accounts.
    pub fn get_keys(&self) -> &[WalletKey] {
        &self.keys
    }

    /// Signs offline. [`LanePosition::NONE`] gives a transaction without a lane.
    pub fn sign_operations(
        &self,
        chain_id: &Hash,
        expiry_slot: u32,
        position: LanePosition,
        operations: &[Operation],
    ) -> Result<TransactionWithId, TransactionError> {
        let signers = self.keys.iter().map(WalletKey::get_account).collect();
        let transaction = Transaction {
            expiry_slot,
            signers,
            ..position.create_transaction(self.sender, operations)
        };
        transaction.check_structure()?;
        let signatures = self.keys.iter().map(|key| key.sign_transaction(chain_id, &transaction));
        let signed = SignedTransaction { signatures: signatures.collect(), transaction };
        Ok(TransactionWithId::new(chain_id, signed))
    }
}

/// Refuses a recipient or a new signer that is no valid public key, which is most often a typo.
pub fn check_accounts(operations: &[Operation]) -> Result<(), InvalidAccount> {
    operations.iter().try_for_each(|operation| match operation {
        Operation::Transfer { recipient, .. } => check_account(recipient),
        Operation::SetSigners(set) => set.keys.iter().try_for_each(check_account),
        _ => Ok(()),
    })
}

impl Client {
    /// Signs a transaction without a lane, which expires in 15 slots, and does not submit it. The
    /// rules of [`Client::sign_payment`] apply. For a lane, use a [`LaneWriter`](crate::LaneWriter).
    pub async fn sign_transaction(
        &self,
        signer: &TransactionSigner,
        operations: &[Operation],
    ) -> Result<TransactionWithId, ClientError> {
        check_accounts(operations).map_err(ClientError::InvalidRecipient)?;
        let (chain_id, expiry_slot) = self.choose_expiry_slot().await?;
        self.signed_ids.sign_new_id(expiry_slot, |expiry_slot| {
            let signed =
                signer.sign_operations(&chain_id, expiry_slot, LanePosition::NONE, operations)?;
            Ok((signed.id, signed))
        })
    }

    /// [`Client::submit_payment`] for a transaction.
    pub async fn submit_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        let submission = Submission::Transaction(transaction);
        let response = self.submit_to_nodes(submission, None, &|| {}).await?;
        self.cross_check_submission(response, submission).await
    }

    /// [`Client::settle_payment`] for a transaction.
    pub async fn settle_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        self.settle_submission(Submission::Transaction(transaction)).await
    }

    /// [`Client::wait_for_submitted`] for a transaction.
    pub async fn wait_for_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        self.wait_for_submission(Submission::Transaction(transaction)).await
    }

    /// [`Client::check_payment_chain`] for a transaction.
    pub fn check_transaction_chain(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<(), SubmitError> {
        self.check_chain(Submission::Transaction(transaction))
    }

    /// The keys that act for `account`, by default its own.
    pub async fn get_signer_set(&self, account: AccountKey) -> Result<SignerSet, ClientError> {
        let signers = self.get_balance(account).await?.signers;
        Ok(signers.unwrap_or_else(|| SignerSet::from_account(account)))
    }

    /// The finalized record of a lane, from a node that has reached `min_height`.
    pub async fn get_lane(
        &self,
        sender: AccountKey,
        lane: LaneId,
        min_height: Height,
    ) -> Result<LaneResponse, ClientError> {
        self.get_json(&format!("/v1/accounts/{sender}/lanes/{lane}?min_height={min_height}")).await
    }

    /// The finalized supply, and the issuer's keys.
    pub async fn get_supply(&self) -> Result<SupplyResponse, ClientError> {
        self.get_json("/v1/supply").await
    }
}
