//! Response bodies that a task produces chunk by chunk.
//!
//! The producer is a task, not a stream, because a body is not polled while its client reads
//! nothing. A task still reaches its timeout then, and releases the block that it holds.

use std::{io, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures_util::{StreamExt, future::ready, stream};
use tokio::sync::mpsc;

const QUEUED_CHUNK_COUNT: usize = 6;

/// The producer's end of a body.
pub(crate) struct BodySender {
    chunks: mpsc::Sender<Bytes>,
    send_timeout: Duration,
}

impl BodySender {
    /// Fails unless the client takes all of `chunks` within the send timeout.
    pub(crate) async fn send_chunks(
        &self,
        chunks: impl IntoIterator<Item = Bytes>,
    ) -> io::Result<()> {
        let send_all = async {
            for chunk in chunks {
                self.chunks.send(chunk).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
            }
            Ok(())
        };
        tokio::time::timeout(self.send_timeout, send_all).await?
    }
}

/// A body fed by `produce`, which is cancelled when the client disconnects. If it fails, the
/// connection is aborted, so that the client cannot take a truncated body for a complete one.
pub(crate) fn spawn_body<F>(send_timeout: Duration, produce: impl FnOnce(BodySender) -> F) -> Body
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
    let producer = produce(BodySender { chunks: sender.clone(), send_timeout });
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
