//! `slotfin pay --file`: pays each row of a CSV file once, however often it is run or interrupted.

use std::{cell::RefCell, path::Path, process::ExitCode, time::Duration};

use anyhow::{Context as _, ensure};
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use serde::Serialize;
use slotfin_client::{Client, MAX_CONCURRENT_SETTLEMENTS, SignedPayment, SubmitError, WalletKey};
use slotfin_types::{
    AccountKey, PaymentId, Reference,
    api::{MAX_BATCH_PAYMENTS, PaymentStatus},
    hash_parts,
};

use super::{
    Args,
    payroll_file::{Transfer, read_transfers},
    payroll_log::{LogEntry, LogHeader, PayrollLog},
};
use crate::commands::{client_options::WaitOptions, output::UNDECIDED_EXIT_CODE};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PRINTED_ROWS: usize = 20;

/// A row that this command did not see finalized.
#[derive(Serialize)]
struct UnpaidRow {
    /// Counted from 1, without the header and blank rows.
    row: usize,
    id: PaymentId,
    recipient: AccountKey,
    /// Whether the payment may still be finalized.
    is_undecided: bool,
    cause: String,
}

#[derive(Serialize)]
struct Summary {
    row_count: usize,
    finalized_count: usize,
    /// The rows among those that an earlier command had seen finalized.
    previously_finalized_count: usize,
    state_file: String,
    unpaid: Vec<UnpaidRow>,
}

struct Payroll<'a> {
    client: &'a Client,
    wallet: &'a WalletKey,
    waiting: &'a WaitOptions,
    transfers: Vec<Transfer>,
    log: RefCell<PayrollLog>,
}

/// Pays the rows of the file at `path` that are not yet finalized, and prints a summary.
pub async fn pay_file(
    client: &Client,
    wallet: &WalletKey,
    path: &Path,
    args: &Args,
) -> anyhow::Result<ExitCode> {
    let transfers =
        read_transfers(path).with_context(|| format!("cannot load {}", path.display()))?;
    let header = LogHeader {
        chain_id: client.get_node_status().await?.chain_id,
        payer: wallet.get_account(),
        rows_hash: hash_parts(&[&serde_json::to_vec(&transfers)?]),
    };
    let state_path = path.with_added_extension("state");
    let state_file = state_path.display().to_string();
    let log = PayrollLog::open(&state_path, header, transfers.len())
        .with_context(|| format!("cannot use the state file {state_file}"))?;
    let payroll = Payroll { client, wallet, waiting: &args.waiting, transfers, log: log.into() };
    payroll.check_balance().await?;
    let previously_finalized_count = payroll.count_finalized_rows();
    let unpaid = tokio::select! {
        unpaid = payroll.pay_rows() => unpaid,
        () = payroll.report_progress() => unreachable!("progress reports never end"),
    };
    let summary = Summary {
        row_count: payroll.transfers.len(),
        finalized_count: payroll.count_finalized_rows(),
        previously_finalized_count,
        state_file,
        unpaid: unpaid.context("some rows may be paid; repeat the command to continue")?,
    };
    args.output.print_result(&summary, &summary.format_text())?;
    Ok(summary.to_exit_code())
}

impl Payroll<'_> {
    /// Whether no payment of the row has moved money or can still do so.
    fn needs_new_payment(&self, row_index: usize) -> bool {
        self.log.borrow().get_entries()[row_index].is_none_or(|entry| {
            matches!(entry.status, PaymentStatus::Declined | PaymentStatus::Expired)
        })
    }

    fn is_finalized(&self, row_index: usize) -> bool {
        self.log.borrow().get_entries()[row_index]
            .is_some_and(|entry| entry.status == PaymentStatus::Finalized)
    }

    fn count_finalized_rows(&self) -> usize {
        (0..self.transfers.len()).filter(|index| self.is_finalized(*index)).count()
    }

    /// Refuses to start if the chain would pay some rows and decline others.
    async fn check_balance(&self) -> anyhow::Result<()> {
        let new_rows = (0..self.transfers.len()).filter(|index| self.needs_new_payment(*index));
        let total: u128 = new_rows.map(|index| u128::from(self.transfers[index].amount)).sum();
        if total > 0 {
            let balance = self.client.get_balance(self.wallet.get_account()).await?.balance;
            ensure!(
                total <= balance.into(),
                "the unpaid rows total {total}, but the payer's balance is {balance}"
            );
        }
        Ok(())
    }

    async fn report_progress(&self) {
        loop {
            eprintln!(
                "finalized {} of {} payments",
                self.count_finalized_rows(),
                self.transfers.len()
            );
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }

    async fn pay_rows(&self) -> anyhow::Result<Vec<UnpaidRow>> {
        let open_rows = (0..self.transfers.len()).filter(|index| !self.is_finalized(*index));
        let mut unpaid = self.settle_rows(open_rows.collect()).await?;
        // An interrupted command leaves payments that were signed but never sent.
        let expired_rows = unpaid.extract_if(.., |unpaid| {
            self.log.borrow().get_entries()[unpaid.row - 1]
                .is_some_and(|entry| entry.status == PaymentStatus::Expired)
        });
        let expired_indexes = expired_rows.map(|unpaid| unpaid.row - 1).collect();
        unpaid.extend(self.settle_rows(expired_indexes).await?);
        self.log.borrow_mut().sync_entries()?;
        unpaid.sort_unstable_by_key(|unpaid| unpaid.row);
        Ok(unpaid)
    }

    /// A row is signed only when it can be sent, so that no payment expires behind earlier ones.
    async fn settle_rows(&self, row_indexes: Vec<usize>) -> anyhow::Result<Vec<UnpaidRow>> {
        stream::iter(row_indexes.chunks(MAX_BATCH_PAYMENTS))
            .then(|chunk| self.prepare_entries(chunk))
            .map_ok(|entries| stream::iter(entries).map(|entry| Ok(self.settle_entry(entry))))
            .try_flatten()
            .try_buffer_unordered(MAX_CONCURRENT_SETTLEMENTS)
            .try_filter_map(async |unpaid| Ok(unpaid))
            .try_collect()
            .await
    }

    /// The durable payment of each of `row_indexes`: the stored one, or a new one.
    async fn prepare_entries(&self, row_indexes: &[usize]) -> anyhow::Result<Vec<LogEntry>> {
        let (chain_id, expiry_slot) = self.client.choose_expiry_slot().await?;
        for &row_index in row_indexes.iter().filter(|index| self.needs_new_payment(**index)) {
            let Transfer { recipient, amount, reference } = self.transfers[row_index];
            let reference = reference.unwrap_or_else(|| Reference(rand::random()));
            let payment =
                self.wallet.sign_payment(&chain_id, recipient, amount, expiry_slot, reference);
            let (signed, status) = (SignedPayment::new(&chain_id, payment), PaymentStatus::Unknown);
            self.log.borrow_mut().append_entry(LogEntry { row_index, signed, status })?;
        }
        let mut log = self.log.borrow_mut();
        log.sync_entries()?;
        Ok(row_indexes.iter().filter_map(|index| log.get_entries()[*index]).collect())
    }

    async fn settle_entry(&self, entry: LogEntry) -> anyhow::Result<Option<UnpaidRow>> {
        let (is_undecided, cause) = tokio::select! {
            result = self.client.settle_payment(&entry.signed) => match result {
                Ok(response) => {
                    self.log.borrow_mut().append_entry(LogEntry { status: response.status, ..entry })?;
                    (false, response.status.to_string())
                }
                Err(error) => (matches!(error, SubmitError::Undecided(..)), error.to_string()),
            },
            message = self.waiting.wait_for_timeout(self.client) => (true, message),
        };
        let (row, SignedPayment { id, payment, .. }) = (entry.row_index + 1, entry.signed);
        let unpaid = UnpaidRow { row, id, recipient: payment.recipient, is_undecided, cause };
        Ok((!self.is_finalized(entry.row_index)).then_some(unpaid))
    }
}

impl Summary {
    fn format_text(&self) -> String {
        let Self { row_count, finalized_count, previously_finalized_count, state_file, unpaid } =
            self;
        let mut text = format!(
            "finalized {finalized_count} of {row_count} payments, {previously_finalized_count} of \
             them before this command; their ids are in {state_file}"
        );
        for UnpaidRow { row, recipient, cause, .. } in unpaid.iter().take(MAX_PRINTED_ROWS) {
            text +=
                &format!("\nrow {row}, to {}: {}", recipient.to_address(), cause.escape_debug());
        }
        if !unpaid.is_empty() {
            text += &format!(
                "\nRepeat the command for the {} remaining; it pays no row twice.",
                unpaid.len()
            );
        }
        text
    }

    fn to_exit_code(&self) -> ExitCode {
        if self.unpaid.iter().any(|unpaid| unpaid.is_undecided) {
            return UNDECIDED_EXIT_CODE.into();
        }
        if self.unpaid.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}
