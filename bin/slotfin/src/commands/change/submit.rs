//! `slotfin change submit`: merges the copies of a change file, and sends the result to a node.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context as _, ensure};
use serde_json::json;
use slotfin_client::Client;
use slotfin_types::{
    Change, Genesis, Membership, NextQuorum, NodeIndex, SignedChange,
    session_graph::{SessionGraph, find_connected_quorum, format_unconnected_pairs},
};

use super::file::{ChangeFile, insert_signature, read_change};
use crate::commands::{client_options::NodeOptions, output::Output};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An accepted change normally takes effect within 3 slots.
const WAIT_TIMEOUT_SLOTS: u32 = 60;
const QUORUM_CONDITION: &str = ". It waits while the reachable nodes are no quorum of the new set, \
    in which a node with new keys counts only if it has accepted";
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

fn merge_files(paths: &[PathBuf]) -> anyhow::Result<ChangeFile> {
    let ChangeFile { signed: mut merged, missing_sessions: mut merged_sessions, operator_proofs } =
        read_change(&paths[0])?;
    for path in &paths[1..] {
        let ChangeFile { signed, mut missing_sessions, .. } = read_change(path)?;
        let SignedChange { change, approvals, acceptances } = signed;
        let [first, other] = [paths[0].display(), path.display()];
        ensure!(change == merged.change, "{first} and {other} hold different changes");
        approvals.into_iter().for_each(|entry| insert_signature(&mut merged.approvals, entry));
        for entry in acceptances {
            let nodes = missing_sessions.remove(&entry.node).unwrap_or_default();
            if merged.acceptances.iter().any(|known| known.node == entry.node) {
                // The node has accepted in several copies. A session that either one has seen counts.
                merged_sessions.entry(entry.node).or_default().retain(|node| nodes.contains(node));
            } else {
                merged_sessions.insert(entry.node, nodes);
            }
            insert_signature(&mut merged.acceptances, entry);
        }
    }
    Ok(ChangeFile { signed: merged, missing_sessions: merged_sessions, operator_proofs })
}

/// Fails if the acceptances would start the next epoch, but their nodes could not finalize by themselves.
/// Two nodes count as connected unless each lacked the session when it accepted.
async fn check_accepting_nodes(client: &Client, file: &ChangeFile) -> anyhow::Result<()> {
    let ChangeFile { signed, missing_sessions, .. } = file;
    let lacks_session = |node: NodeIndex, peer| {
        missing_sessions.get(&node).is_some_and(|nodes| nodes.contains(&peer))
    };
    let nodes = signed.acceptances.iter().map(|acceptance| acceptance.node);
    let list_sessions = |node| {
        let peers = nodes
            .clone()
            .filter(|peer| !(lacks_session(node, *peer) && lacks_session(*peer, node)));
        (node.to_usize(), peers.map(NodeIndex::to_usize).collect())
    };
    let graph: SessionGraph = nodes.clone().map(list_sessions).collect();
    if graph.values().all(|peers| peers.len() == graph.len()) {
        return Ok(());
    }
    let pending = client.get_validators().await?.pending_change;
    let id = signed.change.compute_id();
    let pending = pending.filter(|pending| pending.id == id).with_context(|| {
        format!("change {id} is not pending at --node; first submit a copy without acceptances")
    })?;
    let stakes = pending.next_set.nodes.iter().map(|member| (member.node, member.stake));
    let membership = Membership::from_hosts(Genesis::MAX_NODES, stakes);
    let accepting_nodes = graph.keys().copied().collect();
    let is_accepted = membership.exceeds_two_thirds(membership.sum_node_stake(&accepting_nodes));
    let quorum = NextQuorum::new(membership, accepting_nodes);
    ensure!(
        !is_accepted || !find_connected_quorum(|nodes| quorum.is_met_by(nodes), &graph).is_empty(),
        "the accepting nodes are no connected quorum of the next set, so the chain could halt; these \
         had no session when they accepted: {}. Connect them, and accept again on one of each pair",
        format_unconnected_pairs(&graph)
    );
    Ok(())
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
    let file = merge_files(&args.files)?;
    let signed = &file.signed;
    let (change, id) = (&signed.change, signed.change.compute_id());
    args.nodes.run_with_client(async |client| {
        let is_in_effect = has_taken_effect(&client, change).await?;
        if !is_in_effect {
            check_accepting_nodes(&client, &file).await?;
        }
        let is_accepted = is_in_effect || client.submit_change(signed).await?.is_accepted;
        let condition = match change.get_activated_version() {
            Some(_) => ACTIVATION_CONDITION,
            None => QUORUM_CONDITION,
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
