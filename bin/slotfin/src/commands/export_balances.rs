//! `slotfin export-balances`: the verified balances of a stopped node, for an audit or a new genesis.

use std::{fmt::Write as _, path::PathBuf, process::ExitCode};

use anyhow::{Context as _, ensure};
use rayon::prelude::*;
use serde_json::json;
use slotfin_ledger::FinalizedState;
use slotfin_node::{load_genesis_state, rebuild_final_state};
use slotfin_storage::{ChainReader, DataDirectory};
use slotfin_types::{AccountKey, SignerSet, directories::create_directories};

use super::{
    data_options::{ChainOptions, open_for_reading},
    output::Output,
    output_file::write_output_file,
    verify_data::create_proof_verifier,
};

/// The arguments of `slotfin export-balances`.
#[derive(clap::Args)]
pub struct Args {
    /// The directory for balances.csv, which `slotfin genesis --balances` accepts, and restricted.csv
    #[arg(long = "out", value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
    #[command(flatten)]
    data: ChainOptions,
    #[command(flatten)]
    output: Output,
}

/// The rows of one CSV file.
#[derive(Default)]
struct AccountTable {
    rows: String,
    account_count: u64,
    total_balance: u64,
}

/// The columns `reason`, `threshold` and `signers` of an account that a new genesis would give to its
/// address key, or would refuse.
fn describe_restriction(
    state: &FinalizedState,
    key: &AccountKey,
    is_key_valid: bool,
) -> Option<String> {
    let signers =
        Some(state.get_signer_set(key)).filter(|set| *set != SignerSet::from_account(*key));
    let reasons = [
        state.is_frozen(key).then_some("frozen"),
        signers.as_ref().map(|_| "signers"),
        (!is_key_valid).then_some("invalid_key"),
    ];
    let reasons = Vec::from_iter(reasons.into_iter().flatten());
    let signers = signers.map_or(",".into(), |SignerSet { keys, threshold }| {
        format!("{threshold},{}", Vec::from_iter(keys.iter().map(AccountKey::to_address)).join(" "))
    });
    (!reasons.is_empty()).then(|| format!(",{},{signers}", reasons.join(" ")))
}

/// The ordinary accounts and the restricted ones, each in the order of their creation.
fn list_accounts(state: &FinalizedState) -> [AccountTable; 2] {
    let keys = Vec::from_iter(state.iter_account_keys(0));
    let mut tables = <[AccountTable; 2]>::default();
    for keys in keys.chunks(1 << 17) {
        let describe_account = |(key, is_key_valid): (&AccountKey, bool)| {
            (
                key.to_address(),
                state.get_balance(key),
                describe_restriction(state, key, is_key_valid),
            )
        };
        for (address, balance, restriction) in keys
            .par_iter()
            .zip(slotfin_crypto::find_valid_accounts(keys))
            .map(describe_account)
            .collect::<Vec<_>>()
        {
            let table = &mut tables[usize::from(restriction.is_some())];
            _ = writeln!(table.rows, "{address},{balance}{}", restriction.unwrap_or_default());
            table.account_count += 1;
            table.total_balance += balance;
        }
    }
    tables
}

/// Verifies the state and writes both files.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.report_error(export_balances(args))
}

fn export_balances(Args { output_directory, data, output }: Args) -> anyhow::Result<ExitCode> {
    let (files, spec, sets) = data.load_chain()?;
    let directory = DataDirectory::open_existing(open_for_reading(&files.data_dir)?, &spec)?;
    let reader = ChainReader::open_read_only(&directory)?;
    let (tip, is_proof_valid) =
        (reader.get_tip(), create_proof_verifier(sets.clone(), &files.data_dir)?);
    let (height, root) = (tip.height, tip.compute_root());
    ensure!(
        tip == spec.genesis_header
            || reader
                .get_finality()
                .is_some_and(|it| it.checkpoint.root == root && is_proof_valid(&it)),
        "the finalized block at height {height} has no valid finality proof; run `slotfin verify-data`"
    );
    let seed = rand::random();
    let load_genesis = || load_genesis_state(&files.accounts_file, &spec, seed);
    let ledger = rebuild_final_state(&sets, &directory, &reader, seed, load_genesis)
        .map_err(anyhow::Error::msg)
        .with_context(|| format!("cannot verify the state at height {height}"))?;
    let (state_root, state) = (ledger.take_snapshot().compute_state_root(), ledger.get_reader());
    let [ordinary, restricted] = list_accounts(&state.lock_state());
    create_directories(&output_directory)
        .with_context(|| format!("cannot create directory {}", output_directory.display()))?;
    let mut text = format!(
        "height      {height}\nroot        {root}\nstate root  {state_root}\ntotal       {}",
        ordinary.total_balance + restricted.total_balance
    );
    let mut result = json!({
        "height": height, "root": root, "state_root": state_root,
        "total_balance": (ordinary.total_balance + restricted.total_balance).to_string(),
    });
    // A failure must not leave the balances without the accounts that they omit.
    for (name, extra_columns, AccountTable { rows, account_count, total_balance }) in
        [("restricted", ",reason,threshold,signers", &restricted), ("balances", "", &ordinary)]
    {
        let (path, csv) = (
            output_directory.join(format!("{name}.csv")),
            format!("account,balance{extra_columns}\n{rows}"),
        );
        write_output_file(&path, &csv, "this export", |old_text| old_text == csv)?;
        let file = path.display().to_string();
        text += &format!("\nwrote       {file}: {account_count} accounts with {total_balance}");
        result[name] = json!({ "file": file, "account_count": account_count, "total_balance": total_balance.to_string() });
    }
    if restricted.account_count > 0 {
        eprintln!(
            "warning: balances.csv omits the {} accounts of restricted.csv, which are frozen, have signers or have an invalid key",
            restricted.account_count
        );
    }
    output.print_result(&result, &text)
}
