//! The file format of a wallet's key.

use std::path::Path;

use serde::{Deserialize, Serialize};
use slotfin_types::{AccountKey, text::parse_hex};

use crate::{
    KeyFileError, WalletKey,
    key_file::{check_format_version, parse_secret_json, read_secret_file, write_secret_file},
};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WalletFile {
    format_version: u32,
    /// Follows from the seed, so it also detects a corrupt seed.
    account: AccountKey,
    seed: String,
}

impl WalletKey {
    /// Reads a wallet file, which must be accessible to its owner only.
    pub fn read_file(path: &Path) -> Result<Self, KeyFileError> {
        Self::parse_json(&read_secret_file(path)?)
            .map_err(|reason| KeyFileError::Invalid(path.into(), reason))
    }

    /// The parsers' own messages quote values, so they are replaced.
    fn parse_json(text: &str) -> Result<Self, String> {
        let file: WalletFile = parse_secret_json(text, "format_version, account and seed")?;
        check_format_version(file.format_version, FORMAT_VERSION)?;
        let key = Self::from_seed(parse_hex(&file.seed).map_err(|_| "seed is not 64 hex digits")?);
        if key.get_account() != file.account {
            return Err("account is not the public key of seed".into());
        }
        Ok(key)
    }

    /// Creates a wallet file with mode 0600. Fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> Result<(), KeyFileError> {
        let file = WalletFile {
            format_version: FORMAT_VERSION,
            account: self.get_account(),
            seed: hex::encode(self.get_seed()),
        };
        write_secret_file(path, &format!("{:#}\n", serde_json::json!(file)))
    }
}
