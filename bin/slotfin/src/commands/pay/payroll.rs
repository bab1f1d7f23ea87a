//! `slotfin pay --file`: pays each row of a CSV file once, however often it is run, interrupted,
//! copied or amended.

use std::{cell::RefCell, path::Path, process::ExitCode, time::Duration};

use anyhow::{Context as _, ensure};
use clap::builder::NonEmptyStringValueParser;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use slotfin_client::{Client, MAX_CONCURRENT_SETTLEMENTS, SignedPayment, SubmitError, WalletKey};
use slotfin_types::{
    PaymentId, Reference,
    api::{MAX_BATCH_PAYMENTS, PaymentStatus},
};

use super::{
    Args,
    payer_log::{LogOwner, PayerLog, RowPayment, Run},
    payroll_file::{Transfer, hash_transfers, read_transfers, sum_amounts},
    row_matching::RowMatcher,
    sidecar_files::{load_sidecar_files, read_state_hash, write_marker},
    summary::{Summary, Totals, UnpaidRow},
};
use crate::commands::client_options::WaitOptions;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// The options that apply only to a file.
#[derive(clap::Args)]
#[group(multiple = true, requires = "file", conflicts_with_all = ["recipient", "amount"])]
pub struct PayrollOptions {
    /// Check the file, and print its total and its new rows; sign and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the file unless the amounts of all its rows have this sum
    #[arg(long, value_name = "AMOUNT")]
    expected_total: Option<u128>,
    /// Pay all rows, even those paid before; once for each NAME, such as 2027-02
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    repeat: Option<String>,
    /// Pay only the new rows of a file that partly overlaps an earlier one
    #[arg(long)]
    skip_paid: bool,
}

struct Payroll<'a> {
    client: &'a Client,
    wallet: &'a WalletKey,
    waiting: &'a WaitOptions,
    path: &'a Path,
    owner: LogOwner,
    transfers: &'a [Transfer],
    run_index: usize,
    /// The latest payment of each row.
    row_ids: RefCell<Vec<Option<PaymentId>>>,
    log: RefCell<PayerLog>,
}

/// Pays the rows of the file at `path` that are not yet finalized, and prints a summary.
pub async fn pay_file(
    client: &Client,
    wallet: &WalletKey,
    path: &Path,
    args: &Args,
) -> anyhow::Result<ExitCode> {
    let options = &args.payroll;
    let transfers = &read_transfers(path, read_state_hash(path))
        .with_context(|| format!("cannot load {}", path.display()))?;
    let total = sum_amounts(transfers);
    if let Some(expected) = options.expected_total {
        ensure!(total == expected, "the rows total {total}, but --expected-total is {expected}");
    }
    let path = &std::path::absolute(path)?;
    let chain_id = client.get_node_status().await?.chain_id;
    let owner = LogOwner { chain_id, payer: wallet.get_account() };
    let mut log = PayerLog::open(&args.state_directory, owner)?;
    let own_import_index = load_sidecar_files(path, owner, &mut log)?;
    let run = &Run {
        file: path.display().to_string(),
        rows_hash: hash_transfers(transfers),
        unix_time_s: jiff::Timestamp::now().as_second(),
        repeat_name: options.repeat.as_ref().map(|name| name.trim().to_lowercase()),
        import_id: None,
    };
    refresh_statuses(client, &mut log).await?;
    let matcher = RowMatcher { history: log.get_history(), run, transfers, own_import_index };
    if !options.skip_paid {
        matcher.check_continuation()?;
    }
    let earlier_ids: Vec<_> =
        matcher.match_rows().into_iter().map(|payment| Some(payment?.signed.id)).collect();
    let new_rows = || (1..).zip(transfers).filter(|(row, _)| earlier_ids[row - 1].is_none());
    let new_total = sum_amounts(new_rows().map(|(_, transfer)| transfer));
    check_balance(client, wallet, new_total).await?;
    let totals = Totals {
        row_count: transfers.len(),
        total: total.to_string(),
        new_row_count: new_rows().count(),
        new_total: new_total.to_string(),
    };
    if options.dry_run {
        let lines = new_rows().map(|(row, Transfer { recipient, amount, .. })| {
            format!("row {row}: {amount} to {}\n", recipient.to_address())
        });
        let text = String::from_iter(lines) + &totals.format_text() + "\nnothing was sent";
        return args.output.print_result(&totals, &text);
    }
    eprintln!("{}", totals.format_text());

    let run_index = log.append_run(run.clone())?;
    let (waiting, row_ids, log) = (&args.waiting, earlier_ids.clone().into(), log.into());
    let payroll =
        Payroll { client, wallet, waiting, path, owner, transfers, run_index, row_ids, log };
    let unpaid = tokio::select! {
        unpaid = payroll.pay_rows() => unpaid,
        () = payroll.report_progress() => unreachable!("progress reports never end"),
    };
    let summary = Summary {
        totals,
        finalized_count: payroll.count_finalized(&payroll.row_ids.borrow()),
        previously_finalized_count: payroll.count_finalized(&earlier_ids),
        state_file: payroll.log.borrow().path.display().to_string(),
        unpaid: unpaid.context("some rows may be paid; repeat the command to continue")?,
    };
    args.output.print_result(&summary, &summary.format_text())?;
    Ok(summary.to_exit_code())
}

/// Records the outcomes that earlier commands did not wait for. A payment without an answer stays
/// undecided, so no replacement is signed.
async fn refresh_statuses(client: &Client, log: &mut PayerLog) -> anyhow::Result<()> {
    let payments = log.get_history().payments.iter().copied();
    let undecided = Vec::from_iter(payments.filter(|payment| !payment.status.is_terminal()));
    let mut answers = stream::iter(undecided)
        .map(async |payment| (payment, client.get_payment_status(payment.signed.id).await))
        .buffer_unordered(MAX_CONCURRENT_SETTLEMENTS);
    while let Some((payment, result)) = answers.next().await {
        if let Ok(response) = result {
            log.record_payment(RowPayment { status: response.status, ..payment })?;
        }
    }
    log.sync_records()
}

/// Refuses to start if the chain would pay some rows and decline others.
async fn check_balance(client: &Client, wallet: &WalletKey, total: u128) -> anyhow::Result<()> {
    if total > 0 {
        let balance = client.get_balance(wallet.get_account()).await?.balance;
        ensure!(
            total <= balance.into(),
            "the unpaid rows total {total}, but the payer's balance is {balance}"
        );
    }
    Ok(())
}

impl Payroll<'_> {
    fn get_payment(&self, row_index: usize) -> Option<RowPayment> {
        self.log.borrow().get_history().find_payment(self.row_ids.borrow()[row_index]?).copied()
    }

    fn has_status(&self, row_index: usize, status: PaymentStatus) -> bool {
        self.get_payment(row_index).is_some_and(|payment| payment.status == status)
    }

    fn count_finalized(&self, ids: &[Option<PaymentId>]) -> usize {
        let log = self.log.borrow();
        let payments = ids.iter().filter_map(|id| log.get_history().find_payment((*id)?));
        payments.filter(|payment| payment.status == PaymentStatus::Finalized).count()
    }

    async fn report_progress(&self) {
        loop {
            let finalized_count = self.count_finalized(&self.row_ids.borrow());
            eprintln!("finalized {finalized_count} of {} payments", self.transfers.len());
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }

    async fn pay_rows(&self) -> anyhow::Result<Vec<UnpaidRow>> {
        let open_rows = (0..self.transfers.len())
            .filter(|index| !self.has_status(*index, PaymentStatus::Finalized));
        let mut unpaid = self.settle_rows(open_rows.collect()).await?;
        // An interrupted command leaves payments that were signed but never sent.
        let expired_rows =
            unpaid.extract_if(.., |unpaid| self.has_status(unpaid.row - 1, PaymentStatus::Expired));
        let expired_indexes = expired_rows.map(|unpaid| unpaid.row - 1).collect();
        unpaid.extend(self.settle_rows(expired_indexes).await?);
        self.log.borrow_mut().sync_records()?;
        unpaid.sort_unstable_by_key(|unpaid| unpaid.row);
        Ok(unpaid)
    }

    /// A row is signed only when it can be sent, so that no payment expires behind earlier ones.
    async fn settle_rows(&self, row_indexes: Vec<usize>) -> anyhow::Result<Vec<UnpaidRow>> {
        stream::iter(row_indexes.chunks(MAX_BATCH_PAYMENTS))
            .then(|chunk| self.prepare_payments(chunk))
            .map_ok(|rows| {
                stream::iter(rows).map(|(index, payment)| Ok(self.settle_row(index, payment)))
            })
            .try_flatten()
            .try_buffer_unordered(MAX_CONCURRENT_SETTLEMENTS)
            .try_filter_map(async |unpaid| Ok(unpaid))
            .try_collect()
            .await
    }

    /// Each of `row_indexes` with its durable payment: the stored one, or a new one.
    async fn prepare_payments(
        &self,
        row_indexes: &[usize],
    ) -> anyhow::Result<Vec<(usize, RowPayment)>> {
        let (_, expiry_slot) = self.client.choose_expiry_slot().await?;
        let mut rows = Vec::new();
        for &row_index in row_indexes {
            let stored = self.get_payment(row_index).filter(RowPayment::is_effective);
            let payment = stored.map_or_else(|| self.sign_row(row_index, expiry_slot), Ok)?;
            rows.push((row_index, payment));
        }
        let mut log = self.log.borrow_mut();
        log.sync_records()?;
        write_marker(self.path, self.owner, rows[0].1.signed.id, &log);
        Ok(rows)
    }

    /// Signs and records a new payment. An equal row of another `--repeat` name may have been signed
    /// in this slot, so the expiry slot rises from `min_expiry_slot` until the id is new.
    fn sign_row(&self, row_index: usize, min_expiry_slot: u32) -> anyhow::Result<RowPayment> {
        let Transfer { recipient, amount, reference: row_reference } = self.transfers[row_index];
        let reference = row_reference.unwrap_or_else(|| Reference(rand::random()));
        let (chain_id, mut log) = (&self.owner.chain_id, self.log.borrow_mut());
        let signed = (min_expiry_slot..=u32::MAX)
            .map(|slot| self.wallet.sign_payment(chain_id, recipient, amount, slot, reference))
            .map(|payment| SignedPayment::new(chain_id, payment))
            .find(|signed| log.get_history().find_payment(signed.id).is_none())
            .context("no expiry slot gives a new payment id")?;
        let (run_index, row, status) = (self.run_index, row_index + 1, PaymentStatus::Unknown);
        let payment = RowPayment { run_index, row, row_reference, signed, status };
        log.record_payment(payment)?;
        self.row_ids.borrow_mut()[row_index] = Some(signed.id);
        Ok(payment)
    }

    async fn settle_row(
        &self,
        row_index: usize,
        stored: RowPayment,
    ) -> anyhow::Result<Option<UnpaidRow>> {
        let (is_undecided, cause) = tokio::select! {
            result = self.client.settle_payment(&stored.signed) => match result {
                Ok(response) => {
                    let status = response.status;
                    self.log.borrow_mut().record_payment(RowPayment { status, ..stored })?;
                    (false, status.to_string())
                }
                Err(error) => (matches!(error, SubmitError::Undecided(..)), error.to_string()),
            },
            message = self.waiting.wait_for_timeout(self.client) => (true, message),
        };
        let (row, SignedPayment { id, payment, .. }) = (row_index + 1, stored.signed);
        let unpaid = UnpaidRow { row, id, recipient: payment.recipient, is_undecided, cause };
        Ok((!self.has_status(row_index, PaymentStatus::Finalized)).then_some(unpaid))
    }
}
