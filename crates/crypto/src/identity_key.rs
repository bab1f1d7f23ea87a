//! Ed25519 signatures of a node's identity key on hashes.
//!
//! The same key signs TLS handshakes and relayed packets. Each signed hash has a tag of its own.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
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
