//! Ed25519 signatures of a node's identity key on hashes.
//!
//! The same key signs TLS handshakes and relayed packets. Each signed hash has a tag of its own.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use ed25519_zebra::{VerificationKeyBytes, batch};
use slotfin_types::{Hash, NodeIdentity};

/// The secret half of a [`NodeIdentity`].
pub struct IdentityKey(Ed25519KeyPair);

impl IdentityKey {
    /// The key with this RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    /// Signs `signing_root`.
    pub fn sign_root(&self, signing_root: &Hash) -> [u8; 64] {
        self.0.sign(&signing_root.0).as_ref().try_into().expect("a signature has 64 bytes")
    }
}

/// Whether `identity` signed `signing_root`.
pub fn verify_identity_signature(
    identity: &NodeIdentity,
    signing_root: &Hash,
    signature: &[u8; 64],
) -> bool {
    UnparsedPublicKey::new(&ED25519, identity.0).verify(&signing_root.0, signature).is_ok()
}

/// Whether each identity signed its root, by the rules of ZIP-215. One batch check covers all valid
/// entries, at half the cost of single checks.
pub fn verify_identity_signatures(entries: &[(NodeIdentity, Hash, [u8; 64])]) -> Vec<bool> {
    let items = entries.iter().map(|(identity, root, signature)| {
        batch::Item::from((VerificationKeyBytes::from(identity.0), (*signature).into(), &root.0))
    });
    let mut verifier = batch::Verifier::new();
    items.clone().for_each(|item| verifier.queue(item));
    let are_all_valid = entries.len() > 1 && verifier.verify(commonware_rand::rng()).is_ok();
    items.map(|item| are_all_valid || item.verify_single().is_ok()).collect()
}
