//! Network faults that test networks inject on the sending side.

mod delay_line;
mod link;
mod upload_cap;

pub(crate) use delay_line::{Chunk, DelayLine};
pub use link::sample_delay_ms;
pub(crate) use link::{Link, SEGMENT_BYTES, TRANSPORT_HANDSHAKE_FLIGHTS};
pub(crate) use upload_cap::UploadCap;
pub use upload_cap::{LINK_QUEUE_MS, compute_turn_bytes};

use serde::{Deserialize, Serialize};
use slotfin_types::NodeIndex;

/// The conditions of what this node sends to one peer, handshakes included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkFault {
    /// The receiver.
    pub peer: NodeIndex,
    /// Nothing reaches the peer, not even the closing of a connection.
    #[serde(default)]
    pub blocked: bool,
    /// One-way delay.
    #[serde(default)]
    pub delay_ms: u64,
    /// The largest random addition to `delay_ms`.
    #[serde(default)]
    pub jitter_ms: u64,
    /// The share of TCP segments that need a retransmission, and of datagrams that are dropped.
    #[serde(default)]
    pub loss_percent: f64,
}

/// All injected faults of a transport. The default is none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NetworkFaults {
    /// The conditions of what this node sends to each peer.
    pub links: Vec<LinkFault>,
    /// The cap on the total upload.
    pub upload_mbit_s: Option<f64>,
    /// Received packets are not forwarded along their relay trees.
    pub is_relay_disabled: bool,
}
