//! Joins concurrent submissions into micro-batches, which share one signature check.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use parking_lot::Mutex;
use slotfin_mempool::{Admission, ClientId, Overload, PaymentPool, Refusal};
use slotfin_types::{Payment, PaymentId};
use tokio::sync::oneshot;

use super::queue_quota::{QueuePermit, QueueQuota};
use super::reception::ReceptionBacklog;
use crate::{Clock, cpu_budget::run_with_cpu_budget};

/// A micro-batch takes no further request once it has this many payments.
const MAX_MICRO_BATCH_PAYMENTS: usize = 512;
/// A smaller micro-batch waits for further requests until `MICRO_BATCH_PERIOD` after the previous
/// one. The intake log then commits it without a second wait, if it has many requests.
const MIN_MICRO_BATCH_PAYMENTS: usize = 64;
const MICRO_BATCH_PERIOD: Duration = Duration::from_millis(4);
/// A request that has waited this long for a worker is refused, unless at most
/// `MAX_EXEMPT_PAYMENTS` are queued: then the cause is a brief stall, not the load.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_EXEMPT_PAYMENTS: usize = 2_048;
const CONGESTION_POLL_PERIOD: Duration = Duration::from_millis(10);

type Results = Vec<Result<Admission, Refusal>>;

struct Request {
    client: ClientId,
    payments: Vec<Payment>,
    reply: oneshot::Sender<Results>,
    arrival_time: Instant,
    permit: QueuePermit,
}

impl Request {
    fn has_timed_out(&self) -> bool {
        self.arrival_time.elapsed() >= QUEUE_TIMEOUT
            && self.permit.get_total_count() > MAX_EXEMPT_PAYMENTS
    }

    fn send_refusal(self) {
        let results = vec![Err(Overload::Queue.into()); self.payments.len()];
        DecidedRequest { request: self, results }.send_results();
    }
}

/// A request with its results, which are sent once its pending payments are durable.
pub(super) struct DecidedRequest {
    request: Request,
    results: Results,
}

impl DecidedRequest {
    /// This includes a payment that was pending before, because its first copy may not be durable.
    pub fn iter_pending(&self) -> impl Iterator<Item = (PaymentId, &Payment)> {
        let entries = self.request.payments.iter().zip(&self.results);
        entries.filter_map(|(payment, result)| {
            Some((result.ok().filter(|admission| !admission.is_included)?.id, payment))
        })
    }

    pub fn send_results(self) {
        // The client may have disconnected.
        let _ = self.request.reply.send(self.results);
    }
}

/// Submits payments to a running node.
#[derive(Clone)]
pub struct PaymentHandle {
    pool: PaymentPool,
    quota: QueueQuota,
    requests: Sender<Request>,
}

impl PaymentHandle {
    /// The node's pool.
    pub fn get_pool(&self) -> &PaymentPool {
        &self.pool
    }

    /// One result for each payment, in order. It returns once the admitted payments are durable.
    pub async fn submit_payments(&self, client: ClientId, payments: Vec<Payment>) -> Results {
        if payments.is_empty() {
            return Vec::new();
        }
        let Some(permit) = self.quota.acquire_permit(client, payments.len()) else {
            return payments.iter().map(|payment| self.answer_without_queue(payment)).collect();
        };
        let (reply, results) = oneshot::channel();
        let arrival_time = Instant::now();
        let _ = self.requests.send(Request { client, payments, reply, arrival_time, permit });
        match results.await {
            Ok(results) => results,
            // A thread has failed and the process is exiting. The payments may have been broadcast,
            // so neither an acknowledgement nor a refusal would be true.
            Err(_) => std::future::pending().await,
        }
    }

    /// A known id needs no capacity. Its status is public, so its signature is not checked.
    fn answer_without_queue(&self, payment: &Payment) -> Result<Admission, Refusal> {
        self.pool.find_known_payment(payment).ok_or(Overload::Queue.into())
    }
}

struct RequestQueue {
    requests: Receiver<Request>,
    /// When the previous micro-batch was complete.
    collection_time: Instant,
}

#[derive(Clone)]
pub(super) struct SubmissionWorker {
    pool: PaymentPool,
    clock: Clock,
    /// One worker at a time collects, so that idle workers do not split a micro-batch.
    queue: Arc<Mutex<RequestQueue>>,
    backlog: ReceptionBacklog,
    commits: Sender<Vec<DecidedRequest>>,
    timer_notifier: crossbeam_channel::Sender<()>,
}

impl SubmissionWorker {
    /// Creates the queues before and after the workers. [`QueueQuota`] bounds both.
    ///
    /// They are not crossbeam channels, whose receivers yield the CPU several times before they
    /// sleep or time out. On a busy core each yield costs a time slice.
    pub fn create_pipeline(
        pool: PaymentPool,
        clock: Clock,
        backlog: ReceptionBacklog,
        timer_notifier: crossbeam_channel::Sender<()>,
    ) -> (PaymentHandle, Self, Receiver<Vec<DecidedRequest>>) {
        let (request_sender, requests) = mpsc::channel();
        let (commits, commit_receiver) = mpsc::channel();
        let quota = QueueQuota::default();
        let handle = PaymentHandle { pool: pool.clone(), quota, requests: request_sender };
        let queue =
            Arc::new(Mutex::new(RequestQueue { requests, collection_time: Instant::now() }));
        (handle, Self { pool, clock, queue, backlog, commits, timer_notifier }, commit_receiver)
    }

    /// Returns when all handles are dropped.
    pub fn run_batches(&self) -> anyhow::Result<()> {
        run_with_cpu_budget(|| {
            match self.collect_requests().map(|requests| self.decide_requests(requests)) {
                Some(Ok(())) => ControlFlow::Continue(()),
                result => ControlFlow::Break(result.unwrap_or(Ok(()))),
            }
        })?
    }

    fn decide_requests(&self, requests: Vec<Request>) -> anyhow::Result<()> {
        let mut results = self.submit_requests(&requests).into_iter();
        let mut unsaved_requests = Vec::new();
        for request in requests {
            let results = results.by_ref().take(request.payments.len()).collect();
            let decided = DecidedRequest { request, results };
            if decided.iter_pending().next().is_none() {
                decided.send_results();
            } else {
                unsaved_requests.push(decided);
            }
        }
        if !unsaved_requests.is_empty() {
            self.commits.send(unsaved_requests).ok().context("the intake log has stopped")?;
        }
        Ok(())
    }

    /// The next request that may be verified. Those that time out before it are refused.
    fn wait_for_capacity(&self, requests: &Receiver<Request>) -> Option<Request> {
        let mut request = requests.recv().ok()?;
        loop {
            if request.has_timed_out() {
                request.send_refusal();
                request = requests.recv().ok()?;
            } else if self.backlog.pacer.lock().is_paused(Instant::now())
                || (self.backlog.is_congested() && request.arrival_time.elapsed() < QUEUE_TIMEOUT)
            {
                std::thread::sleep(CONGESTION_POLL_PERIOD);
            } else {
                return Some(request);
            }
        }
    }

    fn collect_requests(&self) -> Option<Vec<Request>> {
        let mut queue = self.queue.lock();
        let first = self.wait_for_capacity(&queue.requests)?;
        let (mut payment_count, mut requests) = (first.payments.len(), vec![first]);
        while payment_count < MAX_MICRO_BATCH_PAYMENTS {
            if let Ok(request) = queue.requests.try_recv() {
                payment_count += request.payments.len();
                requests.push(request);
            } else if payment_count < MIN_MICRO_BATCH_PAYMENTS
                && let Some(delay) = MICRO_BATCH_PERIOD.checked_sub(queue.collection_time.elapsed())
            {
                std::thread::sleep(delay);
            } else {
                break;
            }
        }
        queue.collection_time = Instant::now();
        self.backlog.pacer.lock().record_submissions(queue.collection_time, payment_count);
        Some(requests)
    }

    fn submit_requests(&self, requests: &[Request]) -> Results {
        let submissions: Vec<_> = requests
            .iter()
            .flat_map(|request| request.payments.iter().map(|payment| (request.client, *payment)))
            .collect();
        let results = self.pool.submit_payments(self.clock.read_ms(), &submissions);
        // A new batch may need sealing before the timer's next wakeup. A full channel already
        // holds a signal.
        let _ = self.timer_notifier.try_send(());
        results
    }
}
