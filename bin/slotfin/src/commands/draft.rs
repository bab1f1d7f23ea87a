//! `slotfin draft`: shows, signs, merges and submits the file that `--draft` has written.

use std::{
    collections::BTreeSet,
    fs::File,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context as _, ensure};
use jiff::Timestamp;
use serde_json::json;
use slotfin_client::{Draft, DraftTerms, LaneError};
use slotfin_node::read_genesis;
use slotfin_types::{AccountKey, Slot, UnixMs};

use super::{
    output::Output,
    output_file::write_output_file,
    pay::load_wallet,
    transaction::{LaneRun, SettlementOptions, describe_operation, sum_amounts},
    trust_options::read_json,
};

/// A subcommand of `slotfin draft`.
#[derive(clap::Subcommand)]
pub enum Action {
    /// Print what a draft does and who has signed it; needs no node
    Show(FileArgs),
    /// Add a key's signatures to a draft, in place; needs no node
    Sign(SignArgs),
    /// Combine the signatures of several copies; needs no node
    Merge(MergeArgs),
    /// Send a draft that has enough signatures, and wait. Safe to repeat
    Submit(SubmitArgs),
}

#[derive(clap::Args)]
pub struct FileArgs {
    /// The draft
    file: PathBuf,
    /// The chain's genesis.json, from a source that you trust. It gives the chain id and the clock
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct SignArgs {
    #[command(flatten)]
    draft: FileArgs,
    /// The signer's wallet file
    #[arg(long, value_name = "FILE", required_unless_present = "devnet_wallet")]
    key_file: Option<PathBuf>,
    /// Sign with this devnet wallet
    #[arg(long, value_name = "N", conflicts_with = "key_file")]
    devnet_wallet: Option<u64>,
}

#[derive(clap::Args)]
pub struct MergeArgs {
    /// The copies
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Write the result to this file, which may be one of them
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct SubmitArgs {
    /// The draft, or several copies with different signatures
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    settlement: SettlementOptions,
}

/// Runs `action`.
pub fn run(action: Action) -> anyhow::Result<ExitCode> {
    match action {
        Action::Show(args) => args.output.report_error(update_draft(&args, |_| Ok(()))),
        Action::Sign(SignArgs { draft: args, key_file, devnet_wallet }) => {
            let _lock = lock_parent_directory(&args.file);
            args.output.report_error(update_draft(&args, |draft| {
                draft.add_signatures(&load_wallet(key_file.as_ref(), devnet_wallet)?)?;
                write_draft(&args.file, draft)
            }))
        }
        Action::Merge(args) => args.output.report_error(merge_drafts(&args)),
        Action::Submit(mut args) => {
            let result = submit_draft(&mut args);
            args.settlement.report_error(result)
        }
    }
}

/// Keeps concurrent updates of a draft from losing signatures. An update replaces the file, so the lock
/// is on its directory. `None` if the file does not exist, or its file system has no locks.
fn lock_parent_directory(path: &Path) -> Option<File> {
    let directory = File::open(path.canonicalize().ok()?.parent()?).ok()?;
    directory.lock().ok().map(|()| directory)
}

/// Verifies the signatures of each file, and merges them.
fn read_drafts(paths: &[PathBuf]) -> anyhow::Result<Draft> {
    let describe_failure = |path: &Path| format!("cannot load the draft {}", path.display());
    let (first_path, other_paths) = paths.split_first().context("expected a draft")?;
    let mut draft: Draft = read_json(first_path).with_context(|| describe_failure(first_path))?;
    for path in other_paths {
        let result = read_json(path).and_then(|copy| Ok(draft.merge_signatures(copy)?));
        result.with_context(|| describe_failure(path))?;
    }
    Ok(draft)
}

/// The keys that may sign, each once.
fn list_keys(draft: &Draft) -> BTreeSet<AccountKey> {
    draft.get_terms().signer_subsets.iter().flatten().copied().collect()
}

/// Replaces only a copy of `draft` that has no other signatures.
pub fn write_draft(path: &Path, draft: &Draft) -> anyhow::Result<()> {
    let text = serde_json::to_string_pretty(draft)? + "\n";
    write_output_file(path, &text, "an earlier copy of this draft", |old_text| {
        serde_json::from_str(old_text).is_ok_and(|old: Draft| {
            old.get_terms() == draft.get_terms()
                && list_keys(draft).iter().all(|key| draft.has_signed(key) || !old.has_signed(key))
        })
    })
}

fn update_draft(
    args: &FileArgs,
    update: impl FnOnce(&mut Draft) -> anyhow::Result<()>,
) -> anyhow::Result<ExitCode> {
    let (mut draft, spec) =
        (read_drafts(std::slice::from_ref(&args.file))?, read_genesis(&args.genesis)?);
    let (actual, expected) = (draft.get_terms().chain_id, spec.chain_id);
    ensure!(actual == expected, "the draft has chain_id {actual}, but --genesis has {expected}");
    update(&mut draft)?;
    print_draft(
        &draft,
        spec.clock.get_slot_start(Slot(0)),
        spec.clock.timing.slot_ms(),
        args.output,
    )
}

fn describe_signatures(draft: &Draft) -> String {
    let lines = list_keys(draft).into_iter().map(|key| {
        format!(
            "{:<13}{}\n",
            if draft.has_signed(&key) { "signed" } else { "not signed" },
            key.to_address()
        )
    });
    String::from_iter(lines)
        + match draft.find_complete_subset() {
            Some(_) => "the draft is complete; send it with `slotfin draft submit`",
            None => "the draft needs more signatures",
        }
}

/// Prints all terms and the signers.
pub fn print_draft(
    draft: &Draft,
    genesis_time_ms: UnixMs,
    slot_duration_ms: u64,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let terms @ DraftTerms { chain_id, sender, position, operations, .. } = draft.get_terms();
    let end_time_ms = genesis_time_ms + (u64::from(terms.last_expiry_slot) + 1) * slot_duration_ms;
    let end_time = Timestamp::from_millisecond(end_time_ms.try_into()?)?;
    let (fingerprint, total) = (terms.compute_fingerprint(), sum_amounts(operations));
    let rows = (1..)
        .zip(operations)
        .map(|(row, operation)| format!("row {row:<9}{}\n", describe_operation(operation)));
    let text = format!(
        "{}total        {total}, in {} transactions\nsender       {}\nchain        {chain_id}\n\
         lane         {}, after {} operations\nvalid until  {end_time:.0}\nfingerprint  {fingerprint}\n{}",
        String::from_iter(rows),
        draft.count_transactions(),
        sender.to_address(),
        position.lane,
        position.count,
        describe_signatures(draft),
    );
    let value = json!({
        "terms": terms, "total": total.to_string(), "valid_until_ms": end_time_ms, "fingerprint": fingerprint,
        "signed_by": Vec::from_iter(list_keys(draft).into_iter().filter(|key| draft.has_signed(key))),
        "is_complete": draft.find_complete_subset().is_some(),
    });
    output.print_result(&value, &text)
}

fn merge_drafts(args: &MergeArgs) -> anyhow::Result<ExitCode> {
    let _lock = lock_parent_directory(&args.output_file);
    let draft = read_drafts(&args.files)?;
    write_draft(&args.output_file, &draft)?;
    let value = json!({ "is_complete": draft.find_complete_subset().is_some() });
    args.output.print_result(&value, &describe_signatures(&draft))
}

fn submit_draft(SubmitArgs { files, settlement }: &mut SubmitArgs) -> anyhow::Result<ExitCode> {
    let draft = read_drafts(files)?;
    ensure!(
        draft.find_complete_subset().is_some(),
        "nothing was sent\n{}",
        describe_signatures(&draft)
    );
    let DraftTerms { chain_id, sender, position, operations, .. } = draft.get_terms();
    settlement.load_genesis()?;
    settlement.nodes.require_chain(*chain_id)?;
    settlement.nodes.run_with_client(async |client| {
        let signers = client.get_signer_set(*sender).await.map_err(|error| {
            LaneError::Undecided(format!(
                "nothing was sent, but an earlier command may have paid; cannot read the signers: {error}"
            ))
        })?;
        let (signer, is_atomic) = (draft.select_signatures(&signers), draft.count_transactions() == 1);
        let run = LaneRun::start(&client, settlement, &signer, *position, operations, is_atomic).await?;
        run.write_operations().await
    })
}
