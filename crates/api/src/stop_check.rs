//! Decides whether the network finalizes without this node. One node's live stake does not show
//! that: its peers may have no sessions with each other.

use std::{collections::BTreeMap, time::Duration};

use slotfin_types::{
    NodeIndex,
    api::ErrorCode,
    session_graph::{SessionGraph, find_connected_quorum, format_nodes, format_unconnected_pairs},
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{ApiError, ApiResult, Backend};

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

fn describe_refusal(backend: &dyn Backend, graph: &SessionGraph) -> ApiError {
    if !backend.subscribe_status().borrow().is_quorum_reachable {
        let message = "this node reaches no quorum, so it signs nothing and cannot judge the others; \
                       it may stop if /health is 200 on nodes with two thirds of stake";
        return ApiError::new(ErrorCode::NoFinality, message.into());
    }
    let spec = backend.get_sets().get_latest();
    let absent_nodes = (spec.set.iter_members().map(|(node, _)| node))
        .filter(|node| *node != backend.get_node_index() && !graph.contains_key(&node.to_usize()));
    let message = format!(
        "no connected quorum would sign without this node; nodes that are silent or not live: {}; \
         nodes without a session with each other: {}",
        format_nodes(absent_nodes.map(|node| node.to_string())),
        format_unconnected_pairs(graph)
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
