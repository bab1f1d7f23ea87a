//! Generates a working configuration file for each node of a new network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::Context as _;
use slotfin_network::{find_private_network, parse_literal_host};

use crate::{
    StakedNode,
    network::{ACCOUNTS_FILE, GENESIS_FILE},
};

/// A node with a loopback address listens on loopback only, and any other on all interfaces.
fn choose_listen_ip(host: &str) -> IpAddr {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

/// The entry of `private_networks` for a node that is itself in such a network.
fn format_private_network(host: &str) -> String {
    let network = parse_literal_host(host).and_then(find_private_network);
    network.map(|network| format!(r#""{network}""#)).unwrap_or_default()
}

/// The file name and the text of each node's configuration. Nodes on one host get consecutive API
/// ports from `first_api_port`.
pub(crate) fn format_configs(
    nodes: &[StakedNode],
    first_api_port: u16,
) -> anyhow::Result<Vec<(String, String)>> {
    let peers: Vec<_> = (nodes.iter())
        .map(|StakedNode { node, .. }| {
            format!(
                r#"  {{ identity = "{}", address = "{}" }}, # {}"#,
                node.identity, node.address, node.name
            )
        })
        .collect();
    let (peers, mut hosts, mut configs) = (peers.join("\n"), Vec::new(), Vec::new());
    for StakedNode { node, .. } in nodes {
        let (name, (host, port)) = (&node.name, node.split_address()?);
        let listen = SocketAddr::new(choose_listen_ip(host), port);
        let index_on_host = hosts.iter().filter(|&&other| other == host).count();
        let api_port = u16::try_from(usize::from(first_api_port) + index_on_host)
            .with_context(|| format!("the API port of {name} exceeds {}", u16::MAX))?;
        hosts.push(host);
        let (address, private_network) = (&node.address, format_private_network(host));
        let text = format!(
            r#"# Relative paths are relative to this file. docs/configuration.md describes every key.
genesis_file = "{GENESIS_FILE}"
accounts_file = "{ACCOUNTS_FILE}"
key_file = "{name}.key.json"
data_dir = "data/{name}"
# Reveals a data_dir that was returned to an earlier state. Keep it out of that volume's snapshots.
audit_log = "audit/{name}.jsonl"

[api]
listen = "127.0.0.1:{api_port}"

[network]
listen = "{listen}"
# Where other nodes reach this one. They learn of a change without editing their lists.
advertise = ["{address}"]
private_networks = [{private_network}]
observers = []
peers = [
{peers}
]
"#
        );
        configs.push((format!("{name}.toml"), text));
    }
    Ok(configs)
}
