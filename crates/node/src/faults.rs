//! The fault file, through which a test injects faults into a running devnet node.

use serde::{Deserialize, Serialize};
use slotfin_network::LinkFault;
use slotfin_types::Misbehavior;

/// The contents of the fault file. An absent file or key means no fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// The conditions of what this node sends to each peer.
    pub links: Vec<LinkFault>,
    /// The cap on this node's total upload.
    pub upload_mbit_s: Option<f64>,
    /// Added to the system clock.
    pub clock_skew_ms: i64,
    /// Multiplies the CPU time of proving jobs. At least 1.
    pub prover_slowdown: f64,
    /// The Byzantine behavior.
    pub misbehavior: Option<Misbehavior>,
}

impl Default for FaultSettings {
    fn default() -> Self {
        Self {
            links: Vec::new(),
            upload_mbit_s: None,
            clock_skew_ms: 0,
            prover_slowdown: 1.0,
            misbehavior: None,
        }
    }
}
