//! The input that `hyper` reads, with or without TLS. It records when the server waits for the
//! client, and bounds the read buffer.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Instant,
};

use tokio::io::{AsyncRead, AsyncReadExt as _, ReadBuf};

use crate::{activity::Activity, connection_memory::ConnectionMemory, http2::ConnectionLoad};

/// The largest request head of HTTP/1.1.
pub(crate) const MAX_HEAD_BYTES: usize = 64 << 10;
/// `hyper` doubles its read buffer of 8 KiB, permanently, whenever one read fills it.
const MAX_READ_BYTES: usize = (8 << 10) - 1;

pub(crate) struct BoundedReader<R> {
    reader: R,
    activity: Arc<Activity>,
    /// For the tables of HTTP/2, or a read buffer that a large head of HTTP/1.1 has grown.
    memory: ConnectionMemory,
    is_proxy: bool,
}

impl<R> BoundedReader<R> {
    pub(crate) fn new(
        reader: R,
        activity: Arc<Activity>,
        memory: ConnectionMemory,
        is_proxy: bool,
    ) -> Self {
        Self { reader, activity, memory, is_proxy }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for BoundedReader<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { reader, activity, memory, is_proxy } = self.get_mut();
        let progress = activity.progress.lock();
        let has_large_head = progress.head_bytes >= MAX_READ_BYTES;
        let max_bytes = match progress.is_http1 {
            true => MAX_READ_BYTES - progress.head_bytes % MAX_READ_BYTES,
            false => progress.read_credit_bytes,
        };
        if max_bytes == 0 {
            // Otherwise the next write wakes the task.
            if progress.write_stall_start.is_none() {
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        // A read of TLS may write an alert, which takes this lock.
        drop(progress);
        if has_large_head {
            memory.reserve_bytes(2 * MAX_HEAD_BYTES, &activity.eviction_signal)?;
        }
        let previous_bytes = buffer.filled().len();
        let poll = Pin::new(&mut reader.take(max_bytes as u64)).poll_read(context, buffer);
        let input = &buffer.filled()[previous_bytes..];
        let mut progress = activity.progress.lock();
        if !input.is_empty() {
            progress.record_decryption();
        }
        progress.detect_protocol(input);
        if poll.is_pending() {
            progress.read_stall_start.get_or_insert_with(Instant::now);
        } else if progress.is_http2() {
            progress.read_credit_bytes -= input.len();
            progress.unprocessed_bytes += input.len();
            progress.bytes_since_request += input.len();
            let load = ConnectionLoad {
                unprocessed_bytes: progress.unprocessed_bytes,
                bytes_since_request: progress.bytes_since_request,
                stream_count: progress.open_request_count + progress.unsent_chunks.len(),
            };
            drop(progress);
            // A proxy opens a connection only when its others are full of requests, which have leases.
            if !*is_proxy {
                memory.reserve_bytes(load.estimate_bytes(), &activity.eviction_signal)?;
            }
        } else if progress.open_request_count == 0 {
            progress.head_bytes += input.len();
        }
        poll
    }
}
