//! `slotfin status`: prints the status of a payment, or of a node.

use std::process::ExitCode;

use slotfin_types::{
    PaymentId,
    api::{Diagnosis, StatusResponse},
};

use super::{
    client_options::{NodeOptions, WaitOptions, report_undecided},
    output::Output,
};

/// The arguments of `slotfin status`.
#[derive(clap::Args)]
pub struct Args {
    /// A payment id [default: show the node, with exit code 1 if it has a diagnosis]
    #[arg(required_if_eq("wait", "true"))]
    id: Option<PaymentId>,
    #[command(flatten)]
    waiting: WaitOptions,
    #[command(flatten)]
    nodes: NodeOptions,
    #[command(flatten)]
    output: Output,
}

/// Prints the status.
pub fn run(Args { id, waiting, nodes, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(nodes.run_with_client(async |client| match id {
        Some(id) if waiting.wait => {
            let result = waiting.apply_timeout(&client, id, client.wait_for_payment(id)).await;
            output.print_payment(&result.unwrap_or_else(|cause| report_undecided(id, cause)), true)
        }
        Some(id) => output.print_payment(&client.get_payment_status(id).await?, false),
        None => {
            let status = client.get_node_status().await?;
            output.print_result(&status, &format_node_status(&status))?;
            Ok(if status.is_ready() && !status.is_stale && status.diagnosis.is_none() {
                ExitCode::SUCCESS
            } else {
                ExitCode::FAILURE
            })
        }
    }))
}

fn format_node_status(status: &StatusResponse) -> String {
    let progress = status.sync_progress.as_ref().map(|progress| {
        format!(" ({}: {} of {})", progress.stage, progress.completed_count, progress.total_count)
    });
    let staleness = if status.is_ready() && status.is_stale { ", but stale" } else { "" };
    let finalized = status.finalized;
    let lag_slots = status.current_slot.0.saturating_sub(finalized.checkpoint_slot.0);
    let rows = [
        ("chain id", status.chain_id.to_string()),
        ("node", status.node_index.map_or("observer".into(), |index| index.to_string())),
        ("state", format!("{}{staleness}{}", status.sync_state, progress.unwrap_or_default())),
        (
            "signing",
            status
                .signing_blocker
                .as_ref()
                .map_or("yes".into(), |blocker| format!("no: {blocker}")),
        ),
        ("data loss", status.data_loss.clone().unwrap_or("no".into())),
        ("epoch", format!("{}, finalized in {}", status.epoch, finalized.epoch)),
        ("slot", status.current_slot.to_string()),
        ("head", format!("height {}, slot {}", status.head.height, status.head.slot)),
        (
            "finalized",
            format!("height {}, slot {}, lag {lag_slots}", finalized.height, finalized.slot),
        ),
        ("checkpoint", finalized.root.to_string()),
        ("live stake", format!("{} of {}", status.live_stake, status.total_stake)),
        ("clock offset", format!("{} ms", status.clock_offset_ms)),
    ];
    let text = rows.map(|(label, value)| format!("{label:<14}{}", value.escape_debug())).join("\n");
    let Some(Diagnosis { code, message }) = &status.diagnosis else { return text };
    format!("{text}\ndiagnosis     {}: {}", code.escape_debug(), message.escape_debug())
}
