//! What the hosts and the client of a run on separate machines share: the placement of nodes, the
//! ports, and the read-only HTTP resources of a host.

use std::net::IpAddr;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use slotfin_types::{Hash, UnixMs};

use super::injector::InjectionRecord;
use crate::{
    cluster::NodeAddresses, conditions::FaultWindow, devnet::Deployment, load::MAX_START_DELAY_MS,
    runtime::read_clock_ms, scenario::Scenario,
};

/// The default of [`HostGroup::base_port`].
pub const DEFAULT_BASE_PORT: u16 = 10_000;
/// Ephemeral ports start here on some systems, and could take the port of a node that is down.
const PORT_LIMIT: usize = 16_384;

/// Answers with a [`HostDescription`].
pub(super) const DESCRIPTION_PATH: &str = "/v1/host";
/// Answers with [`HostResults`].
pub(super) const RESULTS_PATH: &str = "/v1/results";

/// Answers with the audit log of the node with `node_index`.
pub(super) fn get_audit_path(node_index: usize) -> String {
    format!("/v1/audit/{node_index}")
}

/// The arguments that every machine of a run shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostGroup {
    /// Node `i` runs on `hosts[i mod hosts.len()]`. Hosts beyond the number of nodes are unused.
    pub hosts: Vec<String>,
    /// The first of consecutive ports: each host's results, each node's API, each node's peers,
    /// each generator's results.
    pub base_port: u16,
    /// Time 0.
    pub start_time_ms: UnixMs,
}

impl HostGroup {
    /// The other methods need a group that passed this.
    pub(super) fn validate(&self, node_count: usize) -> anyhow::Result<()> {
        ensure!(!self.hosts.is_empty(), "--hosts is empty, expected at least one host");
        let port_count = self.hosts.len() + 2 * node_count;
        let max_port = PORT_LIMIT.saturating_sub(port_count);
        ensure!(
            (1..=max_port).contains(&self.base_port.into()),
            "--base-port is {}, expected 1 to {max_port}: the run needs {port_count} ports below \
             {PORT_LIMIT}",
            self.base_port
        );
        let now_ms = read_clock_ms();
        ensure!(
            (now_ms..now_ms + MAX_START_DELAY_MS).contains(&self.start_time_ms),
            "--start-time-ms is {}, expected Unix milliseconds at most a day after {now_ms}",
            self.start_time_ms
        );
        self.list_addresses(node_count, None).map(drop)
    }

    pub(super) fn iter_node_indexes(
        &self,
        host_index: usize,
        node_count: usize,
    ) -> impl Iterator<Item = usize> + use<> {
        (host_index..node_count).step_by(self.hosts.len())
    }

    pub(super) fn get_results_port(&self, host_index: usize) -> u16 {
        self.base_port + host_index as u16
    }

    pub(super) fn get_generator_port(
        &self,
        node_count: usize,
        index: usize,
    ) -> anyhow::Result<u16> {
        let port = usize::from(self.base_port) + self.hosts.len() + 2 * node_count + index;
        ensure!(
            port < PORT_LIMIT,
            "generator {index} needs port {port}, expected less than {PORT_LIMIT}; lower --base-port"
        );
        Ok(port as u16)
    }

    pub(super) fn list_api_urls(&self, node_count: usize) -> anyhow::Result<Vec<String>> {
        Ok(self.list_addresses(node_count, None)?.iter().map(NodeAddresses::get_api_url).collect())
    }

    pub(super) fn list_addresses(
        &self,
        node_count: usize,
        listen_ip: Option<IpAddr>,
    ) -> anyhow::Result<Vec<NodeAddresses>> {
        let api_port = self.base_port + self.hosts.len() as u16;
        let peer_port = api_port + node_count as u16;
        let deployment =
            Deployment { hosts: self.hosts.clone(), peer_port, listen_ip, node_index: None };
        (0..node_count).map(|index| deployment.get_addresses(index, api_port)).collect()
    }
}

/// What a host is going to do. It must be equal on all hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RunPlan {
    pub(super) group: HostGroup,
    pub(super) scenario: Scenario,
    pub(super) overrides: Vec<String>,
    /// When the nodes and the results stop being available.
    pub(super) stop_time_ms: UnixMs,
    pub(super) chain_id: Hash,
    /// In the order of the scenario's faults.
    pub(super) fault_windows: Vec<FaultWindow>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct HostDescription {
    /// The host's clock when it answered.
    pub(super) time_ms: UnixMs,
    pub(super) plan: RunPlan,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HostResults {
    /// `None` until the load and every fault have ended.
    pub(super) injection: Option<InjectionRecord>,
    /// The exits of nodes that no fault caused.
    pub(super) exit_messages: Vec<String>,
}
