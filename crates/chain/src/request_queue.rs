//! The quotas of serving: peers' requests of one topic wait here for a free job and for their
//! sender's byte rate.

use std::collections::{BTreeMap, VecDeque};

use slotfin_types::{NodeIndex, UnixMs};

use crate::{MAX_RUNNING_SERVE_JOBS, message::Request};

/// Each of the two topics has half of the threads, so history never delays a current block.
const MAX_RUNNING_COUNT: usize = MAX_RUNNING_SERVE_JOBS / 2;
const MAX_QUEUED_COUNT: usize = 1_024;
const MAX_QUEUED_COUNT_PER_PEER: usize = 128;
/// The bytes that are read and encoded for one peer, which bounds its CPU time to about half a core.
/// The transport shares the uplink.
const PEER_BYTES_PER_MS: u64 = 250_000;
/// More than the largest block, which is read whole for its first part.
const PEER_BURST_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct RequestQueue {
    requests: VecDeque<(NodeIndex, Request)>,
    running_count: usize,
    /// A leaky bucket for each recently served peer.
    served_bytes: BTreeMap<NodeIndex, u64>,
    leak_time: UnixMs,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Returns false if the queue, or the share of `peer`, is full. One header request of each peer
    /// always fits, because its refusal means that this node lacks the headers.
    pub fn push_request(&mut self, peer: NodeIndex, request: Request) -> bool {
        if self.requests.contains(&(peer, request)) {
            return true;
        }
        let peer_count = self.requests.iter().filter(|(sender, _)| *sender == peer).count();
        let is_header_request = |request: &Request| matches!(request, Request::Headers(_));
        let has_capacity = (self.requests.len() < MAX_QUEUED_COUNT
            && peer_count < MAX_QUEUED_COUNT_PER_PEER)
            || (is_header_request(&request)
                && !self
                    .requests
                    .iter()
                    .any(|(sender, queued)| *sender == peer && is_header_request(queued)));
        if has_capacity {
            self.requests.push_back((peer, request));
        }
        has_capacity
    }

    /// Starts the oldest request of the peer that was served least.
    pub fn start_request(&mut self, now: UnixMs) -> Option<(NodeIndex, Request)> {
        if self.running_count >= MAX_RUNNING_COUNT || self.requests.is_empty() {
            return None;
        }
        let elapsed_ms = now.abs_diff(std::mem::replace(&mut self.leak_time, now));
        self.served_bytes.retain(|_, byte_count| {
            *byte_count = byte_count.saturating_sub(elapsed_ms.saturating_mul(PEER_BYTES_PER_MS));
            *byte_count > 0
        });
        let get_served_bytes = |peer| self.served_bytes.get(peer).copied().unwrap_or(0);
        let (byte_count, index) =
            self.requests.iter().map(|(peer, _)| get_served_bytes(peer)).zip(0..).min()?;
        if byte_count >= PEER_BURST_BYTES {
            return None;
        }
        self.running_count += 1;
        self.requests.remove(index)
    }

    pub fn complete_request(&mut self, peer: NodeIndex, cost_bytes: u64) {
        self.running_count = self.running_count.saturating_sub(1);
        *self.served_bytes.entry(peer).or_default() += cost_bytes;
    }
}

#[cfg(test)]
mod tests {
    use slotfin_ledger::DifferencePart;

    use super::*;
    use crate::message::{HeadersRequest, StateRequest};

    fn create_request(first_chunk: u32) -> Request {
        let part = DifferencePart { first_chunk, ..Default::default() };
        Request::State(StateRequest { part, ..Default::default() })
    }

    #[test]
    fn a_full_queue_takes_one_header_request_of_each_peer() {
        let mut queue = RequestQueue::default();
        (0..2_000)
            .for_each(|index| _ = queue.push_request(NodeIndex(index % 8), create_request(index)));
        let results = [1, 2].map(|max_count| {
            let (root, height, min_height) = Default::default();
            let request = HeadersRequest { root, height, min_height, max_count };
            queue.push_request(NodeIndex(0), Request::Headers(request))
        });
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn limits_a_flooding_peer_without_delaying_another() {
        let (mut queue, flooder, other) = (RequestQueue::default(), NodeIndex(1), NodeIndex(2));
        let accepted =
            (0..1_000).filter(|index| queue.push_request(flooder, create_request(*index)));
        assert_eq!(accepted.count(), MAX_QUEUED_COUNT_PER_PEER);
        let mut served_megabytes = 0;
        for now in 0..=200 {
            while queue.start_request(now).is_some() {
                queue.complete_request(flooder, 1_000_000);
                served_megabytes += 1;
            }
        }
        assert_eq!(
            served_megabytes,
            (PEER_BURST_BYTES + 200 * PEER_BYTES_PER_MS).div_ceil(1_000_000)
        );
        assert!(queue.push_request(other, create_request(0)));
        assert_eq!(queue.start_request(200), Some((other, create_request(0))));
    }
}
