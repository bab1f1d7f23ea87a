//! Batch checks of identity keys' signatures on hashes.

use slotfin_types::{Hash, NodeIdentity};

use super::{SignatureBackend, SignedMessage};

/// Whether `root` parses as the length of a namespace, that namespace and a message, as one hash in
/// 8 does. [`SignatureBackend::Commonware`] takes only such messages, and checks them three times faster.
pub fn is_framed_root(root: &Hash) -> bool {
    usize::from(root.0[0]) < root.0.len()
}

/// Whether each identity signed its root, by the rules of ZIP-215. If a batch check fails, its
/// entries are checked singly, which bounds the cost of forged ones.
pub fn verify_identity_signatures(entries: &[(NodeIdentity, Hash, [u8; 64])]) -> Vec<bool> {
    SignatureBackend::select_for_cpu().verify_identity_signatures(entries)
}

impl SignatureBackend {
    /// [`verify_identity_signatures`] with this backend for the roots that it takes.
    pub fn verify_identity_signatures(
        self,
        entries: &[(NodeIdentity, Hash, [u8; 64])],
    ) -> Vec<bool> {
        let mut validity = vec![false; entries.len()];
        for backend in Self::ALL {
            let selected = (entries.iter().zip(&mut validity)).filter(|((_, root, _), _)| {
                backend == if is_framed_root(root) { self } else { Self::Zebra }
            });
            let (messages, results): (Vec<_>, Vec<_>) = selected
                .map(|((identity, root, signature), is_valid)| {
                    (SignedMessage { key: &identity.0, signature, message: &root.0 }, is_valid)
                })
                .unzip();
            let check_range = backend.create_range_check(&messages);
            let are_all_valid = messages.len() > 1 && check_range(0..messages.len());
            for (index, is_valid) in results.into_iter().enumerate() {
                *is_valid = are_all_valid || check_range(index..index + 1);
            }
        }
        validity
    }
}
