//! Writes the key file and the configuration file of a devnet node.

use std::{
    net::{IpAddr, SocketAddr},
    path::Path,
    str::FromStr,
};

use anyhow::{Context as _, ensure};
use slotfin_crypto::NodeSecrets;
use slotfin_types::{ChainSpec, NodeIndex};
use toml::{Table, Value};

use super::Layout;
use crate::files::{create_directory, ignore_not_found, read_text, replace_file};

/// Where the hosts of a scenario may be.
const PRIVATE_NETWORKS: [&str; 7] = [
    "127.0.0.0/8",
    "10.0.0.0/8",
    "100.64.0.0/10",
    "172.16.0.0/12",
    "192.168.0.0/16",
    "::1",
    "fc00::/7",
];

/// Where a node listens, and how others reach it.
#[derive(Clone, Debug)]
pub(crate) struct NodeAddresses {
    pub(crate) host: String,
    pub(crate) listen_ip: IpAddr,
    pub(crate) peer_port: u16,
    pub(crate) api_port: u16,
}

impl NodeAddresses {
    pub(crate) fn get_api_url(&self) -> String {
        format!("http://{}:{}", self.host, self.api_port)
    }

    fn get_peer_address(&self) -> String {
        format!("{}:{}", self.host, self.peer_port)
    }
}

/// A `table.key=value` setting for every node's configuration. A value that is not TOML is a
/// string. The node validates the key.
#[derive(Clone, Debug, PartialEq)]
pub struct Override {
    keys: Vec<String>,
    value: Value,
    /// The only node to which the setting applies, if it is not for all.
    node_index: Option<usize>,
}

impl Override {
    /// Makes the node at `node_index` keep the account index.
    pub(crate) fn enable_account_index(node_index: usize) -> Self {
        let keys = vec!["api".into(), "account_index".into()];
        Self { keys, value: true.into(), node_index: Some(node_index) }
    }
}

impl FromStr for Override {
    type Err = anyhow::Error;
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (path, value) = text.split_once('=').unwrap_or_default();
        let keys: Vec<_> = path.split('.').map(|key| key.trim().to_owned()).collect();
        ensure!(
            keys.len() > 1 && keys.iter().all(|key| !key.is_empty()),
            "expected table.key=value, such as protocol.confirm_round=false"
        );
        let value = value.trim();
        Ok(Self { keys, value: value.parse().unwrap_or_else(|_| value.into()), node_index: None })
    }
}

impl std::fmt::Display for Override {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}={}", self.keys.join("."), self.value)
    }
}

impl Override {
    pub(crate) fn apply_to(&self, mut target: &mut Value) -> anyhow::Result<()> {
        for key in &self.keys {
            let table = target.as_table_mut();
            let table =
                table.with_context(|| format!("cannot set {self}: {key} is in no table"))?;
            target = table.entry(key).or_insert_with(|| Table::new().into());
        }
        *target = self.value.clone();
        Ok(())
    }
}

fn format_config(
    spec: &ChainSpec,
    addresses: &[NodeAddresses],
    index: usize,
    overrides: &[Override],
) -> anyhow::Result<String> {
    let peers = addresses.iter().zip(0..).map(|(peer, index)| {
        let derive_identity = || NodeSecrets::derive_devnet(NodeIndex(index), &[]).get_identity();
        let identity = spec
            .genesis
            .nodes
            .get(index as usize)
            .map_or_else(derive_identity, |node| node.identity);
        serde_json::json!({ "identity": identity, "address": peer.get_peer_address() })
    });
    let NodeAddresses { listen_ip, peer_port, api_port, .. } = addresses[index];
    let mut config = Value::try_from(serde_json::json!({
        "genesis_file": Layout::GENESIS_FILE,
        "accounts_file": Layout::ACCOUNTS_FILE,
        "key_file": Layout::get_key_file(index),
        "data_dir": Layout::get_data_directory(index),
        "audit_log": Layout::get_audit_file(index),
        "fault_file": Layout::get_fault_file(index),
        "network": {
            "listen": SocketAddr::new(listen_ip, peer_port),
            "peers": peers.collect::<Vec<_>>(),
        },
        "api": { "listen": SocketAddr::new(listen_ip, api_port), "cors_origins": ["*"] },
    }))?;
    if let (Some(size), Value::Table(table)) = (spec.scale.get_forced_size(), &mut config) {
        table.insert("forced_network_size".into(), Value::try_from(size)?);
    }
    (overrides.iter())
        .filter(|setting| setting.node_index.is_none_or(|selected| selected == index))
        .try_for_each(|setting| setting.apply_to(&mut config))?;
    Ok(toml::to_string(&config)?)
}

/// Applies `edit_table` to the configuration file of node `index`.
pub(crate) fn edit_config(
    layout: &Layout,
    index: usize,
    edit_table: impl FnOnce(&mut Table),
) -> anyhow::Result<()> {
    let path = layout.resolve_path(Layout::get_config_file(index));
    let mut config: Table = read_text(&path)?.parse()?;
    edit_table(&mut config);
    replace_file(&path, &config.to_string())
}

/// Makes node `index` listen at `addresses` and advertise them, and keeps only its first `seed_count` peers.
pub(super) fn advertise_addresses(
    layout: &Layout,
    index: usize,
    addresses: &NodeAddresses,
    seed_count: Option<usize>,
) -> anyhow::Result<()> {
    edit_config(layout, index, |config| {
        let Some(Value::Table(network)) = config.get_mut("network") else { return };
        let listen = SocketAddr::new(addresses.listen_ip, addresses.peer_port);
        network.insert("listen".into(), listen.to_string().into());
        network.insert("advertise".into(), vec![addresses.get_peer_address()].into());
        network.entry("private_networks").or_insert(Vec::from(PRIVATE_NETWORKS).into());
        if let Some(Value::Array(peers)) = network.get_mut("peers") {
            peers.truncate(seed_count.unwrap_or(usize::MAX));
        }
    })
}

/// Replaces the file atomically, because its node may be starting.
pub(crate) fn replace_key_file(path: &Path, secrets: &NodeSecrets) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("partial");
    let describe_failure = || format!("cannot replace {}", path.display());
    ignore_not_found(std::fs::remove_file(&temporary_path)).with_context(describe_failure)?;
    secrets.write_file(&temporary_path)?;
    std::fs::rename(temporary_path, path).with_context(describe_failure)
}

/// Writes all that node `index` needs besides genesis and the accounts. Both files are derived,
/// so existing ones are replaced.
pub(crate) fn write_node_files(
    layout: &Layout,
    spec: &ChainSpec,
    addresses: &[NodeAddresses],
    index: usize,
    overrides: &[Override],
) -> anyhow::Result<()> {
    for name in Layout::SUBDIRECTORIES {
        create_directory(&layout.resolve_path(name))?;
    }
    let node = NodeIndex(index as u32);
    let secrets = NodeSecrets::derive_devnet(node, spec.membership.get_validators(node));
    replace_key_file(&layout.resolve_path(Layout::get_key_file(index)), &secrets)?;
    let config = format_config(spec, addresses, index, overrides)?;
    let header = "# Generated at each launch. Change a value with --set table.key=value.\n";
    replace_file(&layout.resolve_path(Layout::get_config_file(index)), &format!("{header}{config}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overrides_keep_their_types_and_create_tables() {
        let mut config = Value::from(toml::toml! { data_dir = "d" });
        for text in ["protocol.pacing=interval", "protocol.tree.pieces = 4", "api.flag=false"] {
            text.parse::<Override>().unwrap().apply_to(&mut config).unwrap();
        }
        let expected = toml::toml! {
            data_dir = "d"
            api.flag = false
            protocol = { pacing = "interval", tree = { pieces = 4 } }
        };
        assert_eq!(config, expected.into());
        assert!("data_dir.key=1".parse::<Override>().unwrap().apply_to(&mut config).is_err());
        for text in ["", "protocol.pacing", "pacing=interval", "protocol.=1"] {
            assert!(text.parse::<Override>().is_err(), "{text}");
        }
    }
}
