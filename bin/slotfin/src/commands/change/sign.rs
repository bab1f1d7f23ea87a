//! `slotfin change approve` and `accept`: add one signature to a change file.

use std::{
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context as _, anyhow, bail, ensure};
use slotfin_client::Client;
use slotfin_crypto::{IdentityKey, NodeSecrets};
use slotfin_types::{
    Change, ChangeSignature, Hash, NextQuorum, NodeIndex, NodeSignature,
    api::{HealthError, StatusResponse},
    set_summary::PendingChange,
};

use super::{
    file::{FileOptions, VerifiedChange, insert_signature, write_change},
    operator_file::PublicOperator,
    report::print_change,
};
use crate::commands::{key_options::KeyCommandOption, output::Output};

/// Lets a node learn of a change that was just submitted, load its keys and open its sessions.
const READINESS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The file is changed in place. Operators may sign separate copies, which `submit` merges.
#[derive(clap::Args)]
pub struct Args {
    /// The secret key file that signs
    #[arg(long, value_name = "FILE", required_unless_present = "key_command")]
    key: Option<PathBuf>,
    #[command(flatten)]
    key_command: KeyCommandOption,
    #[command(flatten)]
    options: FileOptions,
}

impl Args {
    fn read_secrets(&self) -> anyhow::Result<NodeSecrets> {
        self.key_command
            .select_source(self.key.as_ref())
            .context("--key is missing")?
            .read_secrets()
    }
}

/// The options of `approve`.
#[derive(clap::Args)]
pub struct ApproveArgs {
    #[command(flatten)]
    signing: Args,
    /// Add the public file of a new operator key to a change file of release 0.2.0, which lacks it
    #[arg(long = "operator-proof", value_name = "FILE")]
    operator_proofs: Vec<PathBuf>,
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

pub fn approve_change(args: &ApproveArgs, output: Output) -> anyhow::Result<ExitCode> {
    let (secrets, options) = (args.signing.read_secrets()?, &args.signing.options);
    options.nodes.run_with_client(async |client| {
        let mut verified = options.load_change(&client).await?;
        for path in &args.operator_proofs {
            let proof = PublicOperator::read_proven_file(path)?;
            if !verified.operator_proofs.contains(&proof) {
                verified.operator_proofs.push(proof);
            }
        }
        verified
            .check_new_keys()
            .with_context(|| format!("cannot approve {}", options.file.display()))?;
        let (public_key, epoch) = (secrets.get_identity(), verified.spec.epoch);
        let (node, _) = (verified.spec.set.iter_members())
            .find(|(_, member)| member.operator_key.0 == public_key.0)
            .with_context(|| {
                format!("--key has the key {public_key}, which is no operator key in epoch {epoch}")
            })?;
        let digest = Change::compute_approval_digest(&verified.signed.change.compute_id());
        insert_signature(&mut verified.signed.approvals, sign_digest(&secrets, node, digest));
        write_change(&options.file, &verified)?;
        print_change(&verified, output)
    })
}

pub fn accept_change(args: &AcceptArgs, output: Output) -> anyhow::Result<ExitCode> {
    let options = &args.signing.options;
    let node_count = options.nodes.split_nodes().len();
    ensure!(
        node_count == 1,
        "--node or SLOTFIN_NODES names {node_count} nodes, expected only the API of the accepting node"
    );
    let secrets = args.signing.read_secrets()?;
    options.nodes.run_with_client(async |client| {
        let mut verified = options.load_change(&client).await?;
        let (identity, id) = (secrets.get_identity(), verified.signed.change.compute_id());
        let node = verified.next_set.find_node(&identity).with_context(|| {
            format!("--key has the identity {identity}, which no node has after the change")
        })?;
        check_version(&client.get_node_status().await?, node, &verified)?;
        let unconnected_nodes =
            wait_for_readiness(&client, id, node, &verified, args.allow_missing_history).await?;
        verified.missing_sessions.insert(node, unconnected_nodes);
        verified.missing_sessions.retain(|_, nodes| !nodes.is_empty());
        let digest = Change::compute_acceptance_digest(&id);
        insert_signature(&mut verified.signed.acceptances, sign_digest(&secrets, node, digest));
        write_change(&options.file, &verified)?;
        print_change(&verified, output)
    })
}

/// A node without the next epoch's version exits at the handover.
fn check_version(
    status: &StatusResponse,
    node: NodeIndex,
    verified: &VerifiedChange,
) -> anyhow::Result<()> {
    let max_version = status.versions.max_protocol_version;
    match verified.signed.change.get_activated_version() {
        Some(version) if version > max_version => bail!(
            "the change activates protocol_version {version}, but node {node} supports at most \
             {max_version}; upgrade it first"
        ),
        _ => Ok(()),
    }
}

/// Returns the nodes of the next set with which `node` has no session.
async fn wait_for_readiness(
    client: &Client,
    id: Hash,
    node: NodeIndex,
    verified: &VerifiedChange,
    allows_missing_history: bool,
) -> anyhow::Result<Vec<NodeIndex>> {
    let deadline = Instant::now() + READINESS_TIMEOUT;
    loop {
        let result = check_readiness(client, id, node, verified, allows_missing_history).await;
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The chain halts if the accepting nodes cannot vote in the next epoch.
async fn check_readiness(
    client: &Client,
    id: Hash,
    node: NodeIndex,
    verified: &VerifiedChange,
    allows_missing_history: bool,
) -> anyhow::Result<Vec<NodeIndex>> {
    let pending = client.get_validators().await?.pending_change;
    let pending = pending.filter(|pending| pending.id == id).with_context(|| {
        format!("change {id} is not pending at --node; submit the approved change first")
    })?;
    ensure!(
        pending.next_node_index == Some(node),
        "--node does not hold the next keys of node {node}; name that node's own API, or set its \
         next_key_file and send it SIGHUP"
    );
    check_participation(&client.get_node_status().await?, node, allows_missing_history)?;
    check_sessions(&pending, node, verified).map(|()| pending.unconnected_nodes)
}

/// Closed admission is no obstacle, because a deferred change causes it and another one ends it.
fn check_participation(
    status: &StatusResponse,
    node: NodeIndex,
    allows_missing_history: bool,
) -> anyhow::Result<()> {
    // Otherwise the leaving nodes could be the last holders of the blocks that it lacks.
    let max_missing_blocks = if allows_missing_history { u64::MAX } else { 0 };
    status.check_participation(max_missing_blocks).map_err(|cause| {
        let advice = match cause {
            HealthError::MissingHistory(_) => {
                ", or set its chain.retained_blocks if its peers have pruned them, or pass \
                 --allow-missing-history if no node has them"
            }
            _ => "",
        };
        anyhow!(
            "node {node} is not ready: {cause}; accept once `slotfin status` exits with 0{advice}"
        )
    })
}

fn check_sessions(
    pending: &PendingChange,
    node: NodeIndex,
    VerifiedChange { signed, next_set, .. }: &VerifiedChange,
) -> anyhow::Result<()> {
    // A connected node may never become ready, so the accepting nodes must be a quorum by themselves.
    let mut accepting_nodes = signed.acceptances.iter().map(|acceptance| acceptance.node);
    if let Some(peer) = accepting_nodes.find(|peer| pending.unconnected_nodes.contains(peer)) {
        bail!(
            "node {node} has no session with node {peer}, which has accepted in this file; start \
             that node, and check network.advertise and network.peers of both"
        );
    }
    let (unconnected, connected): (Vec<_>, Vec<_>) =
        next_set.iter_members().partition(|(member, _)| pending.unconnected_nodes.contains(member));
    let connected = connected.iter().map(|(node, _)| node.to_usize()).collect();
    // Nobody could accept a rotation of all nodes first if only accepting nodes counted here.
    let quorum = NextQuorum::with_all_members(next_set);
    let membership = quorum.get_membership();
    let stake = membership.sum_node_stake(&connected);
    let names = unconnected.iter().map(|(node, member)| format!("{node} {:?}", member.name));
    ensure!(
        quorum.is_met_by(&connected),
        "node {node} and its sessions have stake {stake} of {} in the next set, less than two \
         thirds: it has no session with nodes {}; start them, and check network.advertise \
         and network.peers on both sides",
        membership.total_stake(),
        Vec::from_iter(names).join(", ")
    );
    Ok(())
}
