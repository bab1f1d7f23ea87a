//! `slotfin genesis`: creates a network's files from public files, stakes and opening balances.

use std::{path::PathBuf, process::ExitCode};

use serde_json::json;
use slotfin_genesis::{NetworkSetup, OpeningBalances, PublicNode, StakedNode, create_network};
use slotfin_node::Clock;
use slotfin_types::{ChainSpec, ProtocolVersion, ProverProfile, Stake, Timing};

use super::accept_checkpoint::REPETITION_WARNING;
use super::output::Output;

/// The arguments of `slotfin genesis`.
#[derive(clap::Args)]
pub struct Args {
    /// Each node's public file and total stake, such as north.public.json=1000; their order is
    /// part of the chain id
    #[arg(required = true, value_name = "FILE=STAKE", value_parser = parse_node_argument)]
    nodes: Vec<(PathBuf, u64)>,
    /// A CSV file with the columns account and balance
    #[arg(long, value_name = "FILE")]
    balances: PathBuf,
    /// The directory for genesis.json, accounts.bin and each node's NAME.toml
    #[arg(long = "out", value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
    /// Start of slot 0 in Unix milliseconds [default: now]
    #[arg(long, value_name = "MS")]
    genesis_time_ms: Option<u64>,
    /// Duration of a slot: 2000 to 12000
    #[arg(long, value_name = "MS", default_value_t = Timing::DEFAULT.slot_ms(), value_parser = clap::value_parser!(u64).range(Timing::SLOT_MS_RANGE))]
    slot_duration_ms: u64,
    /// Version of the rules; 6 enables transactions
    #[arg(long, value_name = "N", default_value_t = ProtocolVersion::NEW_CHAIN_DEFAULT)]
    protocol_version: ProtocolVersion,
    /// Limit on accounts [default: twice those in --balances, at least 4000000]
    #[arg(long, value_name = "N")]
    max_accounts: Option<u64>,
    /// Limit on the accounts created in a slot [default: 32768]
    #[arg(long, value_name = "N")]
    max_new_accounts_per_slot: Option<u64>,
    /// Limit on finalized payments that have not reached their expiry [default: 8388608]
    #[arg(long, value_name = "N")]
    max_unexpired_ids: Option<u64>,
    /// Cost model of proofs: reference, leanvm or leanmultisig
    #[arg(long, value_name = "NAME", default_value_t)]
    profile: ProverProfile,
    /// The API port in the configurations; further nodes on one host get the next ports
    #[arg(long, value_name = "P", default_value_t = 8100, value_parser = clap::value_parser!(u16).range(1..))]
    api_port: u16,
    #[command(flatten)]
    output: Output,
}

fn parse_node_argument(text: &str) -> Result<(PathBuf, u64), &'static str> {
    text.rsplit_once('=')
        .and_then(|(path, stake)| Some((path.into(), stake.parse().ok()?)))
        .ok_or("expected FILE=STAKE with an integer stake, such as north.public.json=1000")
}

/// Writes the network's files, and prints the values that the operators should compare.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.report_error(write_network(&args))
}

fn write_network(args: &Args) -> anyhow::Result<ExitCode> {
    let nodes = args
        .nodes
        .iter()
        .map(|(path, stake)| Ok(StakedNode { node: PublicNode::read_file(path)?, stake: *stake }));
    let setup = NetworkSetup {
        nodes: nodes.collect::<anyhow::Result<_>>()?,
        balances: OpeningBalances::read_file(&args.balances)?,
        protocol_version: args.protocol_version,
        genesis_time_ms: args.genesis_time_ms.unwrap_or_else(|| Clock::default().read_ms()),
        slot_duration_ms: args.slot_duration_ms,
        max_accounts: args.max_accounts,
        max_new_accounts_per_slot: args.max_new_accounts_per_slot,
        max_unexpired_ids: args.max_unexpired_ids,
        prover_profile: args.profile,
        api_port: args.api_port,
    };
    let spec = create_network(&setup, &args.output_directory)?;
    warn_about_stake(&spec);
    let ChainSpec { chain_id, genesis, membership, .. } = &spec;
    let (node_count, validator_count) = (membership.node_count(), membership.validator_count());
    let (account_count, total_balance) = (genesis.account_count, setup.balances.total_balance);
    let (total_stake, directory) =
        (membership.total_stake(), args.output_directory.to_string_lossy());
    args.output.print_result(
        &json!({
            "chain_id": chain_id, "genesis_time_ms": genesis.genesis_time_ms,
            "slot_duration_ms": genesis.slot_duration_ms,
            "protocol_version": genesis.protocol_version,
            "node_count": node_count, "validator_count": validator_count,
            "total_stake": total_stake.to_string(), "account_count": account_count,
            "total_balance": total_balance.to_string(), "output_directory": directory,
        }),
        &format!(
            "chain id  {chain_id}\n\
             nodes     {node_count}, with {validator_count} validators and stake {total_stake}\n\
             accounts  {account_count}, with total balance {total_balance}\n\
             wrote     genesis.json, accounts.bin and each node's NAME.toml in {directory}\n\
             Each operator puts NAME.key.json beside them, and runs:\n  \
             slotfin accept-checkpoint genesis --config NAME.toml\n  \
             slotfin node --config NAME.toml\n\
             {REPETITION_WARNING}"
        ),
    )
}

fn warn_about_stake(ChainSpec { genesis, membership, .. }: &ChainSpec) {
    for (index, node) in membership.iter_nodes().zip(&genesis.nodes) {
        if membership.get_node_stake(index) >= Stake(membership.total_stake().0.div_ceil(3)) {
            eprintln!(
                "warning: node {} has a third of stake or more, so it is a single point of failure",
                node.name
            );
        }
    }
}
