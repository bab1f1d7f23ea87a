//! The merchants' requests about payments: plain status queries, and a sample of long polls.

use std::{sync::Arc, time::Duration};

use rand::seq::IndexedRandom as _;
use slotfin_types::{
    Height, NodeIndex, PaymentId, UnixMs,
    api::{PaymentResponse, PaymentStatus},
};
use tokio::sync::Semaphore;

use super::{NodeSet, Session, nodes::REQUEST_TIMEOUT};
use crate::{
    history::{PaymentAnswer, PaymentState, Submission, SubmissionOutcome},
    records::{LongPoll, Observation},
    runtime::{create_interval, read_clock_ms},
};

const QUERY_INTERVAL_MS: u64 = 5;
/// A query that would exceed this is dropped; the report has the number of answers.
const MAX_OPEN_QUERIES: usize = 2_048;
/// New ids replace random ones, so most queries are about recent payments and some about old ones.
const MAX_RECENT_IDS: usize = 1 << 14;
const LONG_POLL_INTERVAL_MS: u64 = 50;
const LONG_POLL_WAIT_MS: u64 = 20_000;

/// The acknowledged payments that merchants ask about.
#[derive(Default)]
pub(super) struct QueryTargets {
    recent_ids: Vec<PaymentId>,
    next_long_poll_ms: UnixMs,
}

/// Asks `node` for the status of `id`, and records the answer.
pub(super) async fn query_payment(
    nodes: &NodeSet,
    node: NodeIndex,
    id: PaymentId,
    wait_ms: Option<u64>,
) -> Option<PaymentAnswer> {
    let node_height = nodes.get_ready_height(node).unwrap_or_default();
    let query = wait_ms.map(|wait_ms| format!("?wait_ms={wait_ms}")).unwrap_or_default();
    let timeout = REQUEST_TIMEOUT + Duration::from_millis(wait_ms.unwrap_or(0));
    let response: PaymentResponse =
        nodes.get_json(node, &format!("/v1/payments/{id}{query}"), timeout).await?;
    let answer = create_answer(id, node, node_height, &response);
    nodes.recorder.append_records([answer]);
    Some(answer)
}

/// `node_height` is a finalized height that `node` had reported before the request for `id`.
pub(super) fn create_answer(
    id: PaymentId,
    node: NodeIndex,
    node_height: Height,
    response: &PaymentResponse,
) -> PaymentAnswer {
    let block_root = response.block_root.unwrap_or_default();
    PaymentAnswer {
        id,
        node,
        node_height,
        state: match response.status {
            PaymentStatus::Pending | PaymentStatus::Unknown => PaymentState::Undecided,
            PaymentStatus::Finalized => PaymentState::Finalized,
            PaymentStatus::Declined => PaymentState::Declined,
            PaymentStatus::Expired => PaymentState::Expired,
        },
        height: response.height.unwrap_or_default(),
        root_prefix: std::array::from_fn(|index| block_root.0[index]),
    }
}

/// Makes one of a batch's payments a target of queries, and at intervals of a long poll.
pub(super) fn sample_submissions(session: &Arc<Session>, submissions: &[Submission]) {
    let sample = submissions.choose(&mut rand::rng());
    let Some(&submission) = sample.filter(|item| item.outcome == SubmissionOutcome::Acknowledged)
    else {
        return;
    };
    let mut targets = session.query_targets.lock();
    if targets.recent_ids.len() == MAX_RECENT_IDS {
        targets.recent_ids.swap_remove(rand::random_range(0..MAX_RECENT_IDS));
    }
    targets.recent_ids.push(submission.id);
    let now_ms = read_clock_ms();
    if now_ms >= targets.next_long_poll_ms {
        targets.next_long_poll_ms = now_ms + LONG_POLL_INTERVAL_MS;
        session.observer_runtime.spawn(wait_for_payment(session.clone(), submission));
    }
}

async fn wait_for_payment(session: Arc<Session>, submission: Submission) {
    let Submission { id, entry_node, scheduled_ms, .. } = submission;
    let node = session.choose_other_node(entry_node, &session.nodes.list_ready_nodes());
    let answer = query_payment(&session.nodes, node, id, Some(LONG_POLL_WAIT_MS)).await;
    if let Some(PaymentAnswer { state: PaymentState::Finalized, height, .. }) = answer {
        let poll = LongPoll { node, height, scheduled_ms, time_ms: read_clock_ms() };
        session.nodes.recorder.append_observation(Observation::LongPoll(poll));
    }
}

/// Sends `traffic.status_queries_per_s` to random ready nodes until the load ends.
pub(super) async fn send_queries(session: Arc<Session>) {
    let rate = u64::from(session.run.scenario.traffic.status_queries_per_s);
    let permits = Arc::new(Semaphore::new(MAX_OPEN_QUERIES));
    let mut interval = create_interval(QUERY_INTERVAL_MS);
    let mut query_count = 0;
    while read_clock_ms() < session.run.get_load_end_ms() {
        interval.tick().await;
        let due_count = read_clock_ms().saturating_sub(session.run.start_ms) * rate / 1_000;
        let (ready_nodes, rng) = (session.nodes.list_ready_nodes(), &mut rand::rng());
        for _ in std::mem::replace(&mut query_count, due_count)..due_count {
            let id = session.query_targets.lock().recent_ids.choose(rng).copied();
            let permit = permits.clone().try_acquire_owned();
            let (Some(id), Some(&node), Ok(permit)) = (id, ready_nodes.choose(rng), permit) else {
                break;
            };
            let nodes = session.nodes.clone();
            tokio::spawn(async move {
                query_payment(&nodes, node, id, None).await;
                drop(permit);
            });
        }
    }
}
