//! Forward error correction for long paths with loss, where a TCP retransmission would delay a whole
//! connection by a round trip.
//!
//! A connection's bytes are a series of chunks, each with its offset. [`ChunkSender`] passes a chunk to
//! TCP, or sends it as Reed-Solomon coded UDP datagrams, as the peer's [`PathState`] decides. A coded
//! chunk that is not acknowledged in time is passed to TCP after all. [`ChunkReader`] takes each byte
//! from the copy that arrives first, so the layers above see one reliable, ordered stream.

mod block;
mod channel;
mod chunk_reader;
mod chunk_sender;
mod datagram;
mod datagram_sender;
mod endpoint;
mod engine;
mod path_state;
mod reassembly;
mod stream_writer;

pub use block::BlockShape;
pub(crate) use chunk_reader::ChunkReader;
pub(crate) use chunk_sender::ChunkSender;
pub(crate) use endpoint::Endpoint;
pub use path_state::{MAX_MARKER_PACING_MS, PathState, REPORT_DELAY_MS, Route};
pub(crate) use stream_writer::CHUNK_HEADER_BYTES;
