//! `slotfin change approve` and `accept`: add one signature to a change file.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context as _, ensure};
use slotfin_client::Client;
use slotfin_crypto::{IdentityKey, NodeSecrets};
use slotfin_types::{Change, ChangeSignature, Hash, NodeIndex, NodeSignature};

use super::{
    file::{FileOptions, insert_signature, write_change},
    report::print_change,
};
use crate::commands::output::Output;

/// The file is changed in place. Operators may sign separate copies, which `submit` merges.
#[derive(clap::Args)]
pub struct Args {
    /// The secret key file that signs
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    options: FileOptions,
}

/// The options of `accept`.
#[derive(clap::Args)]
pub struct AcceptArgs {
    #[command(flatten)]
    signing: Args,
    /// Accept although the node lacks finalized blocks, if no leaving node has them either
    #[arg(long)]
    allow_missing_history: bool,
}

fn sign_digest(secrets: &NodeSecrets, node: NodeIndex, digest: Hash) -> NodeSignature {
    let key = IdentityKey::from_seed(secrets.get_identity_seed());
    NodeSignature { node, signature: ChangeSignature(key.sign_root(&digest)) }
}

pub fn approve_change(Args { key, options }: &Args, output: Output) -> anyhow::Result<ExitCode> {
    let secrets = NodeSecrets::read_file(key)?;
    options.nodes.run_with_client(async |client| {
        let mut verified = options.load_change(&client).await?;
        let (public_key, epoch) = (secrets.get_identity(), verified.spec.epoch);
        let (node, _) = (verified.spec.set.iter_members())
            .find(|(_, member)| member.operator_key.0 == public_key.0)
            .with_context(|| {
                format!("--key has the key {public_key}, which is no operator key in epoch {epoch}")
            })?;
        let digest = Change::compute_approval_digest(&verified.signed.change.compute_id());
        insert_signature(&mut verified.signed.approvals, sign_digest(&secrets, node, digest));
        write_change(&options.file, &verified.signed)?;
        print_change(&verified, output)
    })
}

pub fn accept_change(args: &AcceptArgs, output: Output) -> anyhow::Result<ExitCode> {
    let Args { key, options } = &args.signing;
    let secrets = NodeSecrets::read_file(key)?;
    options.nodes.run_with_client(async |client| {
        let mut verified = options.load_change(&client).await?;
        let (identity, id) = (secrets.get_identity(), verified.signed.change.compute_id());
        let node = verified.next_set.find_node(&identity).with_context(|| {
            format!("--key has the identity {identity}, which no node has after the change")
        })?;
        check_readiness(&client, id, node, args.allow_missing_history).await?;
        let digest = Change::compute_acceptance_digest(&id);
        insert_signature(&mut verified.signed.acceptances, sign_digest(&secrets, node, digest));
        write_change(&options.file, &verified.signed)?;
        print_change(&verified, output)
    })
}

/// The chain halts if the accepting nodes cannot vote in the next epoch.
async fn check_readiness(
    client: &Client,
    id: Hash,
    node: NodeIndex,
    allows_missing_history: bool,
) -> anyhow::Result<()> {
    let pending = client.get_validators().await?.pending_change;
    let pending = pending.filter(|pending| pending.id == id).with_context(|| {
        format!("change {id} is not pending at --node; submit the approved change first")
    })?;
    ensure!(
        pending.next_node_index == Some(node),
        "--node does not hold the next keys of node {node}; name that node's own API, or set its \
         next_key_file and send it SIGHUP"
    );
    let status = client.get_node_status().await?;
    ensure!(
        status.is_ready() && !status.is_stale,
        "node {node} has sync_state {:?} and is_stale {}; accept once it is ready and current",
        status.sync_state,
        status.is_stale
    );
    // Otherwise the leaving nodes could be the last holders of the blocks that it lacks.
    ensure!(
        allows_missing_history || status.sync_progress.is_none(),
        "node {node} is still downloading finalized blocks; accept once its sync_progress is null, \
         or set its chain.retained_blocks if its peers have pruned them, or pass \
         --allow-missing-history if no node has them"
    );
    Ok(())
}
