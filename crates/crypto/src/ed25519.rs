//! Wallet keys and payment signatures. Validity is ZIP-215, alone and in a batch.
//!
//! This is the only module that uses `commonware-cryptography-curve25519`. That crate is marked
//! alpha, so its version is pinned and `tests/payments.rs` compares it with `ed25519-zebra`.

use commonware_codec::{Copying, DecodeExt as _, Read};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{Signature, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use slotfin_types::{
    AccountKey, Hash, PAYMENT_NAMESPACE, Payment, PaymentSignature, Reference, hash_parts,
};

use crate::bisection::find_valid_items;

/// The opening balance of each devnet wallet.
pub const DEVNET_WALLET_BALANCE: u64 = 1_000_000_000_000;
/// Larger batches are hardly faster, and make an invalid signature more expensive to find.
const MAX_BATCH_SIZE: usize = 1_024;
/// Below this size, separate checks are faster than one batch check.
const MIN_BATCH_SIZE: usize = 5;
/// The library prepends the namespace and its length itself.
const NAMESPACE_PREFIX_BYTES: usize = 1 + PAYMENT_NAMESPACE.len();

/// [`DEVNET_WALLET_BALANCE`], or less if `wallet_count` such balances would overflow a `u64`.
pub fn compute_devnet_balance(wallet_count: u64) -> u64 {
    DEVNET_WALLET_BALANCE.min(u64::MAX / wallet_count.max(1))
}

const fn decode_coordinate(text: &str) -> [u8; 32] {
    match hex::const_decode_to_array(text.as_bytes()) {
        Ok(bytes) => bytes,
        Err(_) => panic!("expected 64 hex digits"),
    }
}

/// All encodings of the y coordinates of the 8-torsion points: 0, 1, p - 1, p, p + 1, and the two
/// of order 8. Anybody can sign for such a key.
const SMALL_ORDER_COORDINATES: [[u8; 32]; 7] = [
    decode_coordinate("0000000000000000000000000000000000000000000000000000000000000000"),
    decode_coordinate("0100000000000000000000000000000000000000000000000000000000000000"),
    decode_coordinate("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    decode_coordinate("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    decode_coordinate("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    decode_coordinate("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
    decode_coordinate("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
];

fn has_small_order(key: &AccountKey) -> bool {
    let mut coordinate = key.0;
    coordinate[31] &= 0x7f;
    SMALL_ORDER_COORDINATES.contains(&coordinate)
}

fn decode_array<T: Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("keys and signatures decode from any bytes of their length")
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
        let signing_key: SigningKey = decode_array(&seed);
        let mut account = AccountKey::default();
        account.0.copy_from_slice(&signing_key.verifying_key());
        Self { seed, signing_key, account }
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
        let message = &payment.encode_message(chain_id)[NAMESPACE_PREFIX_BYTES..];
        payment.signature.0.copy_from_slice(&self.signing_key.sign(PAYMENT_NAMESPACE, message));
        payment
    }
}

impl std::fmt::Debug for WalletKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("WalletKey").field("account", &self.account).finish_non_exhaustive()
    }
}

struct SignedMessage {
    key: VerifyingKey,
    signature: Signature,
    message: [u8; 143],
}

impl SignedMessage {
    fn new(chain_id: &Hash, payment: &Payment) -> Self {
        Self {
            key: decode_array(&payment.sender.0),
            signature: decode_array(&payment.signature.0),
            message: payment.encode_message(chain_id),
        }
    }

    fn to_entry(&self) -> BatchEntry<'_, VerifyingKey> {
        BatchEntry {
            namespace: PAYMENT_NAMESPACE,
            message: &self.message[NAMESPACE_PREFIX_BYTES..],
            public_key: &self.key,
            signature: &self.signature,
        }
    }
}

fn verify_all(items: &[SignedMessage]) -> bool {
    if items.len() < MIN_BATCH_SIZE {
        let mut entries = items.iter().map(SignedMessage::to_entry);
        return entries
            .all(|entry| entry.public_key.verify(entry.namespace, entry.message, entry.signature));
    }
    let generator = &mut commonware_rand::rng();
    VerifyingKey::verify_batch(generator, items, |_, item| item.to_entry(), &Sequential)
}

/// Whether the sender's key has no small order and signed `payment`.
pub fn verify_payment(chain_id: &Hash, payment: &Payment) -> bool {
    verify_payments(chain_id, std::slice::from_ref(payment)) == [true]
}

/// The result of [`verify_payment`] for each of `payments`, from batch checks on the calling thread.
pub fn verify_payments(chain_id: &Hash, payments: &[Payment]) -> Vec<bool> {
    let validity = payments.chunks(MAX_BATCH_SIZE).flat_map(|batch| {
        let items: Vec<_> = batch.iter().map(|item| SignedMessage::new(chain_id, item)).collect();
        find_valid_items(items.len(), usize::MAX, |range| verify_all(&items[range]))
    });
    (validity.zip(payments))
        .map(|(is_valid, payment)| is_valid && !has_small_order(&payment.sender))
        .collect()
}
