//! Describes a halt in which flagged and absent stake together exceed a third (L4).

use slotfin_replica::{PeerReport, ReplicaStatus, SyncState};
use slotfin_types::{ChainSpec, NodeIndex, Stake};

const MAX_NAMED_NODES: usize = 8;

/// The members that do not count for a recovery, as one node sees them.
pub(super) struct MissingNodes {
    /// They answer, have the `data_loss` flag, and do no duties.
    flagged: Vec<NodeIndex>,
    /// They do not answer.
    absent: Vec<NodeIndex>,
}

fn sum_stake(spec: &ChainSpec, nodes: &[NodeIndex]) -> Stake {
    nodes.iter().map(|node| spec.membership.get_node_stake(*node)).sum()
}

fn describe_nodes(spec: &ChainSpec, nodes: &[NodeIndex]) -> String {
    let names = nodes.iter().take(MAX_NAMED_NODES).map(|node| match spec.set.get_member(*node) {
        Some(member) if !member.name.is_empty() => format!("node {node} {:?}", member.name),
        _ => format!("node {node}"),
    });
    let omitted_count = nodes.len().checked_sub(MAX_NAMED_NODES).filter(|count| *count > 0);
    let names = Vec::from_iter(names.chain(omitted_count.map(|count| format!("{count} more"))));
    format!("stake {} ({})", sum_stake(spec, nodes).0, names.join(", "))
}

impl MissingNodes {
    /// `status` is that of `node`.
    pub fn new(
        spec: &ChainSpec,
        node: NodeIndex,
        status: &ReplicaStatus,
        peers: &[PeerReport],
    ) -> Self {
        let select_peers = |predicate: fn(&PeerReport) -> bool| {
            Vec::from_iter(peers.iter().filter(|peer| predicate(peer)).map(|peer| peer.node))
        };
        let mut flagged =
            select_peers(|peer| peer.is_reachable && peer.data_loss.is_some() && !peer.is_live);
        let is_flagged = status.data_loss.is_some() && status.sync_state == SyncState::Recovering;
        flagged.extend(is_flagged.then_some(node));
        flagged.sort_unstable();
        let mut absent = select_peers(|peer| !peer.is_reachable);
        for nodes in [&mut flagged, &mut absent] {
            nodes.retain(|node| spec.membership.get_node_stake(*node) > Stake(0));
        }
        Self { flagged, absent }
    }

    /// Whether some are flagged, and the other members are no quorum.
    pub fn is_halted(&self, spec: &ChainSpec) -> bool {
        let stake = sum_stake(spec, &self.flagged) + sum_stake(spec, &self.absent).0;
        !self.flagged.is_empty() && spec.membership.exceeds_one_third(stake)
    }

    /// Names the nodes, and what ends the halt.
    pub fn describe_halt(&self, spec: &ChainSpec) -> String {
        let (flagged, total_stake) =
            (describe_nodes(spec, &self.flagged), spec.membership.total_stake().0);
        let absent = match self.absent.is_empty() {
            true => String::new(),
            false => format!(", and {} does not answer", describe_nodes(spec, &self.absent)),
        };
        let action = match (
            self.absent.is_empty(),
            spec.membership.exceeds_one_third(sum_stake(spec, &self.flagged)),
        ) {
            (true, _) => "the operators must",
            (false, true) => "start the absent nodes, which may know more; then the operators must",
            (false, false) => {
                "start or reconnect the absent nodes, and if they run, check this node's network.peers \
                 and network.private_networks; only if they are lost for good,"
            }
        };
        format!(
            "less than two thirds of stake is intact: of {total_stake}, {flagged} has an empty or \
             restored data_dir{absent}; {action} run `slotfin accept-checkpoint`, as docs/runbook.md \
             describes, or docs/operations.md for a new network"
        )
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::Genesis;

    use super::*;

    #[test]
    fn the_message_names_a_bounded_number_of_nodes_and_the_next_step() {
        let validators = (0..30).map(|index| (NodeIndex(index), 1));
        let spec = ChainSpec::new(Genesis::without_keys(30, validators)).unwrap();
        for (flagged_count, absent_count, is_halted, expected) in [
            (1, 9, false, "stake 1 (node 0 \"node-0\") has"),
            (0, 11, false, "node 7 \"node-7\", 3 more) does not answer"),
            (10, 1, true, "\"node-10\") does not answer; start or reconnect the absent nodes"),
            (11, 1, true, "start the absent nodes, which may know more"),
            (11, 0, true, "3 more) has an empty or restored data_dir; the operators must run"),
        ] {
            let mut flagged = Vec::from_iter((0..flagged_count + absent_count).map(NodeIndex));
            let nodes = MissingNodes { absent: flagged.split_off(flagged_count as usize), flagged };
            let message = nodes.describe_halt(&spec);
            assert!(message.contains(expected), "{message}");
            assert_eq!(nodes.is_halted(&spec), is_halted, "{message}");
        }
    }
}
