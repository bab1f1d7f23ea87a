//! SHA-256 digests.

use sha2::{Digest, Sha256};

define_bytes! {
    /// A SHA-256 digest: a block root, a state root or a chain id.
    Hash(32)
}

/// SHA-256 of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    Hash(hasher.finalize().into())
}
