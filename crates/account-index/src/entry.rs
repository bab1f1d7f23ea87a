//! The format of an entry. A payment or row has one for each account whose statement lists it.
//!
//! The key is `SHA-256(account)[..8] || height (u64 BE) || index (u32 BE)`, so a reader confirms the
//! account against the payment. The value is `outcome || CRC-32 of the payment (u32 LE)`.
//!
//! Each indexed block also has a marker, whose key is `"indexed/" || height (u64 BE)`.

use slotfin_types::{AccountKey, Height, Outcome, Payment, hash_parts, statement::Position};
use ssz::{Decode as _, Encode as _};

pub(crate) type EntryKey = [u8; 20];
pub(crate) type EntryValue = [u8; 5];

pub(crate) const MARKER_PREFIX: &[u8] = b"indexed/";
pub(crate) const MARKER_VALUE: &[u8] = b"all";

pub(crate) fn encode_marker_key(height: Height) -> Vec<u8> {
    [MARKER_PREFIX, &height.0.to_be_bytes()].concat()
}

/// `None` if `key` is not that of a marker.
pub(crate) fn decode_marker_key(key: &[u8]) -> Option<Height> {
    Some(Height(u64::from_be_bytes(key.strip_prefix(MARKER_PREFIX)?.try_into().ok()?)))
}

pub(crate) fn encode_key(account: &AccountKey, position: Position) -> EntryKey {
    let mut key = EntryKey::default();
    key[..8].copy_from_slice(&hash_parts(&[&account.0]).0[..8]);
    key[8..16].copy_from_slice(&position.height.0.to_be_bytes());
    key[16..].copy_from_slice(&position.index.to_be_bytes());
    key
}

/// `None` if `key` is not that of an entry.
pub(crate) fn decode_position(key: &[u8]) -> Option<Position> {
    let (height, index) = key.get(8..)?.split_first_chunk()?;
    Some(Position {
        height: Height(u64::from_be_bytes(*height)),
        index: u32::from_be_bytes(index.try_into().ok()?),
    })
}

pub(crate) fn encode_value(payment: &Payment, outcome: Outcome) -> EntryValue {
    let mut value = [outcome.to_byte(); 5];
    value[1..].copy_from_slice(&crc32fast::hash(&payment.as_ssz_bytes()).to_le_bytes());
    value
}

/// `None` unless `value` was written for `payment`.
pub(crate) fn decode_outcome(value: &[u8], payment: &Payment) -> Option<Outcome> {
    Outcome::from_ssz_bytes(value.get(..1)?)
        .ok()
        .filter(|outcome| encode_value(payment, *outcome) == value)
}
