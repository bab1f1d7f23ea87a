//! Decides whether the network finalizes without this node. One node's live stake does not show
//! that: its peers may have no sessions with each other.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use slotfin_types::{
    ApprovedChange, Bitfield, ChainSpec, MAX_CLOCK_SKEW_MS, NodeIndex,
    api::ErrorCode,
    session_graph::{SessionGraph, format_nodes, format_unconnected_pairs, has_signing_quorum},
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

/// Starts a check at most once a slot. Requests share one that starts after their arrival:
/// an earlier one could precede the stop of another node.
#[derive(Default)]
pub(crate) struct StopChecker {
    last_query: Mutex<Option<Query>>,
}

fn describe_refusal(
    backend: &dyn Backend,
    graph: &SessionGraph,
    live_nodes: &Bitfield,
) -> ApiError {
    if !backend.subscribe_status().borrow().is_quorum_reachable {
        let message = "this node reaches no quorum, so it signs nothing and cannot judge the others; \
                       it may stop if /health is 200 on nodes with two thirds of stake";
        return ApiError::new(ErrorCode::NoFinality, message.into());
    }
    let spec = backend.get_sets().get_latest();
    let absent_nodes = (spec.set.iter_members().map(|(node, _)| node))
        .filter(|node| *node != backend.get_node_index() && !live_nodes.contains(node.to_usize()));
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
    let (spec, pending) = read_sets(backend);
    let (mut graph, mut live_nodes) = (SessionGraph::new(), Bitfield::default());
    let joining_nodes = sessions.split_off(&NodeIndex(spec.membership.node_count() as u32));
    for peer in backend.get_peer_reports() {
        // A peer that signs nothing still confirms the clocks of the others, if its own is right.
        let is_counted = peer.is_live || peer.clock_offset_ms.unsigned_abs() <= MAX_CLOCK_SKEW_MS;
        let Some(nodes) = sessions.remove(&peer.node).filter(|_| is_counted) else { continue };
        graph.insert(peer.node.to_usize(), nodes);
        if peer.is_live {
            live_nodes.insert(peer.node.to_usize());
        }
    }
    let is_quorum = |nodes: &Bitfield| spec.membership.is_node_quorum(nodes);
    if spec.set.get_member(backend.get_node_index()).is_some()
        && !has_signing_quorum(is_quorum, &graph, &live_nodes)
    {
        return Err(describe_refusal(backend, &graph, &live_nodes));
    }
    // It can take effect before the proposers notice the stop.
    let Some(accepted) = pending.filter(|pending| pending.is_accepted) else { return Ok(()) };
    add_joining_nodes(&mut graph, &mut live_nodes, joining_nodes);
    match has_signing_quorum(|nodes| accepted.next_quorum.is_met_by(nodes), &graph, &live_nodes) {
        true => Ok(()),
        false => Err(describe_next_refusal(backend, &accepted, &live_nodes)),
    }
}

/// The current epoch, and its pending change if the next set has this node.
fn read_sets(backend: &dyn Backend) -> (Arc<ChainSpec>, Option<Arc<ApprovedChange>>) {
    // The epoch is read last, so a handover between the two reads hides no set.
    let (pending, spec) = (backend.get_pending_change(), backend.get_sets().get_latest());
    let pending = pending.filter(|pending| {
        pending.signed.change.epoch == spec.epoch
            && pending.next_set.get_member(backend.get_node_index()).is_some()
    });
    (spec, pending)
}

/// Answers list only members. The acceptances vouch for the sessions between joining nodes.
fn add_joining_nodes(
    graph: &mut SessionGraph,
    live_nodes: &mut Bitfield,
    answers: BTreeMap<NodeIndex, Bitfield>,
) {
    let joining_nodes: Bitfield = answers.keys().map(|node| node.to_usize()).collect();
    graph.values_mut().for_each(|peers| peers.insert_all(&joining_nodes));
    live_nodes.insert_all(&joining_nodes);
    for (node, mut peers) in answers {
        peers.insert_all(&joining_nodes);
        graph.insert(node.to_usize(), peers);
    }
}

fn describe_next_refusal(
    backend: &dyn Backend,
    accepted: &ApprovedChange,
    live_nodes: &Bitfield,
) -> ApiError {
    let voters = live_nodes.intersection(accepted.next_quorum.get_voters());
    let absent_nodes = (accepted.next_set.iter_members().map(|(node, _)| node))
        .filter(|node| *node != backend.get_node_index() && !voters.contains(node.to_usize()));
    let message = format!(
        "the accepted change {} may take effect at any time, and its set would have no connected \
         quorum without this node; its nodes that are silent, not live, or have not accepted their \
         new keys: {}. Ask again once it is in effect, or replace it with `slotfin change propose`",
        accepted.id,
        format_nodes(absent_nodes.map(|node| node.to_string())),
    );
    ApiError::new(ErrorCode::NoFinality, message)
}

/// The nodes notice a peer's return only with their next probes, when its `/health` may already be
/// 200. So a refusal in the first half of `duration` counts only if a second query confirms it.
async fn confirm_refusal<F: Future<Output = ApiResult<()>>>(
    duration: Duration,
    query: impl Fn(Instant) -> F,
) -> ApiResult<()> {
    let (retry_time, deadline) = (Instant::now() + duration / 2, Instant::now() + duration);
    let result = query(deadline).await;
    if result.is_ok() || Instant::now() > retry_time {
        return result;
    }
    sleep_until(retry_time).await;
    query(deadline).await
}

impl StopChecker {
    /// Refuses with 503 unless the node, which has loaded its state, may stop.
    pub(crate) async fn check_stop(&self, backend: &dyn Backend) -> ApiResult<()> {
        let arrival = Instant::now();
        if backend.get_retirement().is_some_and(|retirement| !retirement.may_stop) {
            let message = "a change has removed the node, and it is still handing over its payments and blocks";
            return Err(ApiError::new(ErrorCode::Syncing, message.into()));
        }
        // A joining node learns of the last acceptances from the query at the latest.
        let (spec, pending) = read_sets(backend);
        if spec.set.get_member(backend.get_node_index()).is_none() && pending.is_none() {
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
        let result =
            confirm_refusal(slot_duration, |deadline| query_peers(backend, deadline)).await;
        query.result.insert(result).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_confirmed_after_half_a_slot_and_no_check_exceeds_the_slot() {
        for (heal_ms, answer_ms, expected) in [
            (0, 10, (true, 10)),
            (600, 10, (true, 2_010)),
            (9_000, 10, (false, 2_010)),
            (9_000, 9_000, (false, 4_000)),
        ] {
            let start = Instant::now();
            let query = |deadline: Instant| async move {
                sleep_until(deadline.min(Instant::now() + Duration::from_millis(answer_ms))).await;
                let is_healed = start.elapsed().as_millis() >= heal_ms;
                is_healed.then_some(()).ok_or(ApiError::new(ErrorCode::NoFinality, String::new()))
            };
            let result = confirm_refusal(Duration::from_secs(4), query).await;
            assert_eq!((result.is_ok(), start.elapsed().as_millis()), expected);
        }
    }
}
