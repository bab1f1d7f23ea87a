//! The record of all payrolls of one payer on one chain, as JSON lines in the state directory. A
//! payment is fsynced before it is sent, so a later command settles it instead of signing another.

use std::{
    collections::HashMap,
    fs::File,
    io::{BufRead as _, BufReader, BufWriter, Write as _},
    path::PathBuf,
};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_client::SignedPayment;
use slotfin_types::{AccountKey, Hash, PaymentId, Reference, api::PaymentStatus};

use crate::commands::state_directory::StateDirectory;

/// A payer on a chain.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogOwner {
    pub chain_id: Hash,
    pub payer: AccountKey,
}

/// One command that signed payments, or one imported state file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Run {
    /// The absolute path of the CSV file.
    pub file: String,
    pub rows_hash: Hash,
    pub unix_time_s: i64,
    /// The value of `--repeat`.
    pub repeat_name: Option<String>,
    /// The first id in the imported state file, which identifies it under any path.
    pub import_id: Option<PaymentId>,
}

/// A payment that was signed for a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RowPayment {
    pub run_index: usize,
    /// Counted from 1, without the header and blank rows.
    pub row: usize,
    /// `None` if the payment's reference is random.
    pub row_reference: Option<Reference>,
    #[serde(flatten)]
    pub signed: SignedPayment,
    /// `unknown` until it is terminal.
    pub status: PaymentStatus,
}

impl RowPayment {
    /// Whether the payment has moved money or can still do so.
    pub fn is_effective(&self) -> bool {
        !matches!(self.status, PaymentStatus::Declined | PaymentStatus::Expired)
    }
}

/// A line of the file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLine {
    Run(Run),
    Payment(RowPayment),
    Outcome { id: PaymentId, status: PaymentStatus },
}

/// The contents of a log, oldest first.
#[derive(Default)]
pub struct PayerHistory {
    pub runs: Vec<Run>,
    pub payments: Vec<RowPayment>,
    payment_indexes: HashMap<PaymentId, usize>,
}

impl PayerHistory {
    pub fn find_payment(&self, id: PaymentId) -> Option<&RowPayment> {
        Some(&self.payments[*self.payment_indexes.get(&id)?])
    }

    pub fn apply_line(&mut self, line: LogLine) -> anyhow::Result<()> {
        match line {
            LogLine::Run(run) => self.runs.push(run),
            LogLine::Payment(payment) => {
                ensure!(payment.run_index < self.runs.len(), "run_index names no earlier run");
                self.payment_indexes.insert(payment.signed.id, self.payments.len());
                self.payments.push(payment);
            }
            LogLine::Outcome { id, status } => {
                let index = self.payment_indexes.get(&id).context("id names no earlier payment")?;
                self.payments[*index].status = status;
            }
        }
        Ok(())
    }
}

/// Calls `parse_line` with each complete line of `file`, and returns their size in bytes. A last line
/// without its terminator is a torn write, whose payment was never sent.
pub fn read_complete_lines(
    file: &File,
    mut parse_line: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let (mut reader, mut line, mut offset) = (BufReader::new(file), Vec::new(), 0);
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        parse_line(&line).with_context(|| format!("the line at offset {offset} is corrupt"))?;
        offset += line.len() as u64;
        line.clear();
    }
    Ok(offset)
}

/// An open log, which is locked against other commands.
pub struct PayerLog {
    pub path: PathBuf,
    writer: BufWriter<File>,
    history: PayerHistory,
}

impl PayerLog {
    /// Opens or creates the log of `owner`. Waits for a command that has it open.
    pub fn open(directory: &StateDirectory, owner: LogOwner) -> anyhow::Result<Self> {
        let (file, path) =
            directory.open_file(&format!("payrolls-{}-{}.jsonl", owner.payer, owner.chain_id))?;
        let mut history = PayerHistory::default();
        let mut load_history = || {
            if file.try_lock().is_err() {
                eprintln!("waiting for another command that pays a file of this payer");
                file.lock()?;
            }
            let parse_line = |line: &[u8]| history.apply_line(serde_json::from_slice(line)?);
            anyhow::Ok(file.set_len(read_complete_lines(&file, parse_line)?)?)
        };
        load_history().with_context(|| format!("cannot use the state file {}", path.display()))?;
        Ok(Self { path, writer: BufWriter::new(file), history })
    }

    pub fn get_history(&self) -> &PayerHistory {
        &self.history
    }

    /// Records `run`, and returns its index.
    pub fn append_run(&mut self, run: Run) -> anyhow::Result<usize> {
        self.append_line(LogLine::Run(run))?;
        Ok(self.history.runs.len() - 1)
    }

    /// Records `payment` if its id is new, and otherwise its status if that has become terminal.
    pub fn record_payment(&mut self, payment: RowPayment) -> anyhow::Result<()> {
        let (id, status) = (payment.signed.id, payment.status);
        match self.history.find_payment(id) {
            None => self.append_line(LogLine::Payment(payment)),
            Some(stored) if status.is_terminal() && !stored.status.is_terminal() => {
                self.append_line(LogLine::Outcome { id, status })
            }
            Some(_) => Ok(()),
        }
    }

    /// Makes all records durable.
    pub fn sync_records(&mut self) -> anyhow::Result<()> {
        (self.writer.flush().and_then(|()| self.writer.get_ref().sync_data()))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn append_line(&mut self, line: LogLine) -> anyhow::Result<()> {
        writeln!(self.writer, "{}", serde_json::to_string(&line)?)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.history.apply_line(line)
    }
}
