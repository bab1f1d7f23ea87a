//! Verification with `commonware-cryptography-curve25519`, which has AVX-512 IFMA and NEON code.
//!
//! That crate is marked alpha, so its version is pinned.

use commonware_codec::{Copying, DecodeExt as _, Read};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use slotfin_types::{Hash, PAYMENT_NAMESPACE, Payment};

use crate::bisection::find_valid_items;

/// Below this size, separate checks are faster than one batch check.
const MIN_BATCH_SIZE: usize = 5;
/// The library prepends the namespace and its length itself.
pub(super) const NAMESPACE_PREFIX_BYTES: usize = 1 + PAYMENT_NAMESPACE.len();

pub(super) fn decode_array<T: Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("keys and signatures decode from any bytes of their length")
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

/// Whether each of `payments` has a valid ZIP-215 signature.
pub(super) fn verify_batch(chain_id: &Hash, payments: &[Payment]) -> Vec<bool> {
    let items: Vec<_> = payments.iter().map(|item| SignedMessage::new(chain_id, item)).collect();
    find_valid_items(items.len(), usize::MAX, |range| verify_all(&items[range]))
}
