//! Decides whether the network finalizes without this node. One node's live stake does not show
//! that: its peers may have no sessions with each other.

use std::{collections::BTreeMap, time::Duration};

use slotfin_types::{Bitfield, Membership, NodeIndex, api::ErrorCode};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{ApiError, ApiResult, Backend};

/// Each signing node, with the nodes that it reaches.
type SessionGraph = BTreeMap<usize, Bitfield>;

/// Bounds the size of a message.
const MAX_NAMED_NODES: usize = 16;

struct Query {
    start: Instant,
    /// `None` if its request was cancelled.
    result: Option<ApiResult<()>>,
}

/// Queries the peers at most once a slot. Requests share a query that starts after their arrival:
/// an earlier one could precede the stop of another node.
#[derive(Default)]
pub(crate) struct StopChecker {
    last_query: Mutex<Option<Query>>,
}

/// The largest set of nodes in `graph` of which each, with its sessions inside the set, has a quorum.
/// A node signs only while it reaches a quorum, so each removal can cause further ones.
fn find_connected_quorum(membership: &Membership, graph: &SessionGraph) -> Bitfield {
    let mut nodes: Bitfield = graph.keys().copied().collect();
    loop {
        let has_quorum = |node: &usize| {
            let is_connected = |peer: &usize| {
                peer == node || (graph[node].contains(*peer) && graph[peer].contains(*node))
            };
            let connected = nodes.iter().filter(is_connected).collect();
            membership.is_quorum(membership.sum_node_stake(&connected))
        };
        let remaining: Bitfield = nodes.iter().filter(has_quorum).collect();
        if remaining == nodes {
            return nodes;
        }
        nodes = remaining;
    }
}

fn format_nodes(nodes: impl Iterator<Item = String>) -> String {
    let mut names = Vec::from_iter(nodes.take(MAX_NAMED_NODES + 1));
    if let Some(last) = names.get_mut(MAX_NAMED_NODES) {
        *last = "...".into();
    }
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

fn describe_refusal(backend: &dyn Backend, graph: &SessionGraph) -> ApiError {
    if !backend.subscribe_status().borrow().is_quorum_reachable {
        let message = "this node reaches no quorum, so it signs nothing and cannot judge the others; \
                       it may stop if /health is 200 on nodes with two thirds of stake";
        return ApiError::new(ErrorCode::NoFinality, message.into());
    }
    let spec = backend.get_sets().get_latest();
    let absent_nodes = (spec.set.iter_members().map(|(node, _)| node))
        .filter(|node| *node != backend.get_node_index() && !graph.contains_key(&node.to_usize()));
    let unconnected_pairs = graph.iter().flat_map(|(node, peers)| {
        (graph.range(node + 1..))
            .filter(|(peer, its_peers)| !(peers.contains(**peer) && its_peers.contains(*node)))
            .map(move |(peer, _)| format!("{node} and {peer}"))
    });
    let message = format!(
        "no connected quorum would sign without this node; nodes that are silent or not live: {}; \
         nodes without a session with each other: {}",
        format_nodes(absent_nodes.map(|node| node.to_string())),
        format_nodes(unconnected_pairs)
    );
    ApiError::new(ErrorCode::NoFinality, message)
}

/// A peer that has not answered by `deadline` counts as down.
async fn query_peers(backend: &dyn Backend, deadline: Instant) -> ApiResult<()> {
    let (mut answers, mut sessions) = (backend.query_sessions()?, BTreeMap::<NodeIndex, _>::new());
    while let Ok(Some((peer, nodes))) = timeout_at(deadline, answers.recv()).await {
        sessions.insert(peer, nodes);
    }
    let graph = (backend.get_peer_reports().into_iter().filter(|peer| peer.is_live))
        .filter_map(|peer| Some((peer.node.to_usize(), sessions.remove(&peer.node)?)))
        .collect();
    match find_connected_quorum(&backend.get_sets().get_latest().membership, &graph).is_empty() {
        true => Err(describe_refusal(backend, &graph)),
        false => Ok(()),
    }
}

impl StopChecker {
    /// Refuses with 503 unless the node, which has loaded its state, may stop.
    pub(crate) async fn check_stop(&self, backend: &dyn Backend) -> ApiResult<()> {
        let arrival = Instant::now();
        if backend.get_retirement().is_some_and(|retirement| !retirement.may_stop) {
            let message = "a change has removed the node, and it is still handing over its payments and blocks";
            return Err(ApiError::new(ErrorCode::Syncing, message.into()));
        }
        if backend.get_sets().get_latest().set.get_member(backend.get_node_index()).is_none() {
            return Ok(());
        }
        let slot_duration = Duration::from_millis(backend.get_spec().clock.timing.slot_ms());
        let mut last_query = self.last_query.lock().await;
        match &*last_query {
            Some(Query { start, result: Some(result) }) if *start > arrival => {
                return result.clone();
            }
            Some(Query { start, .. }) => sleep_until(*start + slot_duration).await,
            None => {}
        }
        let query = last_query.insert(Query { start: Instant::now(), result: None });
        query.result.insert(query_peers(backend, query.start + slot_duration).await).clone()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _};
    use rand_chacha::ChaCha8Rng;
    use slotfin_types::{ChainSpec, Genesis};

    use super::*;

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
            assert_eq!(find_connected_quorum(&spec.membership, &graph), expected, "seed {seed}");
            let has_live_quorum = is_quorum(graph.keys().map(|node| stakes[*node]).sum());
            positive_count += u32::from(!expected.is_empty());
            misjudged_count += u32::from(has_live_quorum && expected.is_empty());
        }
        println!("{positive_count} may stop; live stake alone misjudges {misjudged_count}");
        assert!(positive_count >= 200 && misjudged_count >= 200);
    }
}
