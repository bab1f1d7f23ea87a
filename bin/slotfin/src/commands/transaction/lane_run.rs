//! One command's use of a lane: reads it, writes the remaining operations, and proves the result.

use std::{process::ExitCode, time::Duration};

use anyhow::{Context as _, ensure};
use slotfin_client::{
    Client, LaneError, LaneOptions, LanePosition, LaneProgress, LaneSigner, LaneWriter,
};
use slotfin_types::{AccountKey, Height, Operation};

use super::{
    SettlementOptions,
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
        Ok(run)
    }

    /// Reads the lane again, as of `min_height` or later.
    pub async fn read_lane(&self, min_height: Height) -> anyhow::Result<()> {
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

    /// Sends the remaining operations, and prints a summary.
    pub async fn write_operations(self) -> anyhow::Result<ExitCode> {
        let totals = self.compute_totals();
        let mut result = match self.get_remaining() {
            [] => Ok(self.writer.get_progress()),
            _ => tokio::select! {
                result = self.writer.write_operations() => result,
                () = self.report_progress() => unreachable!("progress reports never end"),
            },
        };
        if let Ok(progress) = result
            && let Err(error) = self.verify_completion(progress).await
        {
            let message =
                format!("the nodes report all rows as finalized, but do not prove it: {error:#}");
            result = Err(LaneError::Undecided(message));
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
    async fn verify_completion(&self, progress: LaneProgress) -> anyhow::Result<()> {
        let Some(trust) = self.options.get_trust() else { return Ok(()) };
        let id = progress.last_transaction_id.context("the lane has no last_transaction_id")?;
        let receipt = self.client.fetch_receipt(id).await?;
        let kept = KeptCheckpoint::new(self.options.state_directory.clone());
        let transaction =
            trust.run_verifier(&kept, |verifier| verifier.verify_transaction(&receipt))??;
        let expected = (self.sender, self.start.add_operations(self.operations));
        let actual = (transaction.sender, LanePosition::after_transaction(&transaction));
        ensure!(actual == expected, "transaction {id} does not end with these rows");
        Ok(())
    }
}
