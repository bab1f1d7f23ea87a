//! Selects the nodes of a fault by their role at its start, within the fault budget.

use std::cmp::Reverse;

use slotfin_consensus::rank_proposers;
use slotfin_testkit::scenario::Duty;
use slotfin_types::NodeIndex;

use crate::faults::FaultStart;

/// An order of nodes, the most important one first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// The proposer and then its backups: of the next slot in a slot's last interval, otherwise
    /// of the current one.
    Proposer,
    /// The provers of the vote round, from the root down.
    Merger,
    /// The first hops of the latest relayed broadcast.
    Relay,
    /// The holders of the highest lock.
    Witness,
    /// All nodes, by descending share of the submissions.
    EntryNode,
    /// The targets of earlier faults, the latest first.
    EarlierTarget,
}

/// `node_count` nodes in the order of `role`, from `first_rank` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Selector {
    pub role: Role,
    pub first_rank: usize,
    pub node_count: usize,
}

impl Role {
    fn list_nodes(self, start: &FaultStart) -> Vec<NodeIndex> {
        let (spec, cluster) = (&start.cluster.spec, start.cluster);
        let mut nodes: Vec<_> = cluster.iter_present_hosts().map(|host| host.node).collect();
        match self {
            Self::Proposer => {
                let slot = spec.clock.get_slot(cluster.now + spec.clock.timing.interval_ms());
                rank_proposers(spec, slot)
            }
            Self::Merger => start.list_duty_holders(Duty::Aggregator),
            Self::Relay => cluster.latest_relays.clone(),
            Self::Witness => {
                nodes.sort_by_cached_key(|node| {
                    let process = cluster.hosts[node.to_usize()].get_running_process();
                    Reverse(process.map(|process| process.replica.get_status().justified.round))
                });
                nodes
            }
            Self::EntryNode => nodes,
            Self::EarlierTarget => {
                cluster.fault_windows.iter().rev().flat_map(|window| window.nodes.clone()).collect()
            }
        }
    }
}

/// For each node, whether it is exempt from the lag check: it has a fault, has returned from one
/// only recently, or is not `ready` after a restart.
fn find_faulty_nodes(start: &FaultStart) -> Vec<bool> {
    let FaultStart { cluster, run_start_ms, .. } = *start;
    let now = cluster.now;
    let timeline = cluster.build_timeline(run_start_ms..now + 1);
    let flags = cluster.hosts.iter().map(|host| {
        let has_restarted =
            timeline.iter_node_windows(host.node).any(|window| window.kind.is_restart());
        timeline.is_exempt_at_end(host.node)
            || (has_restarted && host.get_ready_process().is_none())
    });
    flags.collect()
}

impl Selector {
    /// Omits each node that would raise the faulty stake to a third. The faulty stake grows only
    /// when a fault starts, so it stays below a third at every moment.
    pub fn select_nodes(self, start: &FaultStart) -> Vec<NodeIndex> {
        // A fault may last into any later epoch, and the bound holds for earlier sets too.
        let epoch_stakes = start.context.scenario.list_epoch_stakes();
        let mut is_faulty = find_faulty_nodes(start);
        let mut nodes = Vec::new();
        for node in
            self.role.list_nodes(start).into_iter().skip(self.first_rank).take(self.node_count)
        {
            let is_minority = epoch_stakes.iter().all(|stakes| {
                let faulty_stake: u64 = (stakes.iter().enumerate())
                    .filter(|(index, _)| is_faulty[*index] || *index == node.to_usize())
                    .map(|(_, stake)| stake)
                    .sum();
                3 * faulty_stake < stakes.iter().sum()
            });
            if is_minority && !nodes.contains(&node) {
                is_faulty[node.to_usize()] = true;
                nodes.push(node);
            }
        }
        nodes.sort_unstable();
        nodes
    }
}
