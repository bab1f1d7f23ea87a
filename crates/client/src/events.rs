//! Parses server-sent events in time linear in their size. The event of a full block has 90 MB.

use bytes::{Buf as _, Bytes};
use slotfin_types::api::{BlockResponse, FINALIZED_BLOCK_EVENT};

/// Above the event of the largest block that any genesis allows.
const MAX_LINE_BYTES: usize = 500 << 20;
const DATA_FIELD: &[u8] = b"data:";

/// Extracts the blocks from the body of `GET /v1/events`.
#[derive(Debug, Default)]
pub struct EventParser {
    /// The line that has no terminator yet.
    line: Vec<u8>,
    /// The `data` line of the current event.
    data_line: Vec<u8>,
    is_block_event: bool,
}

impl EventParser {
    /// Consumes `chunk` up to the end of the next block's event; `None` if `chunk` ends first.
    pub fn parse_block(&mut self, chunk: &mut Bytes) -> serde_json::Result<Option<BlockResponse>> {
        while let Some(index) = memchr::memchr(b'\n', chunk) {
            self.line.extend_from_slice(&chunk[..index]);
            chunk.advance(index + 1);
            let line = std::mem::take(&mut self.line);
            if line.starts_with(DATA_FIELD) {
                self.data_line = line;
            } else if let Some(name) = line.strip_prefix(b"event:") {
                self.is_block_event = name.trim_ascii() == FINALIZED_BLOCK_EVENT.as_bytes();
            } else if line.trim_ascii().is_empty() {
                let event = std::mem::take(self);
                if event.is_block_event {
                    let data = event.data_line.strip_prefix(DATA_FIELD).unwrap_or_default();
                    return serde_json::from_slice(data).map(Some);
                }
            }
        }
        self.line.extend_from_slice(&std::mem::take(chunk));
        if self.line.len() > MAX_LINE_BYTES {
            return Err(serde::de::Error::custom(format!("a line exceeds {MAX_LINE_BYTES} bytes")));
        }
        Ok(None)
    }

    /// Whether the last chunk ended inside an event's data.
    pub(crate) fn is_inside_data(&self) -> bool {
        self.line.starts_with(DATA_FIELD)
    }
}
