//! Recognizes keys that no wallet has. The chain itself pays any 32 bytes.

use curve25519_dalek::edwards::CompressedEdwardsY;
use slotfin_types::AccountKey;

/// An account from which nobody, or anybody, could spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("account {0} is not a valid Ed25519 public key, so no wallet has it; look for a typo")]
pub struct InvalidAccount(pub AccountKey);

/// Succeeds if `key` is a point of prime order, as each generated key is. That excludes 15 of 16
/// mistyped keys; only the checksum of an address excludes the rest.
pub fn check_account(key: &AccountKey) -> Result<(), InvalidAccount> {
    match CompressedEdwardsY(key.0).decompress() {
        Some(point) if !point.is_small_order() && point.is_torsion_free() => Ok(()),
        _ => Err(InvalidAccount(*key)),
    }
}
