//! Writes chunks to the TCP connection, in ascending order of their offsets, and tells the peer's
//! [`super::PathState`] what TCP has retransmitted.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::{Buf as _, BufMut as _, Bytes};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt as _},
    time::Instant,
};

use crate::{
    error::{ConnectionError, run_with_timeout},
    fault::{Chunk, DelayLine, SEGMENT_BYTES},
    socket::TcpMonitor,
    state::{NetworkState, Peer},
};

/// The size of a [`ChunkHeader`].
pub(crate) const CHUNK_HEADER_BYTES: usize = 14;
/// Ends a connection whose peer keeps sending but never reads.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// TCP's statistics are read after a write, but not more often than this.
const SAMPLE_INTERVAL_MS: u64 = 100;

/// Precedes a chunk on the TCP connection, in little-endian order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ChunkHeader {
    /// TCP omits chunks that the receiver has acknowledged.
    pub offset: u64,
    /// A u24.
    pub byte_count: usize,
    /// Whether the chunk was also sent as datagrams.
    pub is_coded: bool,
    /// The sender's UDP port, or 0.
    pub port: u16,
}

impl ChunkHeader {
    pub fn encode(self, mut buffer: &mut [u8]) {
        buffer.put_u64_le(self.offset);
        buffer.put_uint_le(self.byte_count as u64, 3);
        buffer.put_u8(self.is_coded.into());
        buffer.put_u16_le(self.port);
    }

    pub fn decode(bytes: &[u8; CHUNK_HEADER_BYTES]) -> Self {
        let mut fields = bytes.as_slice();
        Self {
            offset: fields.get_u64_le(),
            byte_count: fields.get_uint_le(3) as usize,
            is_coded: fields.get_u8() != 0,
            port: fields.get_u16_le(),
        }
    }
}

pub(super) struct StreamWriter<'a, W> {
    output: W,
    state: &'a NetworkState,
    peer: &'a Peer,
    monitor: TcpMonitor,
    /// Each chunk with its offsets. Its bytes begin with its header.
    queue: VecDeque<(Range<u64>, Chunk)>,
    queued_bytes: usize,
    delay_line: DelayLine<'a>,
    /// The rest of the chunk that is being written, and the start of that write.
    current: Option<(Bytes, Instant)>,
    unsampled_segment_count: u64,
    next_sample_ms: u64,
}

impl<'a, W: AsyncWrite + Unpin> StreamWriter<'a, W> {
    pub fn new(output: W, monitor: TcpMonitor, state: &'a NetworkState, peer: &'a Peer) -> Self {
        Self {
            output,
            state,
            peer,
            monitor,
            queue: VecDeque::new(),
            queued_bytes: 0,
            delay_line: DelayLine::new(&peer.link),
            current: None,
            unsampled_segment_count: 0,
            next_sample_ms: 0,
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Whether the socket has accepted all chunks.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.current.is_none() && self.delay_line.has_capacity()
    }

    pub fn push_chunk(&mut self, offsets: Range<u64>, chunk: Chunk) {
        self.queued_bytes += chunk.bytes.len();
        self.queue.push_back((offsets, chunk));
    }

    /// Drops the unwritten chunks that the peer has received as datagrams.
    pub fn discard_chunks(&mut self, is_received: impl Fn(&Range<u64>) -> bool) {
        self.queue.retain(|(offsets, _)| !is_received(offsets));
        self.queued_bytes = self.queue.iter().map(|(_, chunk)| chunk.bytes.len()).sum();
    }

    /// Returns once one chunk has left the queue or the delay line. Safe to cancel.
    pub async fn advance_stream(&mut self) -> Result<(), ConnectionError> {
        let (bytes, start) = match &mut self.current {
            Some(current) => current,
            None => {
                let Some(bytes) = self.take_next_bytes().await else { return Ok(()) };
                self.state.counters.sent_bytes.add_count(bytes.len());
                self.unsampled_segment_count += bytes.len().div_ceil(SEGMENT_BYTES) as u64;
                self.current.insert((bytes, Instant::now()))
            }
        };
        let timeout = WRITE_TIMEOUT.saturating_sub(start.elapsed());
        run_with_timeout(timeout, "the peer to read", async {
            self.output.write_all_buf(bytes).await?;
            self.output.flush().await
        })
        .await?;
        self.current = None;
        self.sample_path();
        Ok(())
    }

    /// `None` if the next chunk has entered the delay line.
    async fn take_next_bytes(&mut self) -> Option<Bytes> {
        if self.delay_line.has_capacity()
            && let Some((_, chunk)) = self.queue.pop_front()
        {
            self.queued_bytes -= chunk.bytes.len();
            return self.delay_line.pass_or_hold_chunk(chunk);
        }
        Some(self.delay_line.release_chunk().await)
    }

    fn sample_path(&mut self) {
        let now_ms = self.state.read_uptime_ms();
        if now_ms < self.next_sample_ms {
            return;
        }
        self.next_sample_ms = now_ms + SAMPLE_INTERVAL_MS;
        let (sample, mut path) = (self.monitor.read_sample(), self.peer.path.lock());
        path.record_round_trip(now_ms, sample.round_trip_ms, self.peer.link.get_round_trip_ms());
        let lost_count = sample.retransmission_count + self.delay_line.take_retransmission_count();
        path.record_packets(now_ms, std::mem::take(&mut self.unsampled_segment_count), lost_count);
    }
}
