//! Verification with `ed25519-zebra`, whose curve library has AVX2 code.

use std::ops::Range;

use ed25519_zebra::{VerificationKeyBytes, batch};

use super::SignedMessage;

fn create_item(signed: &SignedMessage) -> batch::Item {
    (VerificationKeyBytes::from(*signed.key), (*signed.signature).into(), signed.message).into()
}

fn verify_all(items: &[batch::Item]) -> bool {
    if let [item] = items {
        return item.clone().verify_single().is_ok();
    }
    let mut verifier = batch::Verifier::new();
    items.iter().for_each(|item| verifier.queue(item.clone()));
    verifier.verify(commonware_rand::rng()).is_ok()
}

/// Returns a check of whether a range of `messages` has only valid ZIP-215 signatures.
pub(super) fn create_range_check(messages: &[SignedMessage]) -> impl Fn(Range<usize>) -> bool {
    let items: Vec<_> = messages.iter().map(create_item).collect();
    move |range| verify_all(&items[range])
}
