//! Follows the finalized chain. Every node's event stream, without payment lists, gives the time
//! at which that node reports each block. Each block's list is then read once, from one node.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt as _, stream};
use rand::seq::IteratorRandom as _;
use slotfin_client::EventParser;
use slotfin_types::{
    AccountKey, Height, NodeIndex, Outcome,
    api::{BlockPayment, BlockResponse, PaymentStatus},
};
use tokio::time::{Instant, timeout_at};

use super::{
    NodeSet, Session,
    nodes::{RequestError, create_block_sample, send_request},
    transactions::fetch_transactions,
};
use crate::{
    check::Check,
    history::{ChainPayment, ChainTransaction},
    records::{FilteredEvent, Observation},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A stream without an event for this long is opened again: its host may have lost power.
const EVENT_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many refusals in a row by a ready node, which lacks the history, a stream skips
/// to that node's tip.
const MAX_REFUSALS: u32 = 20;
/// The timeouts of successive reads of one block, in a cycle. The first is short in case the node
/// is paused; a full block is about 90 MB.
const BLOCK_TIMEOUTS_S: [u64; 3] = [10, 30, 60];
/// One core parses a full block more slowly than the chain finalizes one.
const CONCURRENT_BLOCK_READS: usize = 4;
/// The senders share the tracker's lock, so it is held for this many payments at a time.
const PAYMENTS_PER_LOCK: usize = 1_024;

/// Records the events of one node, and resumes after each interruption.
pub(super) struct EventFollower {
    nodes: Arc<NodeSet>,
    node: NodeIndex,
    recipient: Option<AccountKey>,
    next_height: Height,
}

impl EventFollower {
    pub(super) fn start(nodes: &Arc<NodeSet>, node: NodeIndex, recipient: Option<AccountKey>) {
        let next_height = nodes.get_ready_height(node).unwrap_or_default() + 1;
        tokio::spawn(Self { nodes: nodes.clone(), node, recipient, next_height }.follow_events());
    }

    async fn follow_events(mut self) {
        let mut refusal_count = 0;
        loop {
            let result = self.read_stream().await;
            match (&result, self.nodes.get_ready_height(self.node)) {
                (Err(RequestError::Status(_)), Some(height)) if refusal_count >= MAX_REFUSALS => {
                    self.next_height = self.next_height.max(height + 1);
                }
                (Err(RequestError::Status(_)), Some(_)) => refusal_count += 1,
                _ => refusal_count = 0,
            }
            if let Err(error) = result {
                self.nodes.report_error(self.node, "/v1/events", &error);
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_stream(&mut self) -> Result<(), RequestError> {
        // A filter by a key that nobody pays takes a merchant's code path and yields empty lists.
        let recipient = self.recipient.unwrap_or_default();
        let path = format!("/v1/events?from_height={}&recipient={recipient}", self.next_height);
        let request = send_request(self.nodes.build_get(self.node, &path));
        let Ok(response) = tokio::time::timeout(EVENT_TIMEOUT, request).await else {
            return Ok(());
        };
        let (mut response, mut parser) = (response?, EventParser::default());
        let mut deadline = Instant::now() + EVENT_TIMEOUT;
        while let Ok(Ok(Some(mut chunk))) = timeout_at(deadline, response.chunk()).await {
            while let Some(block) = parser.parse_block(&mut chunk)? {
                self.record_event(&block);
                deadline = Instant::now() + EVENT_TIMEOUT;
            }
        }
        Ok(())
    }

    fn record_event(&mut self, event: &BlockResponse) {
        let block = create_block_sample(self.node, event);
        if block.height != self.next_height {
            let message = format!(
                "the event stream of node {} sent height {}, expected {}",
                self.node, block.height, self.next_height
            );
            self.nodes.report_violation(Check::Agreement, message);
        }
        self.next_height = block.height + 1;
        self.nodes.set_streamed_height(self.node, block.height);
        let payment_count = event.payments.as_ref().map_or(0, Vec::len);
        self.nodes.recorder.append_observation(match self.recipient {
            Some(recipient) => {
                Observation::FilteredEvent(FilteredEvent { block, recipient, payment_count })
            }
            None => Observation::Block(block),
        });
    }
}

/// Records the payment list of every block from height 1, each from a random node that has it.
pub(super) async fn list_blocks(session: Arc<Session>) {
    let reads = (1..).map(|height| tokio::spawn(fetch_list(session.nodes.clone(), Height(height))));
    let mut lists = stream::iter(reads).buffered(CONCURRENT_BLOCK_READS);
    while let Some(Ok((node, block))) = lists.next().await {
        let transactions = fetch_transactions(&session, &block).await;
        tokio::task::block_in_place(|| record_list(&session, node, block, transactions));
    }
}

async fn fetch_list(nodes: Arc<NodeSet>, height: Height) -> (NodeIndex, BlockResponse) {
    let (path, mut timeouts) =
        (format!("/v1/blocks/{height}"), BLOCK_TIMEOUTS_S.map(Duration::from_secs));
    loop {
        let holders =
            nodes.iter_nodes().filter(|&node| nodes.get_ready_height(node) >= Some(height));
        let node = holders.choose(&mut rand::rng());
        if let Some(node) = node {
            if let Some(block) = nodes.get_json(node, &path, timeouts[0]).await {
                return (node, block);
            }
            timeouts.rotate_left(1);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn record_list(
    session: &Session,
    node: NodeIndex,
    response: BlockResponse,
    transactions: Vec<ChainTransaction>,
) {
    let block = create_block_sample(node, &response);
    let payments =
        response.payments.into_iter().flatten().filter(|row| row.kind.is_none()).map(|payment| {
            let BlockPayment { id, sender, recipient, amount, reference, status, .. } = payment;
            let is_paid = status == PaymentStatus::Finalized;
            ChainPayment { id, sender, recipient, amount, reference, is_paid }
        });
    let payments: Vec<_> = payments.collect();
    let recorder = &session.nodes.recorder;
    recorder.append_records(payments.iter().copied());
    recorder.append_observation(Observation::ListedBlock { block, payment_count: payments.len() });
    for chunk in payments.chunks(PAYMENTS_PER_LOCK) {
        session.tracker.lock().include_payments(chunk);
    }
    if !transactions.is_empty() {
        let headers =
            transactions.iter().map(|ChainTransaction { transaction, outcome }| ChainPayment {
                id: transaction.compute_id(&session.run.chain_id),
                sender: transaction.sender,
                is_paid: *outcome == Outcome::Paid,
                ..ChainPayment::default()
            });
        session.tracker.lock().include_payments(&Vec::from_iter(headers));
        recorder.append_observation(Observation::Transactions(block.height, transactions));
    }
    session.tracker.lock().complete_block(&block);
}
