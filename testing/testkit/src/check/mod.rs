//! The five checks of a recorded history. They read only what clients saw and the audit logs,
//! and share no logic with consensus.

mod agreement;
mod durability;
mod liveness;
mod payments;
mod replay;
mod signatures;

use serde::{Deserialize, Serialize};

pub use agreement::check_agreement;
pub use durability::check_durability;
pub use liveness::{Liveness, MAX_RESTART_SLOTS, check_liveness};
pub use payments::{PaymentChecker, PaymentResult};
pub use signatures::check_signatures;

/// The number of violations that each check lists before it only counts them.
pub(crate) const MAX_LISTED_VIOLATIONS: usize = 20;

/// The property that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Check 1: all nodes finalize one linked chain.
    Agreement,
    /// Check 2: a node's finalized height never falls.
    Durability,
    /// Check 3: statuses and balances follow from the finalized chain.
    Payments,
    /// Check 4: lag, clock lag and recovery are within their limits.
    Liveness,
    /// Check 5: no honest validator signs conflicting messages.
    Signatures,
    /// The run itself: its records are complete, and no node exited by itself.
    Run,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The property.
    pub check: Check,
    /// The nodes, times and values involved.
    pub message: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.check.serialize(&mut *formatter)?;
        write!(formatter, ": {}", self.message)
    }
}

/// Collects the violations of one check in bounded memory.
#[derive(Debug)]
pub(crate) struct ViolationList {
    check: Check,
    messages: Vec<String>,
    omitted_count: u64,
}

impl ViolationList {
    pub(crate) fn new(check: Check) -> Self {
        Self { check, messages: Vec::new(), omitted_count: 0 }
    }

    pub(crate) fn push(&mut self, message: String) {
        if self.messages.len() < MAX_LISTED_VIOLATIONS {
            self.messages.push(message);
        } else {
            self.omitted_count += 1;
        }
    }

    pub(crate) fn into_vec(mut self) -> Vec<Violation> {
        if self.omitted_count > 0 {
            self.messages.push(format!("{} more violations are not listed", self.omitted_count));
        }
        self.messages.into_iter().map(|message| Violation { check: self.check, message }).collect()
    }
}
