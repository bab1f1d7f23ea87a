//! Decides from the nodes' sessions with each other whether they can finalize.

use std::collections::BTreeMap;

use crate::{Bitfield, NodeIndex};

/// A peer's answer to the query of a stop check.
#[derive(Clone, Debug)]
pub struct SessionAnswer {
    /// The answering node.
    pub peer: NodeIndex,
    /// The members that it reaches.
    pub sessions: Bitfield,
    /// Whether it has sent a query of its own within [`crate::Timing::stop_notice_ms`].
    pub may_be_stopping: bool,
}

/// Each node, with the nodes that it reaches.
pub type SessionGraph = BTreeMap<usize, Bitfield>;

/// Bounds the size of a message.
const MAX_NAMED_NODES: usize = 16;

/// Those of `nodes` that have a quorum with their sessions inside `peers`. Both are in `graph`.
fn select_connected_nodes(
    is_quorum: &impl Fn(&Bitfield) -> bool,
    graph: &SessionGraph,
    nodes: &Bitfield,
    peers: &Bitfield,
) -> Bitfield {
    let has_quorum = |node: &usize| {
        let is_connected = |peer: &usize| {
            peer == node || (graph[node].contains(*peer) && graph[peer].contains(*node))
        };
        is_quorum(&peers.iter().filter(is_connected).collect())
    };
    nodes.iter().filter(has_quorum).collect()
}

/// Whether a quorum of the running nodes in `graph` goes on signing. A live node opens slots while a
/// quorum answers its probes (R9), and signs while it reaches a quorum that opens slots (L2).
pub fn has_signing_quorum(
    is_quorum: impl Fn(&Bitfield) -> bool,
    graph: &SessionGraph,
    live_nodes: &Bitfield,
) -> bool {
    let running: Bitfield = graph.keys().copied().collect();
    let live = running.iter().filter(|node| live_nodes.contains(*node)).collect();
    let opening = select_connected_nodes(&is_quorum, graph, &live, &running);
    is_quorum(&select_connected_nodes(&is_quorum, graph, &opening, &opening))
}

/// The largest set of nodes in `graph` of which each, with its sessions inside the set, has a quorum.
pub fn find_connected_quorum(
    is_quorum: impl Fn(&Bitfield) -> bool,
    graph: &SessionGraph,
) -> Bitfield {
    let mut nodes: Bitfield = graph.keys().copied().collect();
    loop {
        let remaining = select_connected_nodes(&is_quorum, graph, &nodes, &nodes);
        if remaining == nodes {
            return nodes;
        }
        nodes = remaining;
    }
}

/// Joins the first of `nodes` for a message.
pub fn format_nodes(nodes: impl Iterator<Item = String>) -> String {
    let mut names = Vec::from_iter(nodes.take(MAX_NAMED_NODES + 1));
    if let Some(last) = names.get_mut(MAX_NAMED_NODES) {
        *last = "...".into();
    }
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

/// Names the first pairs in `graph` that have no session, for a message.
pub fn format_unconnected_pairs(graph: &SessionGraph) -> String {
    let unconnected_pairs = graph.iter().flat_map(|(node, peers)| {
        (graph.range(node + 1..))
            .filter(|(peer, its_peers)| !(peers.contains(**peer) && its_peers.contains(*node)))
            .map(move |(peer, _)| format!("{node} and {peer}"))
    });
    format_nodes(unconnected_pairs)
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{ChainSpec, Genesis};

    /// The oracle tries every subset of the nodes, with a quorum rule of its own.
    #[test]
    fn the_result_is_the_union_of_all_self_sufficient_subsets_in_random_graphs() {
        let (mut positive_count, mut misjudged_count) = (0, 0);
        for seed in 0..2_000 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let node_count = random.random_range(2..=9);
            let stakes = Vec::from_iter((0..node_count).map(|_| random.random_range(1..=4u64)));
            let hosts = (0..).map(NodeIndex).zip(stakes.clone());
            let spec = ChainSpec::new(Genesis::without_keys(node_count, hosts)).unwrap();
            let session_probability = random.random_range(0.7..1.0);
            let mut graph = SessionGraph::new();
            // Node 0 stops, and some others are down.
            for node in 1..node_count {
                if random.random_bool(0.9) {
                    let peers = (0..node_count).filter(|_| random.random_bool(session_probability));
                    graph.insert(node, peers.collect());
                }
            }

            let is_quorum = |stake: u64| 3 * stake >= 2 * stakes.iter().sum::<u64>();
            let mut expected = Bitfield::default();
            for mask in 0..1u32 << node_count {
                let subset =
                    Vec::from_iter(graph.keys().copied().filter(|node| mask >> node & 1 == 1));
                let has_quorum = |node: &usize| {
                    let reaches =
                        |from: &usize, to: &usize| from == to || graph[from].contains(*to);
                    let peers =
                        subset.iter().filter(|peer| reaches(node, peer) && reaches(peer, node));
                    is_quorum(peers.map(|peer| stakes[*peer]).sum())
                };
                if subset.iter().all(has_quorum) {
                    expected.insert_all(&subset.into_iter().collect());
                }
            }
            let actual =
                find_connected_quorum(|nodes| spec.membership.is_node_quorum(nodes), &graph);
            assert_eq!(actual, expected, "seed {seed}");
            let has_live_quorum = is_quorum(graph.keys().map(|node| stakes[*node]).sum());
            positive_count += u32::from(!expected.is_empty());
            misjudged_count += u32::from(has_live_quorum && expected.is_empty());
        }
        println!("{positive_count} may stop; live stake alone misjudges {misjudged_count}");
        assert!(positive_count >= 200 && misjudged_count >= 200);
    }
}
