//! `--draft`: writes operations to a file that their signers sign offline.

use std::{path::PathBuf, process::ExitCode};

use anyhow::ensure;
use slotfin_client::{Client, Draft, DraftTerms, TransactionSigner};
use slotfin_types::AccountKey;

use super::{LaneRun, refuse_flags};
use crate::commands::{
    draft::{print_draft, write_draft},
    output::Output,
};

const DEFAULT_VALID_HOURS: u32 = 24;

#[derive(clap::Args)]
pub struct DraftOptions {
    /// Send nothing; write this new file for `slotfin draft sign`, with the signatures of any given keys
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
    /// For how long the draft can be signed and submitted [default: 24]
    #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u32).range(1..))]
    valid_hours: Option<u32>,
    /// Let only these keys sign the draft [default: each of the sender's signers]
    #[arg(long = "signer", value_name = "ACCOUNT")]
    candidates: Vec<AccountKey>,
}

/// The draft that a command writes.
pub struct DraftRequest {
    path: PathBuf,
    valid_hours: u32,
    candidates: Vec<AccountKey>,
}

impl DraftOptions {
    /// `None` without `--draft`.
    pub fn into_request(self) -> anyhow::Result<Option<DraftRequest>> {
        let Self { draft, valid_hours, candidates } = self;
        let Some(path) = draft else {
            let flags =
                [("--valid-hours", valid_hours.is_some()), ("--signer", !candidates.is_empty())];
            return refuse_flags("without --draft", &flags).map(|()| None);
        };
        let valid_hours = valid_hours.unwrap_or(DEFAULT_VALID_HOURS);
        Ok(Some(DraftRequest { path, valid_hours, candidates }))
    }
}

impl DraftRequest {
    pub async fn create_draft(
        &self,
        client: &Client,
        signer: &TransactionSigner,
        run: &LaneRun<'_>,
        output: Output,
    ) -> anyhow::Result<ExitCode> {
        let (sender, operations) = (signer.get_account(), run.get_remaining().to_vec());
        let signer_set = client.get_signer_set(sender).await?;
        let signer_subsets =
            DraftTerms::list_signer_subsets(&signer_set, &operations, &self.candidates);
        ensure!(
            !signer_subsets.is_empty(),
            "the keys of --signer do not meet the threshold of the sender ({}), or that of its new signers",
            signer_set.threshold
        );
        let (chain_id, first_expiry_slot) = client.choose_expiry_slot().await?;
        let status = client.get_node_status().await?;
        let valid_ms = u64::from(self.valid_hours) * 3_600_000;
        let valid_slots = valid_ms.div_ceil(status.slot_duration_ms.max(1));
        let mut draft = Draft::new(DraftTerms {
            chain_id,
            sender,
            position: run.get_position(),
            operations,
            first_expiry_slot,
            last_expiry_slot: first_expiry_slot
                .saturating_add(valid_slots.try_into().unwrap_or(u32::MAX)),
            signer_subsets,
        })?;
        ensure!(
            !run.is_atomic || draft.count_transactions() == 1,
            "the operations need {} transactions, so they cannot be atomic",
            draft.count_transactions()
        );
        // The account may be funded while the draft is signed.
        if let Err(error) = run.check_funds().await {
            eprintln!("warning: `slotfin draft submit` would now fail: {error:#}");
        }
        signer.get_keys().iter().try_for_each(|key| draft.add_signatures(key))?;
        write_draft(&self.path, &draft)?;
        print_draft(&draft, status.genesis_time_ms, status.slot_duration_ms, output)
    }
}
