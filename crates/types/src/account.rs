//! Accounts and their two text forms: 64 hex digits, and a checksummed address.

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use utoipa::openapi::{ObjectBuilder, Type};

use crate::text::{MAX_QUOTED_CHARS, parse_hex};

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("slotfin");

define_bytes! {
    /// A wallet's Ed25519 public key. It is written as hex, and read as hex or as an address.
    AccountKey(32), parse_account => AccountError, build_account_schema()
}

/// A string that names no account.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccountError {
    /// The string has the prefix of an address.
    #[error("address {0:?} is mistyped: its checksum, length or letter case is invalid")]
    MistypedAddress(String),
    /// The string has neither form.
    #[error("expected an address (slotfin1...) or 64 hex digits, found {0:?}")]
    UnknownForm(String),
}

impl AccountKey {
    /// The key in bech32m (BIP 350), whose checksum detects any four mistyped characters.
    pub fn to_address(&self) -> String {
        bech32::encode::<Bech32m>(ADDRESS_PREFIX, &self.0).expect("32 bytes fit an address")
    }
}

fn decode_address(text: &str) -> Option<[u8; 32]> {
    let bytes: Vec<u8> = CheckedHrpstring::new::<Bech32m>(text).ok()?.byte_iter().collect();
    // The comparison checks the prefix and the padding.
    bytes.try_into().ok().filter(|key| AccountKey(*key).to_address().eq_ignore_ascii_case(text))
}

fn parse_account(text: &str) -> Result<[u8; 32], AccountError> {
    parse_hex(text).ok().or_else(|| decode_address(text.trim())).ok_or_else(|| {
        let quoted = format!("{text:.MAX_QUOTED_CHARS$}");
        if quoted.trim().to_ascii_lowercase().starts_with(ADDRESS_PREFIX.as_str()) {
            AccountError::MistypedAddress(quoted)
        } else {
            AccountError::UnknownForm(quoted)
        }
    })
}

fn build_account_schema() -> ObjectBuilder {
    ObjectBuilder::new()
        .schema_type(Type::String)
        .description(Some(
            "An Ed25519 public key: 32 bytes in hex, or a bech32m address. Responses use \
             lower-case hex without `0x`.",
        ))
        .pattern(Some(
            r"^\s*((0[xX])?[0-9a-fA-F]{64}|slotfin1[0-9a-z]{58}|SLOTFIN1[0-9A-Z]{58})\s*$",
        ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_round_trips_and_every_mistyped_character_is_detected() {
        let key = AccountKey(std::array::from_fn(|index| index as u8 * 7));
        let address = key.to_address();
        for text in [key.to_string(), format!(" {address}\n"), address.to_uppercase()] {
            assert_eq!(text.parse(), Ok(key));
            assert_eq!(serde_json::from_value::<AccountKey>(text.into()).unwrap(), key);
        }
        for index in 0..address.len() {
            for replacement in ('0'..='9').chain('a'..='z').map(String::from).chain([String::new()])
            {
                let text = [&address[..index], &replacement, &address[index + 1..]].concat();
                assert_eq!(text.parse::<AccountKey>().is_ok(), text == address, "{text}");
            }
        }
        for text in [
            bech32::encode::<bech32::Bech32>(ADDRESS_PREFIX, &key.0),
            bech32::encode::<Bech32m>(Hrp::parse_unchecked("other"), &key.0),
            bech32::encode::<Bech32m>(ADDRESS_PREFIX, &key.0[1..]),
        ] {
            assert!(text.unwrap().parse::<AccountKey>().is_err());
        }
    }
}
