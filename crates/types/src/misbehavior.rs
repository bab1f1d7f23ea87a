//! The Byzantine behaviors that fault tests inject.

use serde::{Deserialize, Serialize};

/// How a node of a test network deviates from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehavior {
    /// Signs two proposals for a slot and two votes for a round.
    Equivocate,
    /// Answers probes, but sends no partials, certificates or blocks, and relays nothing.
    Withhold,
    /// Proposes invalid blocks, and sends proofs that claim signers who did not sign.
    Invalid,
    /// Sends its old partials again under current slot headers.
    Replay,
    /// Reports a lock and a finalized round that do not exist.
    FalseStatus,
}
