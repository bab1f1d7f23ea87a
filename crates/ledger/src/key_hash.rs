//! The hashing of keys for local tables. A secret seed keys it, so chosen keys cannot force
//! collisions.

use crate::Seed;

/// A hasher with a secret key.
pub type KeyedHasher = ahash::RandomState;
/// A hash map with a secret key.
pub type KeyedMap<K, V> = std::collections::HashMap<K, V, KeyedHasher>;

/// Derives the key of the hasher from `seed`.
pub fn create_hasher(seed: &Seed) -> KeyedHasher {
    let digest = slotfin_types::hash_parts(&[b"slotfin/ledger/hasher", seed]);
    let get_word = |index: usize| u64::from_le_bytes(digest.0.as_chunks().0[index]);
    KeyedHasher::with_seeds(get_word(0), get_word(1), get_word(2), get_word(3))
}

/// The keyed hash of an account key, a record key or a payment id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct KeyHash(pub(crate) u32);

impl KeyHash {
    /// Hashes `key`.
    #[inline]
    pub fn new<const N: usize>(hasher: &KeyedHasher, key: &[u8; N]) -> Self {
        Self(hasher.hash_one(key) as u32)
    }

    /// The low bits of a hash that is keyed already.
    pub fn from_keyed_hash(hash: u64) -> Self {
        Self(hash as u32)
    }
}
