//! Divides the server's memory between its uses, so that none can starve another.

use bytes::Bytes;

use crate::ApiConfig;

/// The buffers and tasks of one connection, with one small request body or response chunk.
pub(crate) const CONNECTION_BYTES: usize = 32 << 10;
/// The keys and buffers of TLS, while the client's records are small.
const TLS_CONNECTION_BYTES: usize = 24 << 10;
/// The size of a response chunk while the shared buffer is full. It is part of the connection's own
/// memory, so stalled clients cannot stop another client's response.
pub(crate) const SMALL_CHUNK_BYTES: usize = 8 << 10;
/// More memory for request bodies or for response chunks would not raise throughput.
const MAX_BUFFER_BYTES: usize = 64 << 20;

#[derive(Clone, Copy)]
pub(crate) struct MemoryLimits {
    pub(crate) connection_count: u32,
    /// What each connection is charged, on either listener.
    pub(crate) connection_bytes: usize,
    /// For connections, their buffers, the requests that share one, and the items of batches.
    pub(crate) request_bytes: usize,
    /// Beyond `request_bytes`, for responses and for monitoring.
    pub(crate) reserve_bytes: usize,
    /// For the bodies of batches, and for their items beyond `request_bytes`.
    pub(crate) body_bytes: usize,
    /// For large response chunks.
    pub(crate) buffer_bytes: usize,
    /// For old blocks that are being sent.
    pub(crate) block_bytes: usize,
}

impl MemoryLimits {
    pub(crate) fn new(config: &ApiConfig) -> Self {
        let sixteenth_bytes = config.memory_bytes / 16;
        let connection_bytes =
            CONNECTION_BYTES + config.tls.as_ref().map_or(0, |_| TLS_CONNECTION_BYTES);
        let connection_count = 10 * sixteenth_bytes / connection_bytes;
        Self {
            connection_count: connection_count.try_into().unwrap_or(u32::MAX),
            connection_bytes,
            request_bytes: 21 * sixteenth_bytes / 2,
            reserve_bytes: sixteenth_bytes / 2,
            body_bytes: (2 * sixteenth_bytes).min(MAX_BUFFER_BYTES),
            buffer_bytes: sixteenth_bytes.min(MAX_BUFFER_BYTES),
            block_bytes: 2 * sixteenth_bytes,
        }
    }
}

/// An extension of a streamed response: the bytes that only this response keeps in memory.
#[derive(Clone, Copy)]
pub(crate) struct BufferedBytes(pub(crate) usize);

/// `data` as [`Bytes`] that hold `guard` until their last clone is dropped.
pub(crate) fn attach_guard(
    data: impl AsRef<[u8]> + Send + 'static,
    guard: impl Send + 'static,
) -> Bytes {
    struct Guarded<D, G>(D, G);
    impl<D: AsRef<[u8]>, G> AsRef<[u8]> for Guarded<D, G> {
        fn as_ref(&self) -> &[u8] {
            self.0.as_ref()
        }
    }
    Bytes::from_owner(Guarded(data, guard))
}
