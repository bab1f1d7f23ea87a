//! Network faults that test networks inject on the sending side.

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
    /// The share of TCP segments that need a retransmission.
    #[serde(default)]
    pub loss_percent: f64,
}
