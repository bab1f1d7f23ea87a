//! Joins concurrent requests into micro-batches, and expires those that wait too long.

use std::collections::VecDeque;

use super::Request;

/// A micro-batch takes no further request once it has this many payments.
const MAX_MICRO_BATCH_PAYMENTS: usize = 512;
/// A smaller micro-batch waits for further requests until `MICRO_BATCH_PERIOD_MS` after the
/// previous one.
const MIN_MICRO_BATCH_PAYMENTS: usize = 64;
/// Also the period in which a blocked queue is polled.
const MICRO_BATCH_PERIOD_MS: u64 = 4;
/// A request that has waited this long is refused, if more than `MAX_SHORT_QUEUE_PAYMENTS` are
/// queued. A shorter queue indicates a brief stall and not the load, so it has a longer timeout,
/// which applies only while the queue is blocked.
const LONG_QUEUE_TIMEOUT_MS: u64 = 250;
const SHORT_QUEUE_TIMEOUT_MS: u64 = 500;
const MAX_SHORT_QUEUE_PAYMENTS: usize = 2_048;

pub(super) struct RequestQueue<R> {
    /// Each request after its arrival time.
    requests: VecDeque<(u64, Request<R>)>,
    payment_count: usize,
    /// The earliest time for a small micro-batch, and for another attempt while blocked.
    next_period_ms: u64,
    is_blocked: bool,
}

impl<R> Default for RequestQueue<R> {
    fn default() -> Self {
        Self { requests: VecDeque::new(), payment_count: 0, next_period_ms: 0, is_blocked: false }
    }
}

impl<R> RequestQueue<R> {
    pub fn push_request(&mut self, uptime_ms: u64, request: Request<R>) {
        self.payment_count += request.payments.len();
        self.requests.push_back((uptime_ms, request));
    }

    pub fn get_next_wakeup(&self) -> Option<u64> {
        let is_due = self.payment_count >= MIN_MICRO_BATCH_PAYMENTS && !self.is_blocked;
        (!self.requests.is_empty()).then_some(if is_due { 0 } else { self.next_period_ms })
    }

    /// Removes up to one micro-batch of the requests that have timed out.
    pub fn pop_expired(&mut self, uptime_ms: u64, capacity: usize) -> Vec<Request<R>> {
        self.pop_while(MAX_MICRO_BATCH_PAYMENTS, |arrival_ms, queued_count| {
            match queued_count > MAX_SHORT_QUEUE_PAYMENTS {
                true => uptime_ms >= arrival_ms + LONG_QUEUE_TIMEOUT_MS,
                false => capacity == 0 && uptime_ms >= arrival_ms + SHORT_QUEUE_TIMEOUT_MS,
            }
        })
    }

    /// Removes a micro-batch. A request is never split, so the last one may exceed `capacity`.
    pub fn pop_requests(&mut self, uptime_ms: u64, capacity: usize) -> Vec<Request<R>> {
        (self.next_period_ms, self.is_blocked) = (uptime_ms + MICRO_BATCH_PERIOD_MS, capacity == 0);
        self.pop_while(capacity.min(MAX_MICRO_BATCH_PAYMENTS), |_, _| true)
    }

    /// `is_selected` takes the first request's arrival time and the number of queued payments.
    fn pop_while(
        &mut self,
        max_count: usize,
        is_selected: impl Fn(u64, usize) -> bool,
    ) -> Vec<Request<R>> {
        let (mut requests, initial_count) = (Vec::new(), self.payment_count);
        while initial_count - self.payment_count < max_count
            && let Some((_, request)) = self
                .requests
                .pop_front_if(|(arrival_ms, _)| is_selected(*arrival_ms, self.payment_count))
        {
            self.payment_count -= request.payments.len();
            requests.push(request);
        }
        requests
    }
}
