//! Writes a devnet's files for nodes on separate machines, and starts nothing.

use std::{
    io::{self, Write as _},
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::ensure;

use super::DevnetOptions;
use crate::{
    cluster::{Layout, NodeAddresses, offset_port, open_genesis, write_node_files},
    scenario::NetworkSettings,
};

/// Where the nodes of a prepared devnet run.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// Node `i` runs on `hosts[i mod hosts.len()]`. Without hosts, all run on loopback.
    pub hosts: Vec<String>,
    /// Node `i` accepts peers on this port plus `i`.
    pub peer_port: u16,
    /// The address that the nodes bind. The default is loopback without hosts, else `0.0.0.0`.
    pub listen_ip: Option<IpAddr>,
    /// The only node whose key and configuration are written.
    pub node_index: Option<usize>,
}

impl Deployment {
    pub(crate) fn get_addresses(
        &self,
        index: usize,
        first_api_port: u16,
    ) -> anyhow::Result<NodeAddresses> {
        let (host, default_ip) = match self.hosts.get(index % self.hosts.len().max(1)) {
            Some(host) => (host.trim().to_owned(), Ipv4Addr::UNSPECIFIED),
            None => (Ipv4Addr::LOCALHOST.to_string(), Ipv4Addr::LOCALHOST),
        };
        let url = reqwest::Url::parse(&format!("http://{host}:1"));
        ensure!(
            url.is_ok_and(|url| url.port() == Some(1)),
            "--hosts contains {host:?}, expected a host name or an IP address without a port"
        );
        Ok(NodeAddresses {
            host,
            listen_ip: self.listen_ip.unwrap_or(default_ip.into()),
            peer_port: offset_port(self.peer_port, index)?,
            api_port: offset_port(first_api_port, index)?,
        })
    }
}

/// Writes genesis, the accounts and the nodes' files. The result depends on the arguments alone,
/// so each machine can run this for itself.
pub fn prepare_devnet(options: &DevnetOptions, deployment: &Deployment) -> anyhow::Result<()> {
    let layout = Layout::open(&options.directory)?;
    let mut defaults = NetworkSettings::default();
    if !deployment.hosts.is_empty() {
        defaults.nodes = deployment.hosts.len();
    }
    let settings = options.resolve_settings(&layout, defaults)?;
    let node_count = settings.network.nodes;
    let indexes =
        deployment.node_index.map_or(0..node_count, |index| index..index.saturating_add(1));
    ensure!(
        indexes.start < node_count,
        "--node-index is {}, expected less than {node_count}",
        indexes.start
    );
    let addresses = (0..node_count).map(|index| deployment.get_addresses(index, options.api_port));
    let addresses = addresses.collect::<Result<Vec<_>, _>>()?;

    let spec = open_genesis(&layout, &settings, options.genesis_time_ms, |_| true)?;
    writeln!(io::stdout(), "chain id {}", spec.chain_id)?;
    for index in indexes {
        write_node_files(&layout, &spec, &addresses, index, &options.list_overrides())?;
        writeln!(
            io::stdout(),
            "node {index}, API at {}: slotfin node --config {}",
            addresses[index].get_api_url(),
            layout.resolve_path(Layout::get_config_file(index)).display()
        )?;
    }
    sync_files(layout.get_root())
}

/// A node must find its files after a power loss.
fn sync_files(directory: &Path) -> anyhow::Result<()> {
    for entry in walkdir::WalkDir::new(directory).max_depth(2) {
        std::fs::File::open(entry?.path())?.sync_all()?;
    }
    Ok(())
}
