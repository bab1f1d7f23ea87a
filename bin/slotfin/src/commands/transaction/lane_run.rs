//! One command's use of a lane: reads it, writes the remaining operations, and proves the result.

use std::{process::ExitCode, time::Duration};

use anyhow::{Context as _, bail, ensure};
use slotfin_client::{
    Client, ClientError, LaneError, LaneOptions, LanePosition, LaneProgress, LaneSigner,
    LaneWriter, VerificationError,
};
use slotfin_types::{AccountKey, Height, Operation, api::ErrorCode};

use super::{
    SettlementOptions, check_requested_state,
    funds::{Shortfall, find_shortfall},
    summary::{MISMATCH_ADVICE, Summary, Totals},
};
use crate::commands::trust_options::KeptCheckpoint;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Operations whose lane has been read.
pub struct LaneRun<'a> {
    client: &'a Client,
    options: &'a SettlementOptions,
    sender: AccountKey,
    start: LanePosition,
    operations: &'a [Operation],
    pub(super) is_atomic: bool,
    writer: LaneWriter<'a>,
}

impl<'a> LaneRun<'a> {
    /// Reads the lane. Fails unless it has applied a prefix of `operations` since `start`.
    pub async fn start(
        client: &'a Client,
        options: &'a SettlementOptions,
        signer: &'a dyn LaneSigner,
        start: LanePosition,
        operations: &'a [Operation],
        is_atomic: bool,
    ) -> anyhow::Result<Self> {
        let lane_options = LaneOptions { is_atomic, timeout: options.timeout.get_timeout() };
        let writer = LaneWriter::new(client, signer, start, operations, lane_options);
        let run = Self {
            client,
            options,
            sender: signer.get_sender(),
            start,
            operations,
            is_atomic,
            writer,
        };
        run.read_lane(Height(0)).await?;
        let applied_count = run.writer.get_progress().applied_count;
        if is_atomic && (1..operations.len()).contains(&applied_count) {
            bail!(anyhow::Error::new(LaneError::Mismatch(run.get_position().count)).context(format!(
                "nothing was sent: this --name has applied the first {applied_count} of these parts \
                 without the others. Send those with a new name"
            )));
        }
        Ok(run)
    }

    /// Reads the lane again, as of `min_height` or later.
    async fn read_lane(&self, min_height: Height) -> anyhow::Result<()> {
        self.writer.read_progress(min_height).await.map(drop).map_err(|error| {
            let context = match error {
                LaneError::Mismatch(_) => format!("nothing was sent. {MISMATCH_ADVICE}"),
                _ => {
                    "nothing was sent, but an earlier command may have paid; repeat this one".into()
                }
            };
            anyhow::Error::new(error).context(context)
        })
    }

    /// The operations that had not applied at the last read.
    pub fn get_remaining(&self) -> &'a [Operation] {
        &self.operations[self.writer.get_progress().applied_count..]
    }

    /// The position of the first of them.
    pub fn get_position(&self) -> LanePosition {
        self.start.add_operations(&self.operations[..self.writer.get_progress().applied_count])
    }

    /// The sums of all operations, and of the remaining ones.
    pub fn compute_totals(&self) -> Totals {
        Totals::new(self.operations, self.get_remaining())
    }

    /// Fails if the chain would apply only a part of the remaining rows of a payroll.
    pub async fn check_funds(&self) -> anyhow::Result<()> {
        while !self.is_atomic && !self.get_remaining().is_empty() {
            let (progress, is_new_lane) =
                (self.writer.get_progress(), self.get_position().count == 0);
            let shortfall =
                find_shortfall(self.client, self.sender, self.operations, progress, is_new_lane);
            let (height, error) = match shortfall.await {
                Ok(None) => break,
                Ok(Some(Shortfall { error, height })) => (height, error),
                Err(error) => {
                    let message = format!(
                        "an earlier command may have paid, so repeat this one; cannot read the \
                         payer's balance and allowance: {error}"
                    );
                    (Height(0), LaneError::Undecided(message).into())
                }
            };
            // An earlier command's rows may have applied since the lane was read.
            self.read_lane(height).await?;
            if self.writer.get_progress().applied_count == progress.applied_count {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Sends the remaining operations, and prints a summary.
    pub async fn write_operations(self) -> anyhow::Result<ExitCode> {
        let rejection = match self.check_funds().await {
            Ok(()) => None,
            Err(error) => match error.downcast_ref() {
                Some(LaneError::Rejected(rejection)) => Some(rejection.clone()),
                _ => return Err(error.context("nothing was sent")),
            },
        };
        let (totals, is_repetition) = (self.compute_totals(), self.get_remaining().is_empty());
        let mut result = match (rejection, self.get_remaining()) {
            (Some(rejection), _) => {
                match self.client.is_lane_end_disputed(self.sender, self.get_position()).await {
                    true => Err(rejection.to_disputed_error()),
                    false => Err(LaneError::Rejected(rejection)),
                }
            }
            (None, []) => Ok(self.writer.get_progress()),
            _ => tokio::select! {
                result = self.writer.write_operations() => result,
                () = self.report_progress() => unreachable!("progress reports never end"),
            },
        };
        if let Ok(progress) = result
            && let Err(error) = self.verify_completion(progress).await
        {
            // A repetition would fail in the same way.
            let is_lasting =
                matches!(error.downcast_ref(), Some(VerificationError::BeforeCheckpoint(..)))
                    || error.downcast_ref().and_then(ClientError::get_code)
                        == Some(ErrorCode::Pruned);
            let message =
                format!("the nodes report all rows as finalized, but do not prove it: {error:#}");
            if is_lasting {
                bail!(LaneError::Undecided(format!(
                    "{message}. The transaction is too old for --genesis. Check it with `slotfin receipt \
                     fetch --archive` and `slotfin receipt verify --allow-retired-keys`, or omit --genesis \
                     with a node that you trust. Do not pay with another --name"
                )));
            }
            result = Err(LaneError::Undecided(message));
        }
        if let Ok(LaneProgress { height, .. }) = result {
            let height = (!is_repetition).then_some(height);
            check_requested_state(self.client, self.sender, self.operations, height).await?;
        }
        let summary =
            Summary::new(totals, self.writer.get_progress(), self.operations, result.err());
        self.options.output.print_verdict(&summary, &summary.format_text(), summary.to_exit_code())
    }

    async fn report_progress(&self) {
        let mut reported_count = None;
        loop {
            let applied_count = self.writer.get_progress().applied_count;
            if reported_count.replace(applied_count) != Some(applied_count) {
                eprintln!("finalized at least {applied_count} of {} rows", self.operations.len());
            }
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    }

    /// With `--genesis`: the last transaction applied at a digest that covers all earlier operations.
    /// Without it: no other node disputes that.
    async fn verify_completion(&self, progress: LaneProgress) -> anyhow::Result<()> {
        let end = self.start.add_operations(self.operations);
        let Some(trust) = self.options.get_trust() else {
            let has_rows = |node: Client| async move {
                let record = node.get_lane(self.sender, end.lane, Height(0)).await?;
                Ok(record.count > end.count || record.digest == end.digest)
            };
            ensure!(
                !self.client.is_result_disputed(has_rows).await,
                "one of them denies it; check --node"
            );
            return Ok(());
        };
        let id = progress.last_transaction_id.context("the lane has no last_transaction_id")?;
        let context = || format!("transaction {id}");
        let receipt = self.client.fetch_receipt(id).await.with_context(context)?;
        let kept = KeptCheckpoint::new(self.options.state_directory.clone());
        let transaction = trust
            .run_verifier(&kept, |verifier| verifier.verify_transaction(&receipt))?
            .with_context(context)?;
        let expected = (self.sender, end);
        let actual = (transaction.sender, LanePosition::after_transaction(&transaction));
        ensure!(actual == expected, "transaction {id} does not end with these rows");
        Ok(())
    }
}
