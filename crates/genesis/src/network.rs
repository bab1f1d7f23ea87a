//! Combines public files, stakes and opening balances into a new network's directory.

use std::{collections::HashMap, path::Path};

use anyhow::{Context as _, anyhow, bail, ensure};
use slotfin_crypto::{KeyError, ValidatorKeys};
use slotfin_types::{
    ChainSpec, Genesis, GenesisNode, GenesisValidator, Hash, NodeIndex, ProtocolVersion,
    ProverProfile, UnixMs, directories::create_directories,
};

use crate::{
    OpeningBalances, PublicNode, node_config::format_configs, public_file::create_file,
    write_accounts,
};

pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const ACCOUNTS_FILE: &str = "accounts.bin";

/// A node with its voting weight.
#[derive(Clone, Debug)]
pub struct StakedNode {
    /// The node's public file.
    pub node: PublicNode,
    /// The node's total stake, which is divided evenly among its validators.
    pub stake: u64,
}

/// The inputs of [`create_network`].
#[derive(Debug)]
pub struct NetworkSetup {
    /// The nodes, in the order of their indexes.
    pub nodes: Vec<StakedNode>,
    /// The accounts at height 0.
    pub balances: OpeningBalances,
    /// The version of epoch 0.
    pub protocol_version: ProtocolVersion,
    /// The start of slot 0.
    pub genesis_time_ms: UnixMs,
    /// The duration of a slot.
    pub slot_duration_ms: u64,
    /// The chain parameter, or `None` for its default.
    pub max_accounts: Option<u64>,
    /// The chain parameter, or `None` for its default.
    pub max_new_accounts_per_slot: Option<u64>,
    /// The chain parameter, or `None` for its default.
    pub max_unexpired_ids: Option<u64>,
    /// The cost model of proofs.
    pub prover_profile: ProverProfile,
    /// The API port of the first node on each host.
    pub api_port: u16,
}

/// Writes `genesis.json`, `accounts.bin` and each node's `<name>.toml` into `output_directory`.
/// Writes nothing if an input is invalid or one of these files exists.
pub fn create_network(setup: &NetworkSetup, output_directory: &Path) -> anyhow::Result<ChainSpec> {
    check_distinct_nodes(&setup.nodes)?;
    let configs = format_configs(&setup.nodes, setup.api_port)?;
    for name in [GENESIS_FILE, ACCOUNTS_FILE]
        .into_iter()
        .chain(configs.iter().map(|(name, _)| name.as_str()))
    {
        let path = output_directory.join(name);
        ensure!(!path.exists(), "{} exists; choose another output directory", path.display());
    }
    let draft = ChainSpec::new(draft_genesis(setup)?)?;
    slotfin_aggregation::check_viability(&draft.genesis, None, &draft.set)?;
    eprintln!("checking {} proofs of possession", draft.genesis.validators.len());
    check_possession(&draft)?;

    create_directories(output_directory)
        .with_context(|| format!("cannot create directory {}", output_directory.display()))?;
    let mut genesis = draft.genesis;
    genesis.accounts_hash =
        write_accounts(&output_directory.join(ACCOUNTS_FILE), genesis.account_count, |index| {
            setup.balances.accounts[index as usize]
        })?;
    for (name, text) in &configs {
        create_file(&output_directory.join(name), text)?;
    }
    create_file(
        &output_directory.join(GENESIS_FILE),
        &(serde_json::to_string_pretty(&genesis)? + "\n"),
    )?;
    Ok(ChainSpec::new(genesis)?)
}

fn check_distinct_nodes(nodes: &[StakedNode]) -> anyhow::Result<()> {
    let mut names_by_value = HashMap::new();
    for StakedNode { node, .. } in nodes {
        let identity = node.identity.to_string();
        for (field, value) in
            [("identity", &identity), ("name", &node.name), ("address", &node.address)]
        {
            if let Some(first_name) =
                names_by_value.insert((field, value.to_lowercase()), &node.name)
            {
                bail!("nodes {first_name} and {} have the same {field} {value}", node.name);
            }
        }
    }
    Ok(())
}

/// The genesis of `setup`, without its `accounts_hash`.
fn draft_genesis(setup: &NetworkSetup) -> anyhow::Result<Genesis> {
    let (mut nodes, mut validators) = (Vec::new(), Vec::new());
    for (node_index, StakedNode { node, stake }) in (0..).zip(&setup.nodes) {
        let stakes = crate::divide_stake(&node.name, *stake, node.validators.len())?;
        nodes.push(GenesisNode { name: node.name.clone(), identity: node.identity });
        validators.extend(stakes.zip(&node.validators).map(|(stake, validator)| {
            GenesisValidator {
                public_key: validator.public_key,
                proof_of_possession: validator.proof_of_possession,
                stake,
                node: NodeIndex(node_index),
            }
        }));
    }
    Ok(Genesis {
        format_version: Genesis::FORMAT_VERSION,
        protocol_version: setup.protocol_version,
        genesis_time_ms: setup.genesis_time_ms,
        prover_profile: setup.prover_profile,
        max_block_payments: Genesis::DEFAULT_MAX_BLOCK_PAYMENTS,
        slot_duration_ms: setup.slot_duration_ms,
        max_accounts: setup.max_accounts,
        max_new_accounts_per_slot: setup.max_new_accounts_per_slot,
        max_unexpired_ids: setup.max_unexpired_ids,
        account_count: setup.balances.accounts.len() as u64,
        accounts_hash: Hash::default(),
        nodes,
        validators,
    })
}

fn check_possession(spec: &ChainSpec) -> anyhow::Result<()> {
    ValidatorKeys::new(spec).map(drop).map_err(|error| {
        let (KeyError::InvalidPublicKey(index, _) | KeyError::InvalidProofOfPossession(index, _)) =
            error;
        let name = &spec.genesis.nodes[spec.genesis.validators[index].node.to_usize()].name;
        anyhow!("the public file of node {name} is invalid: in genesis, {error}")
    })
}
