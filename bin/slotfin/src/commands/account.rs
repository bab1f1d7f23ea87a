//! `slotfin account`: prints an account's finalized state, or that of one of its lanes.

use std::process::ExitCode;

use serde_json::json;
use slotfin_client::Client;
use slotfin_types::{AccountKey, Height, LaneId, SignerSet};

use super::{balance::Owner, client_options::NodeOptions, output::Output, transaction::LaneName};

/// The arguments of `slotfin account`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    owner: Owner,
    /// Show the lane of the commands with this --name instead
    #[arg(long)]
    name: Option<LaneName>,
    /// Show this lane instead: 32 hex digits
    #[arg(long, value_name = "HEX", conflicts_with = "name")]
    lane: Option<LaneId>,
    #[command(flatten)]
    nodes: NodeOptions,
    #[command(flatten)]
    output: Output,
}

/// Prints the state.
pub fn run(Args { owner, name, lane, nodes, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(nodes.run_with_client(async |client| {
        let account = owner.resolve_account()?;
        match lane.or(name.map(|name| name.to_position().lane)) {
            Some(lane) => print_lane(&client, account, lane, output).await,
            None => print_account(&client, account, output).await,
        }
    }))
}

async fn print_account(
    client: &Client,
    account: AccountKey,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let response = client.get_balance(account).await?;
    let (address, balance, height) =
        (account.to_address(), response.balance.to_string(), response.height);
    let signers = response.signers.unwrap_or_else(|| SignerSet::from_account(account));
    let keys = String::from_iter(
        signers.keys.iter().map(|key| format!("\nsigner     {}", key.to_address())),
    );
    let text = format!(
        "address    {address}\nbalance    {balance}\nfrozen     {}\nheight     {height}\nthreshold  {}{keys}",
        if response.is_frozen { "yes" } else { "no" },
        signers.threshold
    );
    let value = json!({
        "account": account, "address": address, "balance": balance, "is_frozen": response.is_frozen,
        "signers": signers, "height": height,
    });
    output.print_result(&value, &text)
}

async fn print_lane(
    client: &Client,
    account: AccountKey,
    lane: LaneId,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let record = client.get_lane(account, lane, Height(0)).await?;
    let last_id = record.last_transaction_id.map_or("none".into(), |id| id.to_string());
    let text = format!(
        "lane              {lane}\noperations        {}\ndigest            {}\nlast transaction  {last_id}\nheight            {}",
        record.count, record.digest, record.height
    );
    let mut value = json!(record);
    value["lane"] = json!(lane);
    output.print_result(&value, &text)
}
