//! The state file of `slotfin pay --file`: a header, then one JSON line for each signed payment and
//! for each terminal status. A payment is fsynced before it is sent, so a repeated command settles
//! that payment instead of signing another.

use std::{
    fs::File,
    io::{BufRead as _, BufReader, BufWriter, Write as _},
    path::Path,
};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_client::SignedPayment;
use slotfin_types::{AccountKey, Hash, api::PaymentStatus};

/// What the payments of a state file were made for.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHeader {
    pub chain_id: Hash,
    pub payer: AccountKey,
    pub rows_hash: Hash,
}

/// The latest payment of a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LogEntry {
    /// The row's index among the rows with a payment, from 0.
    pub row_index: usize,
    #[serde(flatten)]
    pub signed: SignedPayment,
    /// `unknown` until it is terminal.
    pub status: PaymentStatus,
}

/// An open state file, which is locked against a second command.
pub struct PayrollLog {
    writer: BufWriter<File>,
    /// Written with the first entry, so that a file can be corrected until a row is signed.
    unwritten_header: Option<LogHeader>,
    entries: Vec<Option<LogEntry>>,
}

impl PayrollLog {
    /// Opens or creates the file at `path`, and refuses one with another `header`.
    pub fn open(path: &Path, header: LogHeader, row_count: usize) -> anyhow::Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path)?;
        file.try_lock().context("another command is paying this file")?;
        File::open(path.canonicalize()?.parent().unwrap_or(path))?.sync_all()?;
        let (mut entries, mut reader) = (vec![None; row_count], BufReader::new(&file));
        let (mut line, mut complete_bytes) = (Vec::new(), 0);
        // A last line without its terminator is a torn write, whose payment was never sent.
        while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            let describe_defect = || format!("the line at offset {complete_bytes} is corrupt");
            if complete_bytes == 0 {
                let stored: LogHeader =
                    serde_json::from_slice(&line).with_context(describe_defect)?;
                ensure!(
                    stored == header,
                    "it records payments of other rows, another payer or another chain; finish \
                     those with the original file, and give a new list of payments a new file name"
                );
            } else {
                let entry: LogEntry =
                    serde_json::from_slice(&line).with_context(describe_defect)?;
                *entries.get_mut(entry.row_index).with_context(describe_defect)? = Some(entry);
            }
            complete_bytes += line.len() as u64;
            line.clear();
        }
        file.set_len(complete_bytes)?;
        let unwritten_header = (complete_bytes == 0).then_some(header);
        Ok(Self { writer: BufWriter::new(file), unwritten_header, entries })
    }

    /// The latest entry of each row.
    pub fn get_entries(&self) -> &[Option<LogEntry>] {
        &self.entries
    }

    /// Records `entry`. It is durable after the next [`PayrollLog::sync_entries`].
    pub fn append_entry(&mut self, entry: LogEntry) -> anyhow::Result<()> {
        if let Some(header) = self.unwritten_header.take() {
            self.write_line(&header)?;
        }
        self.entries[entry.row_index] = Some(entry);
        self.write_line(&entry)
    }

    pub fn sync_entries(&mut self) -> anyhow::Result<()> {
        (self.writer.flush().and_then(|()| self.writer.get_ref().sync_data()))
            .context("cannot write the state file")
    }

    fn write_line(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        writeln!(self.writer, "{}", serde_json::to_string(value)?)
            .context("cannot write the state file")
    }
}
