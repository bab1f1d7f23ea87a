//! Response bodies that a task produces chunk by chunk.
//!
//! The producer is a task, not a stream, because a body is not polled while its client reads
//! nothing. A task still reaches its timeout then, and releases the block that it holds.

use std::{io, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{StreamExt, future::ready, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{
    config::to_duration,
    memory::{SMALL_CHUNK_BYTES, attach_guard},
    state::ApiState,
};

/// The size of a chunk while the server's shared buffer has capacity.
const LARGE_CHUNK_BYTES: usize = 96 << 10;
/// A body's unwritten chunks are at most this many large ones, or one small one.
const WINDOW_CHUNK_COUNT: u32 = 4;

/// The memory for one chunk, which is released once the socket has accepted the chunk.
pub(crate) struct ChunkPermit {
    _window_permit: OwnedSemaphorePermit,
    buffer_permit: Option<OwnedSemaphorePermit>,
}

impl ChunkPermit {
    pub(crate) fn get_capacity_bytes(&self) -> usize {
        if self.buffer_permit.is_some() { LARGE_CHUNK_BYTES } else { SMALL_CHUNK_BYTES }
    }
}

/// The producer's end of a body.
pub(crate) struct BodySender {
    chunks: mpsc::UnboundedSender<Bytes>,
    window: Arc<Semaphore>,
    buffer_quota: Arc<Semaphore>,
    pub(crate) send_timeout: Duration,
}

impl BodySender {
    /// Waits until the client has read enough for another chunk. It is cancellation safe.
    pub(crate) async fn reserve_chunk(&self) -> io::Result<ChunkPermit> {
        let acquire_window = async |count| {
            self.window.clone().acquire_many_owned(count).await.map_err(io::Error::other)
        };
        let mut window_permit = acquire_window(1).await?;
        let buffer_permit =
            self.buffer_quota.clone().try_acquire_many_owned(LARGE_CHUNK_BYTES as u32).ok();
        if buffer_permit.is_none() {
            window_permit.merge(acquire_window(WINDOW_CHUNK_COUNT - 1).await?);
        }
        Ok(ChunkPermit { _window_permit: window_permit, buffer_permit })
    }

    pub(crate) fn send_chunk(&self, text: String, permit: ChunkPermit) -> io::Result<()> {
        let chunk = attach_guard(text, permit);
        Ok(self.chunks.send(chunk).map_err(|_| io::ErrorKind::BrokenPipe)?)
    }

    /// Sends a short `text`. Fails unless the client reads within the send timeout.
    pub(crate) async fn send_text(&self, text: String) -> io::Result<()> {
        let permit = tokio::time::timeout(self.send_timeout, self.reserve_chunk()).await??;
        self.send_chunk(text, permit)
    }
}

/// A body fed by `produce`, which is cancelled when the client disconnects. If it fails, the
/// connection is aborted, so that the client cannot take a truncated body for a complete one.
pub(crate) fn spawn_body<F>(state: &ApiState, produce: impl FnOnce(BodySender) -> F) -> Body
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let producer = produce(BodySender {
        chunks: sender.clone(),
        window: Arc::new(Semaphore::new(WINDOW_CHUNK_COUNT as usize)),
        buffer_quota: state.limits.buffer_quota.clone(),
        send_timeout: to_duration(state.config.send_timeout_ms),
    });
    let task = tokio::spawn(async move {
        tokio::select! {
            result = producer => result,
            () = sender.closed() => Ok(()),
        }
    });
    let failure =
        stream::once(async { task.await? }).filter_map(|result| ready(result.err().map(Err)));
    Body::from_stream(
        stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(failure),
    )
}
