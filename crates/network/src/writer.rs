//! The sending half of a connection. It batches small packets and splits large ones into chunks,
//! so that an idle connection owns no buffer and padding is never held in memory.

use std::{convert::Infallible, pin::pin, time::Duration};

use bytes::{Buf as _, BufMut as _, Bytes};
use tokio::io::{AsyncWrite, AsyncWriteExt as _};

use crate::{
    class::TrafficClass,
    error::{ConnectionError, run_with_timeout},
    fault::DelayLine,
    frame::{self, Signal},
    liveness::Liveness,
    state::{NetworkState, Peer},
};

/// Two full TLS records.
const CHUNK_BYTES: usize = 32 << 10;
/// Ends a connection whose peer keeps sending but never reads.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn write_frames(
    mut output: impl AsyncWrite + Unpin,
    state: &NetworkState,
    peer: &Peer,
    class: TrafficClass,
    liveness: &Liveness,
) -> Result<Infallible, ConnectionError> {
    let mut encoder =
        ChunkEncoder { state, peer, class, liveness, body: Bytes::new(), padding_bytes: 0 };
    let mut delay_line = DelayLine::new(&peer.link);
    loop {
        let mut next_chunk = pin!(encoder.produce_chunk());
        let chunk = loop {
            tokio::select! {
                biased;
                chunk = delay_line.release_chunk() => write_chunk(&mut output, state, &chunk).await?,
                chunk = &mut next_chunk, if delay_line.has_capacity() => break chunk,
            }
        };
        if let Some(chunk) = delay_line.pass_or_hold_chunk(chunk) {
            write_chunk(&mut output, state, &chunk).await?;
        }
    }
}

async fn write_chunk(
    output: &mut (impl AsyncWrite + Unpin),
    state: &NetworkState,
    chunk: &[u8],
) -> Result<(), ConnectionError> {
    state.counters.sent_bytes.add_count(chunk.len());
    run_with_timeout(WRITE_TIMEOUT, "the peer to read", async {
        output.write_all(chunk).await?;
        output.flush().await
    })
    .await
}

struct ChunkEncoder<'a> {
    state: &'a NetworkState,
    peer: &'a Peer,
    class: TrafficClass,
    liveness: &'a Liveness,
    /// The unsent part of the current frame's body.
    body: Bytes,
    /// The unsent part of the current frame's padding.
    padding_bytes: usize,
}

impl ChunkEncoder<'_> {
    /// Waits for the next bytes of the stream.
    async fn produce_chunk(&mut self) -> Vec<u8> {
        loop {
            let chunk = self.encode_queued_packets();
            if !chunk.is_empty() {
                self.state.upload_cap.pace_bytes(self.class, chunk.len()).await;
                self.liveness.record_send(true);
                return chunk;
            }
            tokio::select! {
                biased;
                () = self.peer.queues[self.class].wait_for_packet() => {}
                signal = self.liveness.wait_for_signal() => {
                    self.liveness.record_send(signal == Signal::Keepalive);
                    return frame::encode_signal(signal);
                }
            }
        }
    }

    fn encode_queued_packets(&mut self) -> Vec<u8> {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            let free_bytes = CHUNK_BYTES - chunk.len();
            if !self.body.is_empty() {
                chunk.put((&mut self.body).take(free_bytes));
            } else if self.padding_bytes > 0 {
                let byte_count = self.padding_bytes.min(free_bytes);
                chunk.put_bytes(0, byte_count);
                self.padding_bytes -= byte_count;
            } else if let Some(packet) = self.peer.queues[self.class].pop_packet() {
                if packet.is_stale(self.state.get_current_slot()) {
                    self.state.counters.stale_packets.add_count(1);
                    continue;
                }
                frame::encode_prefix(&packet, &mut chunk);
                (self.body, self.padding_bytes) = (packet.body, packet.padding_bytes as usize);
            } else {
                // An exhausted `Bytes` still owns its allocation.
                self.body = Bytes::new();
                break;
            }
        }
        chunk
    }
}
