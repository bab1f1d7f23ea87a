//! Reads the CSV file of `slotfin pay --file`.

use std::{collections::HashMap, path::Path};

use anyhow::{Context as _, bail, ensure};
use serde::Serialize;
use slotfin_genesis::{TableFormat, describe_line};
use slotfin_types::{AccountKey, Reference};

const FORMAT: TableFormat = TableFormat {
    account_columns: &["recipient", "account", "address", "to"],
    amount_column: "amount",
    optional_column: Some("reference"),
    max_file_bytes: 256 << 20,
};

/// One row of the file.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize)]
pub struct Transfer {
    pub recipient: AccountKey,
    pub amount: u64,
    /// Random if the row has none.
    pub reference: Option<Reference>,
}

/// Reads all rows, so that an invalid one is found before any is paid.
pub fn read_transfers(path: &Path) -> anyhow::Result<Vec<Transfer>> {
    let text = FORMAT.read_text(path)?;
    let (mut transfers, mut offsets) = (Vec::new(), HashMap::new());
    FORMAT.parse_rows(&text, |row| {
        ensure!(row.amount > 0, "amount is 0, expected at least 1");
        let reference =
            row.optional_field.map(str::parse).transpose().context("reference is invalid")?;
        let transfer = Transfer { recipient: row.account, amount: row.amount, reference };
        if let Some(first_offset) = reference.and_then(|_| offsets.insert(transfer, row.offset)) {
            let first_line = describe_line(&text, first_offset);
            bail!(
                "the row equals {first_line}, so both would be one payment; change its reference"
            );
        }
        transfers.push(transfer);
        Ok(())
    })?;
    ensure!(!transfers.is_empty(), "the file has no row below the header");
    Ok(transfers)
}
