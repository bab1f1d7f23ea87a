//! `slotfin set-signers`: replaces the keys that act for an account.

use std::process::ExitCode;

use slotfin_types::{AccountKey, Operation, SignerSet};

use super::transaction::{TransactionOptions, run_transaction};

/// The arguments of `slotfin set-signers`.
#[derive(clap::Args)]
#[command(mut_arg("name", |argument| argument.required(true)))]
pub struct Args {
    /// The 1 to 8 new keys. The account's own key signs afterwards only if it is among them
    #[arg(required = true, num_args = 1..=SignerSet::MAX_KEYS, value_name = "ACCOUNT")]
    keys: Vec<AccountKey>,
    /// How many of them must sign. So many must also sign this command, which shows that they exist
    #[arg(long, value_name = "COUNT")]
    threshold: u8,
    #[command(flatten)]
    options: TransactionOptions,
}

/// Sends the operation.
pub fn run(Args { keys, threshold, options }: Args) -> anyhow::Result<ExitCode> {
    run_transaction(options, |_, _| vec![Operation::SetSigners(SignerSet::new(keys, threshold))])
}
