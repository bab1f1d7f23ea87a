//! The path of a client's request to its answer.
//!
//! ```text
//! queue -> micro-batch -> pool -> wait for the disk and for receipts -> answer
//! ```
//!
//! [`Intake`] decides when each stage runs. Between its calls, the driver does the blocking work of
//! [`MicroBatch::decide_requests`].
//!
//! `uptime_ms` is a monotonic clock, and `now` is the node's clock.

mod pacer;
mod queue;
mod quota;

use slotfin_types::{Payment, PaymentId, UnixMs};

use crate::{Admission, ClientId, Overload, PaymentPool, Refusal};
use pacer::AdmissionPacer;
use queue::RequestQueue;
use quota::QueueQuota;

/// The payments of a request were not replicated in time. They may still be finalized, so the
/// client must send the same ones again, preferably to another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undecided;

/// One result for each payment of a request, in order.
pub type Answer = Result<Vec<Result<Admission, Refusal>>, Undecided>;

/// `R` identifies the request to the driver.
struct Request<R> {
    reply: R,
    client: ClientId,
    payments: Vec<Payment>,
}

/// Requests that share one signature check.
pub struct MicroBatch<R> {
    pool: PaymentPool,
    requests: Vec<Request<R>>,
    /// The limit that kept the requests waiting until their timeout, if one did.
    overload: Option<Overload>,
}

/// A request with the pool's results, which become its answer once they are true.
pub struct DecidedRequest<R> {
    request: Request<R>,
    results: Vec<Result<Admission, Refusal>>,
}

impl<R> MicroBatch<R> {
    /// Verifies the payments and passes them to the pool. Several threads may call this at once.
    pub fn decide_requests(self, now: UnixMs) -> Vec<DecidedRequest<R>> {
        let mut results = match self.overload {
            Some(overload) => Vec::from_iter(
                (self.requests.iter())
                    .flat_map(|request| self.pool.refuse_unknown(&request.payments, overload)),
            ),
            None => {
                let submissions = self.requests.iter().flat_map(|request| {
                    request.payments.iter().map(|payment| (request.client, *payment))
                });
                self.pool.submit_payments(now, &Vec::from_iter(submissions))
            }
        }
        .into_iter();
        Vec::from_iter(self.requests.into_iter().map(|request| {
            let results = results.by_ref().take(request.payments.len()).collect();
            DecidedRequest { request, results }
        }))
    }
}

fn get_pending_id(result: &Result<Admission, Refusal>) -> Option<PaymentId> {
    result.ok().filter(|admission| !admission.is_included).map(|admission| admission.id)
}

struct WaitingRequest<R> {
    decided: DecidedRequest<R>,
    /// The number of leading results that need no further receipt.
    replicated_count: usize,
    deadline_ms: u64,
}

/// The requests between their arrival and their answer.
pub struct Intake<R> {
    pool: PaymentPool,
    quota: QueueQuota,
    queue: RequestQueue<R>,
    pacer: AdmissionPacer,
    waiting: Vec<WaitingRequest<R>>,
    undecided_count: u64,
}

impl<R> Intake<R> {
    /// An intake without requests.
    pub fn new(pool: PaymentPool) -> Self {
        let (quota, queue, pacer, waiting) = Default::default();
        Self { pool, quota, queue, pacer, waiting, undecided_count: 0 }
    }

    /// The number of payments whose requests were answered with [`Undecided`].
    pub fn undecided_count(&self) -> u64 {
        self.undecided_count
    }

    /// Queues a request. If too many payments are awaiting their answer, it returns the payments,
    /// which the driver passes to [`PaymentPool::answer_without_queue`].
    pub fn push_request(
        &mut self,
        uptime_ms: u64,
        client: ClientId,
        payments: Vec<Payment>,
        reply: R,
    ) -> Result<(), Vec<Payment>> {
        if !self.quota.acquire_payments(client, payments.len()) {
            return Err(payments);
        }
        self.queue.push_request(uptime_ms, Request { reply, client, payments });
        Ok(())
    }

    /// Reports on the verification of one group of peers' batches: the time for which its thread did
    /// not run, and [`crate::ReceptionQueue::is_congested`].
    pub fn record_reception(&mut self, uptime_ms: u64, wait_ms: f64, is_congested: bool) {
        self.pacer.record_reception(uptime_ms, wait_ms, is_congested);
    }

    /// The next micro-batch, if one is due.
    pub fn poll_micro_batch(&mut self, uptime_ms: u64, now: UnixMs) -> Option<MicroBatch<R>> {
        self.queue.get_next_wakeup().filter(|wakeup_ms| *wakeup_ms <= uptime_ms)?;
        let (capacity, limit) = match self.pacer.is_paused(uptime_ms) {
            true => (0, Overload::Queue),
            false => (self.pool.get_send_capacity(now), Overload::Replication),
        };
        let (mut requests, mut overload) =
            (self.queue.pop_expired(uptime_ms, capacity), Some(limit));
        if requests.is_empty() {
            (requests, overload) = (self.queue.pop_requests(uptime_ms, capacity), None);
            let payment_count = requests.iter().map(|request| request.payments.len()).sum();
            self.pacer.record_submissions(uptime_ms, payment_count);
        } else if capacity > 0 {
            overload = Some(Overload::Queue);
        }
        (!requests.is_empty()).then(|| MicroBatch { pool: self.pool.clone(), requests, overload })
    }

    /// When [`Self::poll_micro_batch`] is next due.
    pub fn get_micro_batch_wakeup(&self) -> Option<u64> {
        self.queue.get_next_wakeup()
    }

    /// Takes the result of [`MicroBatch::decide_requests`].
    pub fn push_decided(&mut self, uptime_ms: u64, requests: Vec<DecidedRequest<R>>) {
        let deadline_ms = uptime_ms + self.pool.get_acknowledgement_timeout_ms();
        self.waiting.extend(requests.into_iter().map(|decided| WaitingRequest {
            decided,
            replicated_count: 0,
            deadline_ms,
        }));
    }

    /// The requests that can be answered. Call it after [`Self::push_decided`], after the pool's
    /// writes, ticks and control packets, and at [`Self::get_answer_wakeup`].
    pub fn poll_answers(&mut self, uptime_ms: u64) -> Vec<(R, Answer)> {
        if self.waiting.is_empty() {
            return Vec::new();
        }
        self.pool.with_replication_test(|is_replicated| {
            for WaitingRequest { decided, replicated_count, .. } in &mut self.waiting {
                let ids = decided.results[*replicated_count..].iter().map(get_pending_id);
                *replicated_count +=
                    ids.take_while(|id| id.as_ref().is_none_or(is_replicated)).count();
            }
        });
        let is_acknowledged =
            |waiting: &WaitingRequest<R>| waiting.replicated_count == waiting.decided.results.len();
        let is_due = |waiting: &mut WaitingRequest<R>| {
            is_acknowledged(waiting) || waiting.deadline_ms <= uptime_ms
        };
        Vec::from_iter(self.waiting.extract_if(.., is_due).map(|waiting| {
            let is_acknowledged = is_acknowledged(&waiting);
            let DecidedRequest { request, results } = waiting.decided;
            self.quota.release_payments(request.client, results.len());
            self.undecided_count += if is_acknowledged { 0 } else { results.len() as u64 };
            (request.reply, is_acknowledged.then_some(results).ok_or(Undecided))
        }))
    }

    /// When the oldest request times out.
    pub fn get_answer_wakeup(&self) -> Option<u64> {
        self.waiting.first().map(|waiting| waiting.deadline_ms)
    }
}

impl PaymentPool {
    /// Answers a request for which the intake has no capacity. A refusal promises that the payment
    /// had no effect, so a pending one makes the request [`Undecided`].
    pub fn answer_without_queue(&self, payments: &[Payment]) -> Answer {
        let results = self.refuse_unknown(payments, Overload::Queue);
        let has_pending = results.iter().any(|result| get_pending_id(result).is_some());
        if has_pending { Err(Undecided) } else { Ok(results) }
    }
}
