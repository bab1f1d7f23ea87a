//! Reads opening balances from a CSV file as a spreadsheet saves it. The layout is flexible; the
//! values are not, because a misread balance is permanent.

use std::{collections::HashMap, path::Path};

use anyhow::{Context as _, bail, ensure};
use csv::StringRecord;
use slotfin_types::{AccountKey, text::decode_text};

use crate::accounts::Progress;

const DELIMITERS: [u8; 4] = *b",;\t|";
const KEY_DIGIT_COUNT: usize = 64;
const EXPECTED_HEADER: &str = "a header row with the columns \"account\" and \"balance\"";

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
        let describe_failure = || format!("cannot load the balances file {}", path.display());
        let bytes = std::fs::read(path).with_context(describe_failure)?;
        Self::parse_csv(&bytes).with_context(describe_failure)
    }

    /// Parses a CSV file with the columns `account` and `balance`. Errors name the line.
    pub fn parse_csv(bytes: &[u8]) -> anyhow::Result<Self> {
        let text = decode_text(bytes);
        let (header, body_offset) = find_header(&text)?;
        let (mut balances, mut offsets_by_key) = (Self::default(), HashMap::new());
        let mut progress = Progress::new();
        for row in create_reader(&text[body_offset..], header.delimiter).into_records() {
            let row = row?;
            if row.iter().all(is_blank) {
                continue;
            }
            let offset =
                body_offset + row.position().map_or(0, |position| position.byte() as usize);
            let mut add_row = || {
                let (key, balance) = header.parse_row(&row)?;
                if let Some(first_offset) = offsets_by_key.insert(key, offset) {
                    bail!("account {key} is already on {}", describe_line(&text, first_offset));
                }
                balances.add_account(key, balance)
            };
            add_row().with_context(|| describe_line(&text, offset))?;
            let percent = (100 * offset / text.len()) as u64;
            progress.report_accounts("read", balances.accounts.len() as u64, percent);
        }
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

struct Header {
    delimiter: u8,
    names: StringRecord,
    account_index: usize,
    balance_index: usize,
}

impl Header {
    /// `None` unless `line` has each required column exactly once.
    fn parse_line(line: &str, delimiter: u8) -> Option<Self> {
        let names = create_reader(line, delimiter).into_records().next()?.ok()?;
        let find_column = |name: &str| {
            let mut indexes =
                (0..names.len()).filter(|&index| names[index].trim().eq_ignore_ascii_case(name));
            indexes.next().filter(|_| indexes.next().is_none())
        };
        let (account_index, balance_index) = (find_column("account")?, find_column("balance")?);
        Some(Self { delimiter, names, account_index, balance_index })
    }

    fn parse_row(&self, row: &StringRecord) -> anyhow::Result<(AccountKey, u64)> {
        // An unquoted `1,000` would otherwise be read as 1.
        let has_unnamed_value = (row.iter().zip(&self.names).nth(self.balance_index + 1))
            .is_some_and(|(field, name)| is_blank(name) && !is_blank(field));
        ensure!(
            row.len() == self.names.len(),
            "the row has {} fields, but the header has {}; look for a missing {:?} or a thousands separator",
            row.len(),
            self.names.len(),
            char::from(self.delimiter)
        );
        ensure!(
            !has_unnamed_value,
            "the column after balance has a value but no name; name it, or remove the thousands separator"
        );
        ensure!(
            !row.iter().any(|field| field.contains(['\r', '\n']) && contains_key(field)),
            "a quoted field spans several lines and contains an account; close its quotation mark"
        );
        let key = row[self.account_index].parse().context("account is invalid")?;
        Ok((key, parse_balance(row[self.balance_index].trim())?))
    }
}

fn parse_balance(field: &str) -> anyhow::Result<u64> {
    field.parse().ok().with_context(|| {
        format!(
            "balance is {:?}, expected an integer from 0 to {} without separators, decimals or an \
             exponent; in a spreadsheet, format the column as text",
            format!("{field:.100}"),
            u64::MAX
        )
    })
}

/// Skips title rows, but never an account. Returns the header and the offset of the next line.
fn find_header(text: &str) -> anyhow::Result<(Header, usize)> {
    let mut offset = 0;
    for line in text.split_inclusive(['\r', '\n']) {
        ensure!(
            !contains_key(line),
            "{}: expected {EXPECTED_HEADER}, each once, above this account",
            describe_line(text, offset)
        );
        offset += line.len();
        if let Some(header) = DELIMITERS.iter().find_map(|&byte| Header::parse_line(line, byte)) {
            return Ok((header, offset));
        }
    }
    bail!("line 1: expected CSV text with {EXPECTED_HEADER}")
}

fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter)
        .from_reader(text.as_bytes())
}

fn is_blank(field: &str) -> bool {
    field.trim().is_empty()
}

fn contains_key(text: &str) -> bool {
    text.as_bytes()
        .split(|byte| !byte.is_ascii_hexdigit())
        .any(|digits| digits.len() >= KEY_DIGIT_COUNT)
}

/// The first non-empty line from `offset`. The parser's own count omits CR and empty lines.
fn describe_line(text: &str, offset: usize) -> String {
    let prefix = &text[..text.len() - text[offset..].trim_start_matches(['\r', '\n']).len()];
    format!("line {}", 1 + prefix.matches(['\r', '\n']).count() - prefix.matches("\r\n").count())
}
