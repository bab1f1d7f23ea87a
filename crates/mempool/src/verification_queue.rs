//! Shares the verification of clients' requests by its CPU time.
//!
//! A cost is in units of one valid signature. A costly request is verified in parts, so that no task
//! is long, and the clients take turns between the parts. A client's weight only predicts its costs, so
//! it decides the size and the order of its parts, but counts toward no capacity.

use std::collections::BTreeMap;

use crate::fair_queue::FairQueue;
use crate::task::Request;
use crate::{ClientId, Refusal};

/// A part ends once it has this cost, so a batch of valid payments is never divided.
const PART_COST: usize = 1_024;
const MAX_QUEUED_COST: usize = 65_536;
/// A client's weight applies for this long after its last invalid signature.
const WEIGHT_TIMEOUT_MS: u64 = 60_000;
/// The number of weights that are kept.
const WEIGHT_SLOT_COUNT: u64 = 4_096;

/// What the signatures of a client have recently cost.
struct Weight {
    client: ClientId,
    factor: usize,
    end_ms: u64,
}

/// The factor by which `invalid_count` signatures prolong a batch check, which must bisect down to each.
fn compute_bisection_factor(invalid_count: usize) -> usize {
    invalid_count.checked_ilog2().map_or(1, |depth| 3 + depth as usize)
}

#[derive(Default)]
pub(crate) struct VerificationQueue {
    /// By their weighted costs.
    parts: FairQueue<ClientId, Request>,
    /// The cost of `parts` if all signatures are valid.
    queued_cost: usize,
    /// For each divided request by its number, a slot for each part, which is empty until that returns.
    divided: BTreeMap<u64, Vec<Option<Request>>>,
    /// By the client modulo [`WEIGHT_SLOT_COUNT`].
    weights: BTreeMap<u64, Weight>,
}

impl VerificationQueue {
    pub fn is_empty(&self) -> bool {
        self.parts.total_cost() == 0
    }

    /// The cost of the queued parts if all signatures are valid.
    pub fn get_queued_cost(&self) -> usize {
        self.queued_cost
    }

    /// The uptime at which [`Self::shed_part`] next finds a part that has timed out.
    pub fn find_expiry_ms(&self, timeout_ms: u64, heavy_timeout_ms: Option<u64>) -> Option<u64> {
        let expiry_ms = self.parts.get_oldest_arrival_ms()? + timeout_ms;
        let heavy_expiry_ms = heavy_timeout_ms
            .and_then(|timeout_ms| Some(self.parts.find_heavy_arrival_ms()? + timeout_ms));
        Some(heavy_expiry_ms.map_or(expiry_ms, |time_ms| time_ms.min(expiry_ms)))
    }

    fn get_factor(&self, uptime_ms: u64, client: ClientId) -> usize {
        let weight = self.weights.get(&(client.0 % WEIGHT_SLOT_COUNT));
        (weight.filter(|weight| weight.client == client && uptime_ms < weight.end_ms))
            .map_or(1, |weight| weight.factor)
    }

    /// Queues a `request` that has an undecided unit.
    pub fn push_request(&mut self, uptime_ms: u64, mut request: Request) {
        let (client, factor) = (request.client, self.get_factor(uptime_ms, request.client));
        self.queued_cost += request.estimate_cost();
        // The index of the first unit of each part, and the part's cost.
        let (mut later_parts, mut first_cost) = (Vec::<(usize, usize)>::new(), 0);
        for (index, submission) in request.submissions.iter().enumerate() {
            let unit_cost = factor * submission.estimate_cost();
            match later_parts.last_mut().map_or(&mut first_cost, |(_, cost)| cost) {
                cost if *cost < PART_COST || unit_cost == 0 => *cost += unit_cost,
                _ => later_parts.push((index, unit_cost)),
            }
        }
        let mut parts = Vec::with_capacity(later_parts.len());
        for (part_index, (unit_index, cost)) in later_parts.into_iter().enumerate().rev() {
            parts.push((cost, request.split_off(unit_index, part_index + 1)));
        }
        if !parts.is_empty() {
            self.divided.insert(request.number, Vec::from_iter((0..=parts.len()).map(|_| None)));
        }
        for (cost, part) in [(first_cost, request)].into_iter().chain(parts.into_iter().rev()) {
            self.parts.push_item(uptime_ms, client, cost, part);
        }
    }

    /// Removes parts until their weighted cost reaches `max_cost`, and returns them with their cost if all
    /// signatures are valid.
    pub fn pop_parts(&mut self, max_cost: usize) -> (Vec<Request>, usize) {
        let parts = self.parts.pop_items(max_cost);
        let cost = parts.iter().map(Request::estimate_cost).sum();
        self.queued_cost -= cost;
        (parts, cost)
    }

    /// Removes a part that has waited `timeout_ms`, or that exceeds the queue's capacity. For a client with
    /// at least an equal share of the queue, `heavy_timeout_ms` applies too.
    pub fn shed_part(
        &mut self,
        uptime_ms: u64,
        timeout_ms: u64,
        heavy_timeout_ms: Option<u64>,
    ) -> Option<Request> {
        let max_cost = if self.queued_cost > MAX_QUEUED_COST { 0 } else { usize::MAX };
        let part = (self.parts.shed_item(uptime_ms, timeout_ms, max_cost))
            .or_else(|| self.parts.shed_heavy_item(uptime_ms, heavy_timeout_ms?))?;
        self.queued_cost -= part.estimate_cost();
        Some(part)
    }

    /// Raises the weight of each client with an invalid signature among the `parts` of one check. Returns
    /// the cost of that check's bisection.
    pub fn record_check(&mut self, uptime_ms: u64, parts: &[Request]) -> usize {
        let count_invalid = |part: &Request| -> usize {
            (part.submissions.iter())
                .filter(|submission| submission.refusal == Some(Refusal::BadSignature))
                .map(|submission| submission.get_entries().len())
                .sum()
        };
        let factor = compute_bisection_factor(parts.iter().map(count_invalid).sum());
        for &Request { client, .. } in
            parts.iter().filter(|part| factor > 1 && count_invalid(part) > 0)
        {
            let factor = factor.max(self.get_factor(uptime_ms, client));
            let weight = Weight { client, factor, end_ms: uptime_ms + WEIGHT_TIMEOUT_MS };
            self.weights.insert(client.0 % WEIGHT_SLOT_COUNT, weight);
        }
        (factor - 1) * parts.iter().filter_map(|part| part.verified_count).sum::<usize>()
    }

    /// Takes back a verified or refused `part`. Returns its request once all parts are back.
    pub fn finish_part(&mut self, part: Request) -> Option<Request> {
        let (number, part_index) = (part.number, part.part_index);
        let Some(parts) = self.divided.get_mut(&number) else { return Some(part) };
        parts[part_index] = Some(part);
        if parts.iter().any(Option::is_none) {
            return None;
        }
        self.divided.remove(&number)?.into_iter().flatten().reduce(Request::append_part)
    }
}
