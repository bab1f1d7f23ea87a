//! Sends the units of [`super::jobs`], and finds out which transactions each block holds.
//!
//! A block lists only rows. Statuses show this run's other transactions in it, and receipts give the
//! operations and the order of all.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::{StreamExt as _, stream};
use rand::seq::IndexedRandom as _;
use slotfin_types::{
    Height, NodeIndex, PaymentId, Receipt, SignedTransaction,
    api::{BatchItem, BlockPayment, BlockResponse, MAX_BATCH_PAYMENTS},
};

use super::{
    Attempt, AttemptResult, Session, Unit,
    nodes::{REQUEST_TIMEOUT, send_request},
    queries::sample_submissions,
    sender::parse_response,
};
use crate::{
    check::Check,
    history::{ChainTransaction, Submission, SubmissionOutcome},
    runtime::{read_clock_ms, sleep_until},
};

const SPAN_MS: u64 = 100;
const CONCURRENT_RECEIPTS: usize = 8;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) async fn send_jobs(session: Arc<Session>) {
    let run = &session.run;
    for start_ms in (0..run.scenario.get_duration_ms()).step_by(SPAN_MS as usize) {
        sleep_until(run.start_ms + start_ms).await;
        for (unit, submission) in session.workload.generate_jobs(start_ms..start_ms + SPAN_MS) {
            session.tracker.lock().add_payments([submission.id].into_iter());
            tokio::spawn(send_unit(session.clone(), unit, submission));
        }
    }
}

async fn send_unit(session: Arc<Session>, unit: Unit, submission: Submission) {
    let (path, body) = match unit {
        Unit::Payment(payment) => ("/v1/payments/batch", serde_json::json!([payment])),
        Unit::Transaction(signed) => {
            session.open_transactions.lock().insert(submission.id);
            ("/v1/transactions", serde_json::json!([signed]))
        }
    };
    let (mut attempt, mut next_ms) =
        (Attempt { submission, ..Attempt::default() }, Some(submission.scheduled_ms));
    while let Some(time_ms) = next_ms {
        sleep_until(time_ms).await;
        let node = &mut attempt.submission.entry_node;
        if attempt.failure_count > 0 || !session.nodes.get_entry_nodes().contains(node) {
            *node = session.choose_other_node(*node, &session.nodes.list_ready_nodes());
        }
        let request = session.nodes.build_post(*node, path).json(&body).timeout(REQUEST_TIMEOUT);
        let response = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        let result = match response.await {
            Ok((status, body)) => parse_response(&body, status, &[attempt]).map_or_else(
                || {
                    session.report_violation(
                        Check::Payments,
                        format!("{path} gave status {status} and {body:?}"),
                    );
                    AttemptResult::NoAnswer
                },
                |results| results[0],
            ),
            Err(error) if error.is_connect() => AttemptResult::NoConnection,
            Err(_) => AttemptResult::NoAnswer,
        };
        next_ms = attempt.handle_result(result, read_clock_ms(), &session.run);
    }
    let submissions = [attempt.submission];
    session.tracker.lock().complete_submissions(&submissions);
    if attempt.submission.outcome == SubmissionOutcome::Acknowledged {
        sample_submissions(&session, &submissions);
    }
    session.get_recorder().append_records(submissions);
}

/// Repeats `read` at random nodes that have finalized `height`, until one answers.
async fn read_at_holder<T, F: Future<Output = Option<T>>>(
    session: &Session,
    height: Height,
    read: impl Fn(NodeIndex) -> F,
) -> T {
    loop {
        let nodes = &session.nodes;
        let holders = Vec::from_iter(
            nodes.iter_nodes().filter(|node| nodes.get_ready_height(*node) >= Some(height)),
        );
        let holder = holders.choose(&mut rand::rng()).copied();
        if let Some(node) = holder
            && let Some(value) = read(node).await
        {
            return value;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Those of `ids` that the block at `height` holds. `None` unless `node` answers for each.
async fn find_included_ids(
    session: &Session,
    node: NodeIndex,
    ids: &[PaymentId],
    height: Height,
) -> Option<Vec<PaymentId>> {
    let request =
        session.nodes.build_post(node, "/v1/payments/statuses").json(ids).timeout(READ_TIMEOUT);
    let items: Vec<BatchItem> = send_request(request).await.ok()?.json().await.ok()?;
    let mut included_ids = Vec::new();
    for item in items {
        let BatchItem::Accepted(status) = item else { return None };
        included_ids.extend((status.height == Some(height)).then_some(status.id));
    }
    Some(included_ids)
}

/// The transactions of `block` that have a row or are this run's, in their order. Reports a violation
/// unless their rows are those that the block lists.
pub(super) async fn fetch_transactions(
    session: &Session,
    block: &BlockResponse,
) -> Vec<ChainTransaction> {
    let (height, chain_id) = (block.height, &session.run.chain_id);
    let rows =
        Vec::from_iter(block.payments.iter().flatten().filter(|row| row.kind.is_some()).copied());
    let mut ids = BTreeSet::from_iter(rows.iter().filter_map(|row| row.transaction_id));
    let open_ids = Vec::from_iter(session.open_transactions.lock().difference(&ids).copied());
    for chunk in open_ids.chunks(MAX_BATCH_PAYMENTS) {
        ids.extend(
            read_at_holder(session, height, |node| find_included_ids(session, node, chunk, height))
                .await,
        );
    }
    session
        .open_transactions
        .lock()
        .retain(|id| !ids.contains(id) && id.get_expiry_slot() > block.slot);
    let reads = stream::iter(ids).map(|id| async move {
        let path = format!("/v1/payments/{id}/receipt");
        read_at_holder(session, height, |node| {
            session.nodes.get_json::<Receipt>(node, &path, READ_TIMEOUT)
        })
        .await
    });
    let mut receipts: Vec<_> = reads.buffer_unordered(CONCURRENT_RECEIPTS).collect().await;
    receipts.sort_by_key(|receipt| receipt.payment_index);
    let transactions = Vec::from_iter(receipts.into_iter().filter_map(|receipt| {
        Some(ChainTransaction { transaction: receipt.transaction?, outcome: receipt.outcome })
    }));
    let expected_rows =
        transactions.iter().flat_map(|ChainTransaction { transaction, outcome }| {
            let signed =
                SignedTransaction { transaction: transaction.clone(), signatures: Vec::new() };
            let entries = signed
                .encode_entries(chain_id)
                .into_iter()
                .filter(|entry| entry.is_listed(*outcome));
            entries.map(|entry| BlockPayment::new(entry.compute_id(chain_id), &entry, *outcome))
        });
    if !expected_rows.eq(rows) {
        session.report_violation(
            Check::Payments,
            format!("the rows of block {height} are not those of its transactions"),
        );
    }
    transactions
}
