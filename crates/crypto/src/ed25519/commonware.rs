//! Verification with `commonware-cryptography-curve25519`, which has AVX-512 IFMA and NEON code.
//!
//! That crate is marked alpha, so its version is pinned.

use std::ops::Range;

use commonware_codec::{Copying, DecodeExt as _, Read};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;

use super::SignedMessage;

/// Below this size, separate checks are faster than one batch check.
const MIN_BATCH_SIZE: usize = 5;

pub(super) fn decode_array<T: Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("keys and signatures decode from any bytes of their length")
}

struct Item<'a> {
    key: VerifyingKey,
    signature: Signature,
    message: &'a [u8],
}

/// The library prepends the namespace and its length itself.
pub(super) fn split_namespace(message: &[u8]) -> (&[u8], &[u8]) {
    message[1..].split_at(message[0].into())
}

impl Item<'_> {
    fn to_entry(&self) -> BatchEntry<'_, VerifyingKey> {
        let (namespace, message) = split_namespace(self.message);
        BatchEntry { namespace, message, public_key: &self.key, signature: &self.signature }
    }
}

fn verify_all(items: &[Item]) -> bool {
    if items.len() < MIN_BATCH_SIZE {
        let mut entries = items.iter().map(Item::to_entry);
        return entries
            .all(|entry| entry.public_key.verify(entry.namespace, entry.message, entry.signature));
    }
    let generator = &mut commonware_rand::rng();
    VerifyingKey::verify_batch(generator, items, |_, item| item.to_entry(), &Sequential)
}

/// Returns a check of whether a range of `messages` has only valid ZIP-215 signatures.
pub(super) fn create_range_check(messages: &[SignedMessage]) -> impl Fn(Range<usize>) -> bool {
    let items = Vec::from_iter(messages.iter().map(|signed| Item {
        key: decode_array(signed.key),
        signature: decode_array(signed.signature),
        message: signed.message,
    }));
    move |range| verify_all(&items[range])
}
