//! Holds a connection's chunks for their injected transit time, in order and pipelined, so that
//! delay does not limit throughput more than a TCP window would.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::time::{Instant, sleep_until};

use super::Link;

/// Linux's default limit on a socket's send buffer.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The bytes of one write.
pub(crate) struct Chunk<B = Bytes> {
    pub bytes: B,
    /// When they leave the queue of the injected upload cap; `None` if that is now.
    pub departure_time: Option<Instant>,
    /// Whether they end a frame, so that no bytes need follow.
    pub is_tail: bool,
}

pub(crate) struct DelayLine<'a> {
    link: &'a Link,
    /// With the due time, and whether a retransmission has postponed it.
    chunks: VecDeque<(Instant, bool, Bytes)>,
    byte_count: usize,
    retransmission_count: u64,
}

impl<'a> DelayLine<'a> {
    pub fn new(link: &'a Link) -> Self {
        Self { link, chunks: VecDeque::new(), byte_count: 0, retransmission_count: 0 }
    }

    /// The released chunks that had a retransmission, since the last call.
    pub fn take_retransmission_count(&mut self) -> u64 {
        std::mem::take(&mut self.retransmission_count)
    }

    pub fn has_capacity(&self) -> bool {
        self.byte_count < SOCKET_BUFFER_BYTES
    }

    /// Returns `chunk` if it can be written at once: the link has no fault and no backlog.
    pub fn pass_or_hold_chunk(&mut self, chunk: Chunk) -> Option<Bytes> {
        let Chunk { bytes, departure_time, is_tail } = chunk;
        let delay = self.link.sample_delay(bytes.len(), is_tail);
        if delay.is_none() && departure_time.is_none() && self.chunks.is_empty() {
            return Some(bytes);
        }
        self.byte_count += bytes.len();
        let due_time = departure_time.unwrap_or_else(Instant::now) + delay.unwrap_or_default();
        let is_retransmitted = delay.is_some_and(|delay| self.link.is_retransmission(delay));
        self.chunks.push_back((due_time, is_retransmitted, bytes));
        None
    }

    /// Waits until the oldest chunk is due; without one, forever. Safe to cancel.
    pub async fn release_chunk(&mut self) -> Bytes {
        let Some(&(due_time, is_retransmitted, _)) = self.chunks.front() else {
            return std::future::pending().await;
        };
        if due_time > Instant::now() {
            sleep_until(due_time).await;
        }
        self.link.wait_until_unblocked().await;
        let chunk = self.chunks.pop_front().map(|(.., chunk)| chunk).unwrap_or_default();
        self.byte_count -= chunk.len();
        self.retransmission_count += u64::from(is_retransmitted);
        chunk
    }
}
