//! `slotfin change submit`: merges the copies of a change file, and sends the result to a node.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context as _, ensure};
use serde_json::json;
use slotfin_client::Client;
use slotfin_types::{Change, SignedChange};

use super::file::{insert_signature, read_change};
use crate::commands::{client_options::NodeOptions, output::Output};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An accepted change normally takes effect within 3 slots.
const WAIT_TIMEOUT_SLOTS: u32 = 60;
const ACTIVATION_CONDITION: &str = ". It waits while live nodes without its protocol_version hold over \
    a sixth of stake, or those with it at most two thirds; `slotfin status` lists the older nodes";

/// Submitting a change again is harmless.
#[derive(clap::Args)]
pub struct Args {
    /// The change file, or copies of it with different signatures
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Wait until the new validator set has finalized a checkpoint; the change must be accepted
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    nodes: NodeOptions,
}

fn merge_files(paths: &[PathBuf]) -> anyhow::Result<SignedChange> {
    let mut merged = read_change(&paths[0])?;
    for path in &paths[1..] {
        let SignedChange { change, approvals, acceptances } = read_change(path)?;
        let [first, other] = [paths[0].display(), path.display()];
        ensure!(change == merged.change, "{first} and {other} hold different changes");
        approvals.into_iter().for_each(|entry| insert_signature(&mut merged.approvals, entry));
        acceptances.into_iter().for_each(|entry| insert_signature(&mut merged.acceptances, entry));
    }
    Ok(merged)
}

/// Whether `change` has ended its epoch. Fails if another change has.
async fn has_taken_effect(client: &Client, change: &Change) -> anyhow::Result<bool> {
    let handovers = client.fetch_handovers(change.epoch).await?;
    let Some(handover) = handovers.first() else { return Ok(false) };
    ensure!(
        handover.change.change == *change,
        "change {} has ended epoch {}; propose this one again",
        handover.change.change.compute_id(),
        change.epoch
    );
    Ok(true)
}

async fn wait_for_next_epoch(client: &Client, change: &Change) -> anyhow::Result<()> {
    while client.get_node_status().await?.finalized.epoch <= change.epoch
        || !has_taken_effect(client, change).await?
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub fn submit_change(args: &Args, output: Output) -> anyhow::Result<ExitCode> {
    let signed = merge_files(&args.files)?;
    let (change, id) = (&signed.change, signed.change.compute_id());
    args.nodes.run_with_client(async |client| {
        let is_in_effect = has_taken_effect(&client, change).await?;
        let is_accepted = is_in_effect || client.submit_change(&signed).await?.is_accepted;
        let condition = match change.get_activated_version().filter(|_| !is_in_effect) {
            Some(_) => ACTIVATION_CONDITION,
            None => "",
        };
        if args.wait {
            ensure!(is_accepted, "change {id} is pending, but has too few acceptances for --wait");
            let timeout = client.get_slot_duration() * WAIT_TIMEOUT_SLOTS;
            let result = tokio::time::timeout(timeout, wait_for_next_epoch(&client, change)).await;
            result.ok().with_context(|| {
                format!("the next epoch has no finality after {timeout:?}; change {id} stays valid{condition}")
            })??;
        }
        let (status, explanation) = match (is_in_effect || args.wait, is_accepted) {
            (true, _) => ("finalized", "it is in effect".into()),
            (false, true) => ("accepted", format!("it takes effect with the next finalized block{condition}")),
            (false, false) => ("approved", "start the joining nodes, accept, and submit again".into()),
        };
        output.print_result(
            &json!({ "id": id, "status": status, "next_epoch": change.epoch + 1 }),
            &format!("change {id} is {status}: {explanation}"),
        )
    })
}
