//! The end of a run: waits until every payment is decided, then reads each node's chain, a sample
//! of statuses and the balances.

use std::time::Duration;

use futures_util::{StreamExt as _, stream};
use slotfin_crypto::WalletKey;
use slotfin_types::{
    AccountKey, Height, NodeIndex, PaymentId, UnixMs,
    api::{AccountResponse, BatchItem, BlockResponse, SupplyResponse},
};

use super::{
    NodeSet, Session,
    nodes::{REQUEST_TIMEOUT, RequestError, create_block_sample, send_request},
    queries::{create_answer, query_payment},
    workload::EXPIRY_SLOTS,
};
use crate::{
    check::{Check, MAX_RESTART_SLOTS},
    history::{BalanceSample, SupplySample},
    records::Observation,
    runtime::{compute_timeout, read_clock_ms, sleep_until, wait_until},
    timeline::MAX_RECOVERY_SLOTS,
};

/// The last slot's record is complete and sampled by then.
const MIN_DRAIN_SLOTS: u64 = 2;
/// Every node reports this many of the busiest accounts. One node reports each other account.
const SHARED_ACCOUNT_COUNT: u64 = 100;
const REQUESTS_PER_NODE: usize = 8;
/// More requests at once would time out in the generator's own queues.
const MAX_CONCURRENT_NODES: usize = 128;
const STATUSES_PATH: &str = "/v1/payments/statuses";
/// A node may have to read a block for each sampled id.
const STATUSES_TIMEOUT: Duration = Duration::from_secs(10);
/// A generator that completes no submission for this long has failed.
const GENERATOR_STALL_TIMEOUT_MS: u64 = 60_000;
/// The longest wait for one more payment list.
const LISTING_TIMEOUT_MS: u64 = 100_000;

/// Returns when the load has ended, the recovery from each fault has been observed and every
/// payment is decided, or when the limits of those have passed.
pub(super) async fn drain_payments(session: &Session) {
    let (run, load_end_ms) = (&session.run, session.run.get_load_end_ms());
    let slot_ms = run.scenario.network.slot_duration_ms;
    let recovery_ends = run.scenario.faults.iter().map(|fault| {
        run.start_ms + fault.get_span_ms(&run.scenario).end + (MAX_RECOVERY_SLOTS + 1) * slot_ms
    });
    sleep_until(recovery_ends.fold(load_end_ms + MIN_DRAIN_SLOTS * slot_ms, u64::max)).await;
    let restart_deadline_ms = load_end_ms + (MAX_RESTART_SLOTS + 1) * slot_ms;
    wait_until(restart_deadline_ms, || {
        session.nodes.are_all_ready() && session.changes.lock().len() == run.scenario.changes.len()
    })
    .await;
    let expiry_deadline_ms = load_end_ms + (EXPIRY_SLOTS + 2 * MAX_RECOVERY_SLOTS) * slot_ms;
    let is_drained =
        || session.get_progress().is_finished && session.tracker.lock().count_undecided() == 0;
    wait_until(expiry_deadline_ms, is_drained).await;
    // Every payment has expired, so the nodes gain no time. How long the generator needs for the rest
    // of its schedule depends on the machine, and the report states how late it was.
    session.queue.wait_until_empty(GENERATOR_STALL_TIMEOUT_MS).await;
    if !session.get_progress().is_finished {
        let message = "the load generator did not send and await all scheduled payments".to_owned();
        session.nodes.report_violation(Check::Run, message);
    }
}

/// [`drain_payments`] for nodes that stop at a fixed time. A shorter observation could hide a late
/// recovery, so reaching `deadline_ms` is a violation.
pub(super) async fn drain_payments_until(session: &Session, deadline_ms: UnixMs) {
    if tokio::time::timeout(compute_timeout(deadline_ms), drain_payments(session)).await.is_err() {
        let message = format!(
            "the drain phase had not ended {} s after the load; the hosts need a larger --linger-s",
            deadline_ms.saturating_sub(session.run.get_load_end_ms()) / 1_000
        );
        session.nodes.report_violation(Check::Run, message);
    }
}

pub(super) async fn read_final_state(session: &Session) {
    let nodes = &session.nodes;
    let (ids, accounts) = {
        let tracker = session.tracker.lock();
        (tracker.list_sampled_ids(), Vec::from_iter(tracker.accounts.iter().copied()))
    };
    let untouched_accounts = [WalletKey::derive_devnet(0), WalletKey::from_seed([0; 32])];
    let shared_accounts: Vec<_> = (0..SHARED_ACCOUNT_COUNT)
        .map(|rank| session.workload.get_account(rank))
        .chain(untouched_accounts.iter().map(WalletKey::get_account))
        .chain(super::list_job_accounts())
        .collect();
    let ready_nodes = nodes.list_ready_nodes();
    let reads = ready_nodes.iter().enumerate().map(|(index, &node)| {
        let own_accounts = accounts.iter().skip(index).step_by(ready_nodes.len());
        let accounts = shared_accounts.iter().chain(own_accounts).copied().collect();
        let own_ids = ids.iter().skip(index).step_by(ready_nodes.len()).copied().collect();
        read_node(nodes, node, &ids, own_ids, accounts)
    });
    let answer_heights: Vec<_> =
        stream::iter(reads).buffer_unordered(MAX_CONCURRENT_NODES).collect().await;

    // The recorded chain must reach every height on which an answer was based.
    sleep_until(read_clock_ms() + 3 * nodes.get_status_interval_ms()).await;
    let tips = nodes.iter_nodes().filter_map(|node| nodes.get_ready_height(node));
    let tip_height = tips.chain(answer_heights).max().unwrap_or_default();
    for height in (1..=tip_height.0).map(Height) {
        let is_listed = || session.tracker.lock().listed_height >= height;
        if !wait_until(read_clock_ms() + LISTING_TIMEOUT_MS, is_listed).await {
            let message = format!("no node served the payments of finalized block {height}");
            return nodes.report_violation(Check::Durability, message);
        }
    }
}

enum Resource {
    Block(u64),
    Payment(PaymentId),
    Account(AccountKey),
    Supply,
}

/// Records the statuses of all `ids` with one request, and returns the heights that they name.
async fn read_statuses(
    nodes: &NodeSet,
    node: NodeIndex,
    ids: &[PaymentId],
) -> Result<Vec<Height>, RequestError> {
    let node_height = nodes.get_ready_height(node).unwrap_or_default();
    let request = nodes.build_post(node, STATUSES_PATH).json(ids).timeout(STATUSES_TIMEOUT);
    let items: Vec<BatchItem> =
        serde_json::from_slice(&send_request(request).await?.bytes().await?)?;
    if items.len() != ids.len() {
        return Err(RequestError::Body(serde::de::Error::invalid_length(
            items.len(),
            &"one item for each id",
        )));
    }
    let mut heights = Vec::new();
    for (&id, item) in ids.iter().zip(items) {
        match item {
            BatchItem::Accepted(response) => {
                heights.extend(response.height);
                nodes.recorder.append_records([create_answer(id, node, node_height, &response)]);
            }
            BatchItem::Refused(body) => {
                let status = body.error.code.to_http_status().try_into().unwrap_or_default();
                nodes.report_error(node, STATUSES_PATH, &RequestError::Status(status));
            }
        }
    }
    Ok(heights)
}

/// Asks for `ids` together, and for each of `single_ids` by itself.
/// Returns the largest height in an answer. Stops if the node is no longer ready.
async fn read_node(
    nodes: &NodeSet,
    node: NodeIndex,
    ids: &[PaymentId],
    single_ids: Vec<PaymentId>,
    accounts: Vec<AccountKey>,
) -> Height {
    let statuses =
        if ids.is_empty() { Ok(Vec::new()) } else { read_statuses(nodes, node, ids).await };
    let statuses = statuses.inspect_err(|error| nodes.report_error(node, STATUSES_PATH, error));
    let has_supply = nodes
        .get_status(node)
        .is_some_and(|status| status.versions.protocol_version.has_transactions());
    let resources = (0..=nodes.get_ready_height(node).unwrap_or_default().0)
        .map(Resource::Block)
        .chain(single_ids.into_iter().map(Resource::Payment))
        .chain(accounts.into_iter().map(Resource::Account))
        .chain(has_supply.then_some(Resource::Supply))
        .take_while(|_| nodes.get_ready_height(node).is_some());
    let reads = stream::iter(resources).map(|resource| read_resource(nodes, node, resource));
    let heights: Vec<_> = reads.buffer_unordered(REQUESTS_PER_NODE).collect().await;
    heights.into_iter().flatten().chain(statuses.unwrap_or_default()).max().unwrap_or_default()
}

/// Records the answer, and returns the height that it names.
async fn read_resource(nodes: &NodeSet, node: NodeIndex, resource: Resource) -> Option<Height> {
    match resource {
        Resource::Block(height) => {
            let path = format!("/v1/blocks/{height}?payments=false");
            let block: BlockResponse = nodes.get_json(node, &path, REQUEST_TIMEOUT).await?;
            nodes
                .recorder
                .append_observation(Observation::Block(create_block_sample(node, &block)));
            Some(block.height)
        }
        Resource::Payment(id) => Some(query_payment(nodes, node, id, None).await?.height),
        Resource::Supply => {
            let response: SupplyResponse =
                nodes.get_json(node, "/v1/supply", REQUEST_TIMEOUT).await?;
            nodes.recorder.append_observation(Observation::Supply(SupplySample { node, response }));
            Some(response.height)
        }
        Resource::Account(account) => {
            let path = format!("/v1/accounts/{account}");
            let AccountResponse { balance, height, .. } =
                nodes.get_json(node, &path, REQUEST_TIMEOUT).await?;
            nodes.recorder.append_records([BalanceSample { account, node, height, balance }]);
            Some(height)
        }
    }
}
