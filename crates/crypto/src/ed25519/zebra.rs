//! Verification with `ed25519-zebra`, whose curve library has AVX2 code.

use ed25519_zebra::{VerificationKeyBytes, batch};

use super::SignedMessage;
use crate::bisection::find_valid_items;

fn create_item(signed: &SignedMessage) -> batch::Item {
    (VerificationKeyBytes::from(signed.key.0), signed.signature.0.into(), signed.message).into()
}

fn verify_all(items: &[batch::Item]) -> bool {
    if let [item] = items {
        return item.clone().verify_single().is_ok();
    }
    let mut verifier = batch::Verifier::new();
    items.iter().for_each(|item| verifier.queue(item.clone()));
    verifier.verify(commonware_rand::rng()).is_ok()
}

/// Whether each of `messages` has a valid ZIP-215 signature.
pub(super) fn verify_batch(messages: &[SignedMessage]) -> Vec<bool> {
    let items: Vec<_> = messages.iter().map(create_item).collect();
    find_valid_items(items.len(), usize::MAX, |range| verify_all(&items[range]))
}
