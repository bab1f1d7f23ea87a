//! Decides whether the network finalizes without this node. One node's live stake does not show
//! that: its peers may have no sessions with each other.

use std::time::Duration;

use slotfin_replica::{StopRefusal, StopView};
use slotfin_types::{
    Bitfield, NodeIndex, Timing,
    api::ErrorCode,
    session_graph::{SessionGraph, format_nodes, format_unconnected_pairs},
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until, timeout_at},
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

fn describe_next_refusal(absent_nodes: &[NodeIndex]) -> ApiError {
    let message = format!(
        "the accepted change may take effect at any time, and its set would have no connected quorum \
         without this node; its nodes that are silent, not live, or have not accepted their new \
         keys: {}. Ask again once it is in effect, or replace it with `slotfin change propose`",
        format_nodes(absent_nodes.iter().map(NodeIndex::to_string)),
    );
    ApiError::new(ErrorCode::NoFinality, message)
}

fn with_view<T>(backend: &dyn Backend, read_view: impl FnOnce(StopView) -> T) -> T {
    // The epoch is read last, so a handover between the two reads hides no set.
    let (pending, spec) = (backend.get_pending_change(), backend.get_sets().get_latest());
    let (node, peers) = (backend.get_node_index(), backend.get_peer_reports());
    read_view(StopView { node, spec: &spec, pending: pending.as_deref(), peers: &peers })
}

/// A query after which a quorum remains, if no other node stops.
struct PassedQuery {
    duration: Duration,
    /// The peers that may be stopping. Empty if a quorum remains without them too.
    competing_nodes: Vec<NodeIndex>,
}

/// A peer that has not answered by `deadline` counts as down.
async fn query_peers(backend: &dyn Backend, deadline: Instant) -> ApiResult<PassedQuery> {
    let (start, mut receiver, mut answers) =
        (Instant::now(), backend.query_sessions()?, Vec::new());
    while let Ok(Some(answer)) = timeout_at(deadline, receiver.recv()).await {
        answers.push(answer);
    }
    with_view(backend, |view| {
        view.check_stop(answers.iter()).map_err(|refusal| match refusal {
            StopRefusal::CurrentSet { graph, live_nodes } => {
                describe_refusal(backend, &graph, &live_nodes)
            }
            StopRefusal::NextSet(absent_nodes) => describe_next_refusal(&absent_nodes),
        })?;
        let (mut stopping, staying): (Vec<_>, Vec<_>) =
            answers.iter().partition(|answer| answer.may_be_stopping);
        if stopping.is_empty() || view.check_stop(staying.into_iter()).is_ok() {
            stopping.clear();
        }
        let competing_nodes = stopping.iter().map(|answer| answer.peer).collect();
        Ok(PassedQuery { duration: start.elapsed(), competing_nodes })
    })
}

/// Each query tells the peers that `node` may stop. So a node passes only by a short query that met no
/// notice of a needed peer. Otherwise it waits until those peers have had the time to stop, and asks
/// once more. Of nodes that ask together, the one with the lowest index does so first.
async fn exclude_other_stops<F: Future<Output = ApiResult<PassedQuery>>>(
    node: NodeIndex,
    timing: Timing,
    first: PassedQuery,
    query: impl Fn(Instant) -> F,
) -> ApiResult<()> {
    let max_duration = Duration::from_millis(timing.stop_query_ms());
    if !first.competing_nodes.is_empty() {
        let is_first = first.competing_nodes.iter().all(|peer| node < *peer);
        let delay = if is_first { Duration::ZERO } else { max_duration / 2 };
        sleep(Duration::from_millis(timing.stop_notice_ms()) + delay).await;
    } else if first.duration <= max_duration {
        return Ok(());
    }
    let nodes = query(Instant::now() + max_duration).await?.competing_nodes;
    if nodes.is_empty() {
        return Ok(());
    }
    let message = format!(
        "a quorum needs nodes that have just asked whether they may stop too: {}; ask again, for one \
         node at a time",
        format_nodes(nodes.iter().map(NodeIndex::to_string))
    );
    Err(ApiError::new(ErrorCode::NoFinality, message))
}

/// The nodes notice a peer's return only with their next probes, when its `/health` may already be
/// 200. So a refusal in the first half of `duration` counts only if a second query confirms it.
async fn confirm_refusal<T, F: Future<Output = ApiResult<T>>>(
    duration: Duration,
    query: impl Fn(Instant) -> F,
) -> ApiResult<T> {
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
        if !with_view(backend, |view| view.requires_query()) {
            return Ok(());
        }
        let timing = backend.get_spec().clock.timing;
        let slot_duration = Duration::from_millis(timing.slot_ms());
        let mut last_query = self.last_query.lock().await;
        match &*last_query {
            Some(Query { start, result: Some(result) }) if *start > arrival => {
                return result.clone();
            }
            Some(Query { start, .. }) => sleep_until(*start + slot_duration).await,
            None => {}
        }
        let query = last_query.insert(Query { start: Instant::now(), result: None });
        let run_query = |deadline| query_peers(backend, deadline);
        let result = match confirm_refusal(slot_duration, run_query).await {
            Ok(first) => {
                exclude_other_stops(backend.get_node_index(), timing, first, run_query).await
            }
            Err(refusal) => Err(refusal),
        };
        query.result.insert(result).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use slotfin_types::{ChainSpec, Genesis};

    use super::*;

    /// Any two of the nodes compete, a query of node 0 takes `query_ms`, and nobody stops.
    #[tokio::test(start_paused = true)]
    async fn permissions_of_competing_nodes_are_at_least_half_a_slot_apart() {
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
        let timing = spec.clock.timing;
        let notice = Duration::from_millis(timing.stop_notice_ms());
        for (offset_ms, query_ms, expected) in [
            (0, 10, [true, false]),
            (50, 10, [true, true]),
            (2_500, 10, [true, true]),
            (3_500, 4_000, [false, true]),
        ] {
            let (start, query_times) = (Instant::now(), &RefCell::new([None::<Instant>; 2]));
            let check_stop = async |node: usize| {
                sleep(Duration::from_millis(node as u64 * offset_ms)).await;
                let query = |deadline: Instant| async move {
                    let start = *query_times.borrow_mut()[node].insert(Instant::now());
                    sleep(Duration::from_millis(10)).await;
                    let peer =
                        query_times.borrow()[1 - node].filter(|time| time.elapsed() < notice);
                    sleep_until(deadline.min(start + Duration::from_millis([query_ms, 10][node])))
                        .await;
                    let competing_nodes = Vec::from_iter(peer.map(|_| NodeIndex(1 - node as u32)));
                    Ok(PassedQuery { duration: start.elapsed(), competing_nodes })
                };
                let first = query(Instant::now() + Duration::from_secs(4)).await.unwrap();
                let result =
                    exclude_other_stops(NodeIndex(node as u32), timing, first, query).await;
                result.ok().map(|()| start.elapsed())
            };
            let times: [_; 2] = tokio::join!(check_stop(0), check_stop(1)).into();
            assert_eq!(times.map(|time| time.is_some()), expected, "offset_ms is {offset_ms}");
            if let [Some(first), Some(second)] = times {
                assert!(second.abs_diff(first) >= Duration::from_secs(2), "{times:?}");
            }
        }
    }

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
