//! Divides the server's memory between its uses, so that none can starve another.

/// The buffers and tasks of one connection, with one small request body or response chunk.
const CONNECTION_BYTES: usize = 32 << 10;
/// More memory for request bodies or for response chunks would not raise throughput.
const MAX_BUFFER_BYTES: usize = 64 << 20;

#[derive(Clone, Copy)]
pub(crate) struct MemoryLimits {
    pub(crate) connection_count: u32,
    /// For the bodies of batches.
    pub(crate) body_bytes: usize,
    /// For large response chunks and large request heads.
    pub(crate) buffer_bytes: usize,
    /// For old blocks that are being sent.
    pub(crate) block_bytes: usize,
}

impl MemoryLimits {
    pub(crate) fn new(memory_bytes: usize) -> Self {
        let sixteenth_bytes = memory_bytes / 16;
        let connection_count = 10 * sixteenth_bytes / CONNECTION_BYTES;
        Self {
            connection_count: connection_count.try_into().unwrap_or(u32::MAX),
            body_bytes: (2 * sixteenth_bytes).min(MAX_BUFFER_BYTES),
            buffer_bytes: sixteenth_bytes.min(MAX_BUFFER_BYTES),
            block_bytes: 3 * sixteenth_bytes,
        }
    }
}
