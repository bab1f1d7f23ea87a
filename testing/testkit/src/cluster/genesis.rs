//! Generates a devnet's genesis and accounts, or reopens them. Equal settings and an equal
//! genesis time give equal files on every machine.

use std::sync::Arc;

use anyhow::{bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use slotfin_crypto::{NodeSecrets, WalletKey, compute_devnet_balance};
use slotfin_genesis::write_accounts;
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_types::{
    ChainSpec, Genesis, GenesisNode, GenesisValidator, NodeIndex, UnixMs, ValidatorIndex,
};

use super::Layout;
use crate::{
    files::{read_json, write_json},
    fleet::Fleet,
    runtime::read_clock_ms,
    scenario::NetworkSettings,
};

/// What a devnet's genesis is derived from. Its file marks a directory as a devnet's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChainSettings {
    pub(crate) seed: u64,
    pub(crate) network: NetworkSettings,
}

impl ChainSettings {
    /// The settings of the chain in `layout`, if it has one.
    pub(crate) fn read_existing(layout: &Layout) -> anyhow::Result<Option<Self>> {
        let settings_path = layout.resolve_path(Layout::SETTINGS_FILE);
        if settings_path.exists() {
            let settings = read_json(&settings_path)?;
            return Ok(layout.resolve_path(Layout::GENESIS_FILE).exists().then_some(settings));
        }
        let config_file = Layout::get_config_file(0);
        let files = [Layout::GENESIS_FILE, Layout::ACCOUNTS_FILE, &config_file];
        let mut names = files.into_iter().chain(Layout::SUBDIRECTORIES);
        match names.find(|name| layout.resolve_path(name).exists()) {
            Some(name) => bail!(
                "{} contains {name:?}, which no devnet created; choose another directory",
                layout.get_root().display()
            ),
            None => Ok(None),
        }
    }

    /// The values that genesis depends on, as `slotfin devnet` takes them.
    fn format_flags(&self) -> String {
        let NetworkSettings { nodes, validators, wallets, stake, placement, profile, .. } =
            self.network;
        format!(
            "--nodes {nodes} --validators {validators} --wallets {wallets} --stake {stake} \
             --placement {placement} --profile {profile} --seed {} --protocol-version {}, \
             slot_duration_ms {}, max_block_payments {}",
            self.seed,
            self.network.protocol_version,
            self.network.slot_duration_ms,
            self.network.max_block_payments
        )
    }
}

/// Returns the chain in `layout`, which must match `settings`, or creates it. The default of
/// `genesis_time_ms` is the time at which the generation ends. Only the creation accepts genesis,
/// for the nodes whose index satisfies `is_local`.
pub(crate) fn open_genesis(
    layout: &Layout,
    settings: &ChainSettings,
    genesis_time_ms: Option<UnixMs>,
    is_local: impl Fn(usize) -> bool,
) -> anyhow::Result<ChainSpec> {
    settings.network.validate()?;
    let genesis_path = layout.resolve_path(Layout::GENESIS_FILE);
    if let Some(existing) = ChainSettings::read_existing(layout)? {
        ensure!(
            existing.format_flags() == settings.format_flags(),
            "{} holds a chain with `{}`, not `{}`; choose another directory or remove that one",
            layout.get_root().display(),
            existing.format_flags(),
            settings.format_flags()
        );
    } else {
        write_json(&layout.resolve_path(Layout::SETTINGS_FILE), settings)?;
        let spec = ChainSpec::new(generate_genesis(layout, settings, genesis_time_ms)?)?;
        for index in (0..settings.network.nodes).filter(|&index| is_local(index)) {
            let disk = RealDisk::new(layout.resolve_path(Layout::get_data_directory(index)));
            DataDirectory::accept_genesis(Arc::new(disk), &spec, NodeIndex(index as u32))?;
        }
        write_json(&genesis_path, &spec.genesis)?;
    }
    let genesis: Genesis = read_json(&genesis_path)?;
    if let Some(time_ms) = genesis_time_ms.filter(|&time_ms| time_ms != genesis.genesis_time_ms) {
        let path = genesis_path.display();
        bail!("{path} has genesis_time_ms {}, not {time_ms}", genesis.genesis_time_ms);
    }
    Ok(ChainSpec::new(genesis)?.force_network_size(settings.network.forced_size))
}

fn generate_genesis(
    layout: &Layout,
    ChainSettings { seed, network }: &ChainSettings,
    genesis_time_ms: Option<UnixMs>,
) -> anyhow::Result<Genesis> {
    eprintln!("deriving {} validator keys and {} wallets", network.validators, network.wallets);
    let validators = derive_validators(&Fleet::new(network, *seed));
    let accounts_path = layout.resolve_path(Layout::ACCOUNTS_FILE);
    let accounts_hash = write_accounts(&accounts_path, network.wallets, |index| {
        (WalletKey::derive_devnet(index).get_account(), compute_devnet_balance(network.wallets))
    })?;
    let nodes = (0..network.nodes as u32).map(|index| GenesisNode {
        name: format!("node-{index}"),
        identity: NodeSecrets::derive_devnet(NodeIndex(index), &[]).get_identity(),
    });
    Ok(Genesis {
        format_version: Genesis::FORMAT_VERSION,
        protocol_version: network.protocol_version,
        genesis_time_ms: genesis_time_ms.unwrap_or_else(read_clock_ms),
        prover_profile: network.profile,
        max_block_payments: network.max_block_payments,
        slot_duration_ms: network.slot_duration_ms,
        max_accounts: network.max_accounts,
        max_new_accounts_per_slot: network.max_new_accounts_per_slot,
        max_unexpired_ids: network.max_unexpired_ids,
        account_count: network.wallets,
        accounts_hash,
        nodes: nodes.collect(),
        validators,
    })
}

fn derive_validators(fleet: &Fleet) -> Vec<GenesisValidator> {
    let validators = fleet.validators.par_iter().enumerate().map(|(index, &(node, stake))| {
        let secrets = NodeSecrets::derive_devnet(node, &[ValidatorIndex(index as u32)]);
        let (public_key, proof_of_possession) = secrets.compute_public_keys()[0];
        GenesisValidator { public_key, proof_of_possession, stake, node }
    });
    validators.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_settings(wallets: u64) -> ChainSettings {
        let network = NetworkSettings { nodes: 2, validators: 5, wallets, ..Default::default() };
        ChainSettings { seed: 1, network }
    }

    #[test]
    fn equal_settings_give_one_chain_and_other_settings_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] =
            ["first", "second"].map(|name| Layout::open(&directory.path().join(name)).unwrap());
        let open = |layout, wallets, time_ms| {
            open_genesis(layout, &create_settings(wallets), time_ms, |_| true)
                .map(|spec| spec.chain_id)
        };
        let chain_id = open(&first, 10, Some(7)).unwrap();
        assert_eq!(open(&second, 10, Some(7)).unwrap(), chain_id);
        assert!(open(&first, 11, None).unwrap_err().to_string().contains("--wallets 10"));
        assert!(open(&first, 10, Some(8)).unwrap_err().to_string().contains("genesis_time_ms 7"));
        assert_eq!(open(&first, 10, None).unwrap(), chain_id);
    }

    #[test]
    fn only_the_creation_of_a_chain_accepts_genesis() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::open(directory.path()).unwrap();
        let path = layout.resolve_path(Layout::get_data_directory(1));
        for expected in [None, Some(slotfin_types::DataLoss::Empty)] {
            let spec = open_genesis(&layout, &create_settings(10), None, |_| true).unwrap();
            let data = DataDirectory::open(Arc::new(RealDisk::new(&path)), &spec).unwrap();
            assert_eq!(data.get_data_loss(), expected);
            std::fs::remove_dir_all(&path).unwrap();
        }
    }

    #[test]
    fn foreign_files_and_a_second_launcher_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let layout = Layout::open(directory.path()).unwrap();
        assert!(Layout::open(directory.path()).is_err());
        let accounts_path = layout.resolve_path(Layout::ACCOUNTS_FILE);
        std::fs::write(&accounts_path, "real balances").unwrap();
        assert!(open_genesis(&layout, &create_settings(10), None, |_| true).is_err());
        assert_eq!(std::fs::read_to_string(accounts_path).unwrap(), "real balances");
    }
}
