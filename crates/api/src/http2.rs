//! What bounds an HTTP/2 connection beyond the limits of `h2`: its memory, and the cancellation of
//! one of its streams.

use std::sync::Arc;

use futures_util::future::select;
use tokio::sync::Notify;

use crate::memory::CONNECTION_BYTES;

/// The buffers and tables of `h2` with all streams open and a full credit of minimal frames.
const MAX_CONNECTION_BYTES: usize = 512 << 10;
/// A request of 12 bytes takes up to 1.5 KiB in those tables.
const MEMORY_BYTES_PER_INPUT_BYTE: usize = 128;
const STREAM_BYTES: usize = 1_536;
/// A head that is still arriving, with all of its continuation frames.
const MAX_PARTIAL_HEAD_BYTES: usize = 128 << 10;

/// What the memory of `h2` depends on.
pub(crate) struct ConnectionLoad {
    /// The input whose frames may still be queued, or whose answers are.
    pub(crate) unprocessed_bytes: usize,
    pub(crate) bytes_since_request: usize,
    pub(crate) stream_count: usize,
}

impl ConnectionLoad {
    /// What `h2` may allocate beyond [`CONNECTION_BYTES`].
    pub(crate) fn estimate_bytes(&self) -> usize {
        (self.unprocessed_bytes * MEMORY_BYTES_PER_INPUT_BYTE
            + self.bytes_since_request.min(MAX_PARTIAL_HEAD_BYTES)
            + self.stream_count * STREAM_BYTES)
            .min(MAX_CONNECTION_BYTES - CONNECTION_BYTES)
    }
}

tokio::task_local! {
    static RESET_SIGNAL: Arc<Notify>;
}

/// The signal that resets the calling task's HTTP/2 stream; `None` on HTTP/1.1.
pub(crate) fn get_reset_signal() -> Option<Arc<Notify>> {
    RESET_SIGNAL.try_with(Arc::clone).ok()
}

/// Runs each stream until its reset signal. A response body cannot end its own stream, because
/// `hyper` does not poll it while the flow-control window is closed.
#[derive(Clone, Copy)]
pub(crate) struct StreamExecutor;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        let signal = Arc::<Notify>::default();
        // Boxed, because the task would otherwise hold it twice.
        let stream = Box::pin(RESET_SIGNAL.scope(signal.clone(), stream));
        tokio::spawn(async move {
            select(stream, std::pin::pin!(signal.notified())).await;
        });
    }
}
