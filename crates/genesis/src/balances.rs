//! Reads opening balances from a CSV file.

use std::{collections::HashMap, path::Path};

use anyhow::{Context as _, bail, ensure};
use slotfin_types::{AccountKey, text::decode_text};

use crate::{TableFormat, TableRow};

const FORMAT: TableFormat = TableFormat {
    account_columns: &["account"],
    amount_column: "balance",
    optional_column: None,
    // About 25 million accounts.
    max_file_bytes: 2 << 30,
};

/// Accounts with distinct keys whose balances sum to at most `u64::MAX`.
#[derive(Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct OpeningBalances {
    /// Each account's key and balance, in file order.
    pub accounts: Vec<(AccountKey, u64)>,
    /// The sum of the balances.
    pub total_balance: u64,
}

impl OpeningBalances {
    /// Reads the CSV file at `path`.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        (FORMAT.read_text(path).and_then(|text| Self::parse_text(&text)))
            .with_context(|| format!("cannot load the balances file {}", path.display()))
    }

    /// Parses a CSV file with the columns `account` and `balance`. Errors name the line.
    pub fn parse_csv(bytes: &[u8]) -> anyhow::Result<Self> {
        Self::parse_text(&decode_text(bytes))
    }

    fn parse_text(text: &str) -> anyhow::Result<Self> {
        let (mut balances, mut line_numbers) = (Self::default(), HashMap::new());
        FORMAT.parse_rows(text, |TableRow { account, amount, line_number, .. }| {
            if let Some(previous_number) = line_numbers.insert(account, line_number) {
                bail!("account {account} is already on line {previous_number}");
            }
            balances.add_account(account, amount)
        })?;
        ensure!(balances.total_balance > 0, "no row below the header has a balance above 0");
        Ok(balances)
    }

    fn add_account(&mut self, key: AccountKey, balance: u64) -> anyhow::Result<()> {
        self.total_balance = (self.total_balance.checked_add(balance))
            .with_context(|| format!("balance {balance} raises the total above {}", u64::MAX))?;
        self.accounts.push((key, balance));
        Ok(())
    }
}
