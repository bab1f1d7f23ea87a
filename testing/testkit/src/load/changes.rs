//! Signs and submits a scenario's changes through the nodes' API, and moves the clients to the
//! members of each epoch. The machines of the nodes start and stop the processes.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use futures_util::future::join_all;
use rand::seq::IndexedRandom as _;
use slotfin_types::{
    Change, NodeIndex, SignedChange, UnixMs, api::StatusResponse, set_summary::ValidatorsResponse,
};

use super::{NodeSet, REQUEST_TIMEOUT, Session};
use crate::{
    check::Check,
    cluster::EpochPlan,
    records::ChangeTimes,
    runtime::{create_interval, read_clock_ms, sleep_until, wait_until},
    scenario::convert_to_ms,
};

const POLL_INTERVAL_MS: u64 = 250;
/// A node checks each new key's proof of possession before it answers.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);
/// The node that took a change may lose its disk or its links before it has passed it on.
const RESUBMISSION_SLOTS: u64 = 4;
/// How long the acceptances of a quorum wait for those of the other joining and rotating nodes.
const ACCEPTANCE_TIMEOUT_SLOTS: u64 = 10;
/// A change expires this long after the load, which exceeds the drain phase.
const EXPIRY_MARGIN_SLOTS: u64 = 1_000;

/// Executes the changes in order, each from its `at_s` or from the end of the previous one.
pub(super) async fn execute_changes(session: Arc<Session>, plan: EpochPlan) {
    let run = &session.run;
    let expiry_slot = run.get_clock().get_slot(run.get_load_end_ms()) + EXPIRY_MARGIN_SLOTS;
    let indexes = 0..run.scenario.changes.len();
    let changes = indexes.map(|index| plan.build_change(run.chain_id, index, expiry_slot));
    let changes: Vec<_> = tokio::task::block_in_place(|| changes.collect());
    for (index, (change, scheduled)) in changes.into_iter().zip(&run.scenario.changes).enumerate() {
        sleep_until(run.start_ms + convert_to_ms(scheduled.at_s)).await;
        let signed = approve_change(&plan, change);
        let times = if scheduled.expect_refused {
            expect_refusal(&session.nodes, index, &signed).await;
            None
        } else {
            Some(execute_change(&session, &plan, signed).await)
        };
        session.changes.lock().push(times);
    }
}

/// The times of the changes that have taken effect. A change without an outcome fails the run.
pub(super) fn collect_times(session: &Session) -> Vec<ChangeTimes> {
    let times = session.changes.lock().clone();
    if let Some(change) = session.run.scenario.changes.get(times.len()) {
        let outcome = if change.expect_refused { "was not refused" } else { "did not take effect" };
        let message = format!("change[{}] {outcome} before the run ended", times.len());
        session.nodes.report_violation(Check::Run, message);
    }
    times.into_iter().flatten().collect()
}

/// Adds the approvals of all current members.
fn approve_change(plan: &EpochPlan, change: Change) -> SignedChange {
    let digest = Change::compute_approval_digest(&change.compute_id());
    let members = plan.get_members(change.epoch).iter();
    let approvals = members.map(|(node, keys)| keys.sign_digest(*node, &digest)).collect();
    SignedChange { change, approvals, acceptances: Vec::new() }
}

/// Submits `signed`, the change with `index`, until a node answers. Its admission fails the run.
async fn expect_refusal(nodes: &NodeSet, index: usize, signed: &SignedChange) {
    let mut interval = create_interval(POLL_INTERVAL_MS);
    loop {
        interval.tick().await;
        let Some(node) = nodes.list_ready_nodes().choose(&mut rand::rng()).copied() else {
            continue;
        };
        match submit_change(nodes, node, signed).await {
            Ok(Ok(())) => {
                let message = format!("node {node} admitted change[{index}], expected a refusal");
                return nodes.report_violation(Check::Run, message);
            }
            Ok(Err(reason)) => return eprintln!("node {node} refused change[{index}]: {reason}"),
            Err(error) => eprintln!("node {node} did not answer change[{index}]: {error:#}"),
        }
    }
}

async fn execute_change(
    session: &Session,
    plan: &EpochPlan,
    mut signed: SignedChange,
) -> ChangeTimes {
    let (nodes, epoch, id) = (&*session.nodes, signed.change.epoch, signed.change.compute_id());
    let (current, next) = (plan.get_members(epoch), plan.get_members(epoch + 1));
    let record_step = |step: &str| {
        let time_ms = read_clock_ms();
        let elapsed_s = time_ms.saturating_sub(session.run.start_ms) as f64 / 1e3;
        eprintln!("{elapsed_s:>6.1} s  change {epoch} {step}");
        time_ms
    };
    let approved_ms = record_step("is approved");
    let accepting_nodes = tokio::select! {
        never = submit_repeatedly(session, &signed) => match never {},
        accepting_nodes = wait_for_acceptances(session, plan, &signed.change) => accepting_nodes,
    };

    let digest = Change::compute_acceptance_digest(&id);
    signed.acceptances =
        accepting_nodes.iter().map(|node| next[node].sign_digest(*node, &digest)).collect();
    let (staying, joining): (Vec<_>, Vec<_>) =
        next.keys().partition(|node| current.contains_key(node));
    joining.iter().for_each(|&node| session.observe_node(node));
    nodes.set_entry_nodes(if staying.is_empty() { joining } else { staying }.into());
    let accepted_ms = record_step("is accepted");
    tokio::select! {
        never = submit_repeatedly(session, &signed) => match never {},
        () = wait_for_any_status(nodes, |status| status.epoch > epoch) => {}
    }
    let handover_ms = record_step("is finalized");
    wait_for_any_status(nodes, |status| status.finalized.epoch > epoch).await;
    nodes.set_entry_nodes(next.keys().copied().collect());
    let finality_ms = record_step("is complete: the new set has finalized a checkpoint");
    ChangeTimes { approved_ms, accepted_ms, handover_ms, finality_ms }
}

async fn wait_for_any_status(nodes: &NodeSet, is_expected: impl Fn(&StatusResponse) -> bool) {
    let iter_statuses = || nodes.iter_nodes().filter_map(|node| nodes.get_status(node));
    wait_until(UnixMs::MAX, || iter_statuses().any(|status| is_expected(&status))).await;
}

/// Returns the nodes that have been ready with the keys of the next epoch.
async fn wait_for_acceptances(
    session: &Session,
    plan: &EpochPlan,
    change: &Change,
) -> BTreeSet<NodeIndex> {
    let (nodes, next, id) =
        (&*session.nodes, plan.get_members(change.epoch + 1), change.compute_id());
    let check_node = |node| async move {
        nodes.get_ready_height(node)?;
        let status: StatusResponse = nodes.get_json(node, "/v1/status", REQUEST_TIMEOUT).await?;
        let is_supported =
            change.get_activated_version() <= Some(status.versions.max_protocol_version);
        (is_supported && status.sync_progress.is_none()).then_some(())?;
        let response: ValidatorsResponse =
            nodes.get_json(node, "/v1/validators", REQUEST_TIMEOUT).await?;
        response.pending_change.filter(|pending| pending.id == id)?.next_node_index
    };
    let total_stake: u128 = next.values().map(|keys| keys.sum_stake()).sum();
    let timeout_ms = ACCEPTANCE_TIMEOUT_SLOTS * session.run.scenario.network.slot_duration_ms;
    let (mut accepting_nodes, mut deadline_ms) = (BTreeSet::new(), UnixMs::MAX);
    let mut interval = create_interval(POLL_INTERVAL_MS);
    loop {
        interval.tick().await;
        let waiting_nodes: Vec<_> =
            next.keys().copied().filter(|node| !accepting_nodes.contains(node)).collect();
        accepting_nodes.extend(
            join_all(waiting_nodes.into_iter().map(check_node)).await.into_iter().flatten(),
        );
        let stake: u128 = accepting_nodes.iter().map(|node| next[node].sum_stake()).sum();
        if 3 * stake > 2 * total_stake {
            deadline_ms = deadline_ms.min(read_clock_ms() + timeout_ms);
            let is_complete =
                change.nodes.iter().all(|update| accepting_nodes.contains(&update.node));
            if is_complete || read_clock_ms() >= deadline_ms {
                return accepting_nodes;
            }
        }
    }
}

/// The inner error is the response with which `node` refused the change itself.
async fn submit_change(
    nodes: &NodeSet,
    node: NodeIndex,
    signed: &SignedChange,
) -> anyhow::Result<Result<(), String>> {
    let request =
        tokio::task::block_in_place(|| nodes.build_post(node, "/v1/changes").json(signed));
    let response = request.timeout(SUBMISSION_TIMEOUT).send().await?;
    let (status, body) = (response.status(), response.text().await?);
    if status == reqwest::StatusCode::UNPROCESSABLE_ENTITY {
        return Ok(Err(body));
    }
    anyhow::ensure!(status.is_success(), "HTTP status {status}: {body}");
    Ok(Ok(()))
}

async fn submit_repeatedly(session: &Session, signed: &SignedChange) -> Infallible {
    let (nodes, slot_ms) = (&*session.nodes, session.run.scenario.network.slot_duration_ms);
    loop {
        let (node, mut delay_ms) =
            (nodes.list_ready_nodes().choose(&mut rand::rng()).copied(), slot_ms / 4);
        if let Some(node) = node {
            tokio::select! {
                _ = wait_until(UnixMs::MAX, || nodes.get_status(node).is_none()) => {}
                result = submit_change(nodes, node, signed) => match result {
                    Ok(Ok(())) => delay_ms = RESUBMISSION_SLOTS * slot_ms,
                    Ok(Err(reason)) => eprintln!("node {node} refused the change: {reason}"),
                    Err(error) => eprintln!("node {node} did not take the change: {error:#}"),
                },
            }
        }
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
}
