//! Verification with `ed25519-zebra`, whose curve library has AVX2 code.

use ed25519_zebra::{VerificationKeyBytes, batch};
use slotfin_types::{Hash, Payment};

use crate::bisection::find_valid_items;

fn create_item(chain_id: &Hash, payment: &Payment) -> batch::Item {
    let key = VerificationKeyBytes::from(payment.sender.0);
    (key, payment.signature.0.into(), &payment.encode_message(chain_id)).into()
}

fn verify_all(items: &[batch::Item]) -> bool {
    if let [item] = items {
        return item.clone().verify_single().is_ok();
    }
    let mut verifier = batch::Verifier::new();
    items.iter().for_each(|item| verifier.queue(item.clone()));
    verifier.verify(commonware_rand::rng()).is_ok()
}

/// Whether each of `payments` has a valid ZIP-215 signature.
pub(super) fn verify_batch(chain_id: &Hash, payments: &[Payment]) -> Vec<bool> {
    let items: Vec<_> = payments.iter().map(|payment| create_item(chain_id, payment)).collect();
    find_valid_items(items.len(), usize::MAX, |range| verify_all(&items[range]))
}
