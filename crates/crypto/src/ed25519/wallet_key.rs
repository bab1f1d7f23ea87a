//! Wallet keys, which sign payments and transactions.

use ed25519_dalek::{
    VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use slotfin_types::{
    AccountKey, Hash, Payment, PaymentSignature, Reference, SignedTransaction, Transaction,
    hash_parts,
};

use super::{SignatureBackend, signing_key::SigningKey};

/// The opening balance of each devnet wallet.
pub const DEVNET_WALLET_BALANCE: u64 = 1_000_000_000_000;

/// [`DEVNET_WALLET_BALANCE`], or less if `wallet_count` such balances would overflow a `u64`.
pub fn compute_devnet_balance(wallet_count: u64) -> u64 {
    DEVNET_WALLET_BALANCE.min(u64::MAX / wallet_count.max(1))
}

/// A seed from a cryptographic generator that the operating system seeds.
pub(crate) fn generate_seed() -> [u8; 32] {
    commonware_rand::random()
}

pub(crate) fn derive_public_key(seed: &[u8; 32]) -> [u8; 32] {
    WalletKey::from_seed(*seed).account.0
}

/// A wallet's signing key.
#[derive(Clone)]
pub struct WalletKey {
    seed: [u8; 32],
    signing_key: SigningKey,
    account: AccountKey,
}

impl WalletKey {
    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::with_backend(SignatureBackend::select_for_cpu(), seed)
    }

    /// [`Self::from_seed`] with `backend`.
    pub fn with_backend(backend: SignatureBackend, seed: [u8; 32]) -> Self {
        let signing_key = SigningKey::from_seed(backend, &seed);
        Self { seed, account: signing_key.get_public_key(), signing_key }
    }

    /// A new random key.
    pub fn generate() -> Self {
        Self::from_seed(generate_seed())
    }

    /// The key of devnet wallet `wallet_index`. Anybody can derive it.
    pub fn derive_devnet(wallet_index: u64) -> Self {
        Self::from_seed(hash_parts(&[b"slotfin/devnet/wallet", &wallet_index.to_le_bytes()]).0)
    }

    /// The secret seed.
    pub fn get_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The public key.
    pub fn get_account(&self) -> AccountKey {
        self.account
    }

    /// A signed payment from this wallet.
    pub fn sign_payment(
        &self,
        chain_id: &Hash,
        recipient: AccountKey,
        amount: u64,
        expiry_slot: u32,
        reference: Reference,
    ) -> Payment {
        let signature = PaymentSignature::default();
        let mut payment =
            Payment { sender: self.account, recipient, amount, expiry_slot, reference, signature };
        payment.signature = self.signing_key.sign_message(&payment.encode_message(chain_id));
        payment
    }

    /// This key's signature of `transaction`, whose `signers` must already be complete.
    pub fn sign_transaction(&self, chain_id: &Hash, transaction: &Transaction) -> PaymentSignature {
        self.signing_key.sign_message(&transaction.encode_message(chain_id))
    }

    /// `transaction` with `keys` as its signers, signed by each of them.
    pub fn sign_with_keys(
        keys: &[&Self],
        chain_id: &Hash,
        mut transaction: Transaction,
    ) -> SignedTransaction {
        let mut keys = keys.to_vec();
        keys.sort_by_key(|key| key.account);
        transaction.signers = keys.iter().map(|key| key.account).collect();
        let signatures = keys.iter().map(|key| key.sign_transaction(chain_id, &transaction));
        SignedTransaction { signatures: signatures.collect(), transaction }
    }

    /// Another valid signature of this wallet's `payment`, different in each call. An id excludes the
    /// signature, so the finalized signature shows which of several signers of one id was included.
    pub fn create_unique_signature(&self, chain_id: &Hash, payment: &Payment) -> PaymentSignature {
        self.sign_with_unique_nonce(&payment.encode_message(chain_id))
    }

    /// [`Self::create_unique_signature`] for a transaction.
    pub fn create_unique_transaction_signature(
        &self,
        chain_id: &Hash,
        transaction: &Transaction,
    ) -> PaymentSignature {
        self.sign_with_unique_nonce(&transaction.encode_message(chain_id))
    }

    fn sign_with_unique_nonce(&self, message: &[u8]) -> PaymentSignature {
        let mut key = ExpandedSecretKey::from(&self.seed);
        // The nonce still depends on the secret prefix and on the message, as in RFC 8032.
        key.hash_prefix = hash_parts(&[&key.hash_prefix, &generate_seed()]).0;
        PaymentSignature(
            raw_sign::<sha2::Sha512>(&key, message, &VerifyingKey::from(&key)).to_bytes(),
        )
    }
}

impl std::fmt::Debug for WalletKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("WalletKey").field("account", &self.account).finish_non_exhaustive()
    }
}
