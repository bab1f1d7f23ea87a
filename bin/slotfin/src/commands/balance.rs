//! `slotfin balance`: prints an account's finalized balance.

use std::{path::PathBuf, process::ExitCode};

use serde_json::json;
use slotfin_types::AccountKey;

use super::{client_options::NodeOptions, output::Output, pay::load_wallet};

/// The arguments of `slotfin balance`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    owner: Owner,
    #[command(flatten)]
    nodes: NodeOptions,
    #[command(flatten)]
    output: Output,
}

/// Selects an account.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Owner {
    /// The account: an address or 64 hex digits
    account: Option<AccountKey>,
    /// Use the account of this wallet file
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Use the account of this devnet wallet
    #[arg(long, value_name = "N")]
    devnet_wallet: Option<u64>,
}

impl Owner {
    /// The account that the arguments select.
    pub fn resolve_account(&self) -> anyhow::Result<AccountKey> {
        match self.account {
            Some(account) => Ok(account),
            None => Ok(load_wallet(self.key_file.as_ref(), self.devnet_wallet)?.get_account()),
        }
    }
}

/// Prints the balance.
pub fn run(Args { owner, nodes, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(nodes.run_with_client(async |client| {
        let account = owner.resolve_account()?;
        let response = client.get_balance(account).await?;
        let balance = response.balance.to_string();
        output.print_result(
            &json!({
                "account": account, "address": account.to_address(), "balance": balance,
                "height": response.height,
            }),
            &balance,
        )
    }))
}
