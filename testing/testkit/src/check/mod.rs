//! The six checks of a recorded history. They read only what clients saw and the audit logs,
//! and share no logic with consensus.

mod agreement;
mod durability;
mod inclusion;
mod liveness;
mod payments;
mod replay;
mod signatures;
mod transactions;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use agreement::check_agreement;
pub use durability::check_durability;
pub use inclusion::{Inclusion, MAX_INCLUSION_SLOTS, check_inclusion};
pub use liveness::{CheckedShare, Liveness, MAX_RESTART_SLOTS, check_liveness};
pub use payments::{PaymentChecker, PaymentResult};
pub use signatures::check_signatures;

/// The number of violations of one kind that a check lists before it only counts them.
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
    /// Check 6: an acknowledged payment is finalized within its limit.
    Inclusion,
    /// The run itself: its records are complete, and no node exited by itself.
    Run,
}

/// How a property was broken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A fork, a conflicting signature, lost data or a wrong answer.
    #[default]
    Safety,
    /// A node exited by itself, or the records are incomplete.
    IncompleteRun,
    /// Lag or clock lag exceeded its limit.
    Lag,
    /// Finality resumed too late after an outage.
    SlowRecovery,
    /// A healthy or restarted node was not `ready` in time.
    NotReady,
    /// An acknowledged payment was not finalized in time.
    OverduePayment,
    /// An acknowledged payment had no terminal status at the end of the run.
    UnresolvedPayment,
}

impl ViolationKind {
    /// Whether only a time limit was exceeded.
    pub fn is_liveness(self) -> bool {
        !matches!(self, Self::Safety | Self::IncompleteRun)
    }
}

impl Check {
    fn get_default_kind(self) -> ViolationKind {
        match self {
            Self::Agreement | Self::Durability | Self::Payments | Self::Signatures => {
                ViolationKind::Safety
            }
            Self::Liveness => ViolationKind::Lag,
            Self::Inclusion => ViolationKind::OverduePayment,
            Self::Run => ViolationKind::IncompleteRun,
        }
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The property.
    pub check: Check,
    /// How it was broken.
    #[serde(default)]
    pub kind: ViolationKind,
    /// The nodes, times and values involved.
    pub message: String,
}

impl Violation {
    /// A violation of `check`, of that check's usual kind.
    pub fn new(check: Check, message: String) -> Self {
        Self { check, kind: check.get_default_kind(), message }
    }
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.check.serialize(&mut *formatter)?;
        write!(formatter, ": {}", self.message)
    }
}

/// Collects the violations of one check in bounded memory. Each kind has its own bound, so many
/// violations of one kind do not hide another.
#[derive(Debug)]
pub(crate) struct ViolationList {
    check: Check,
    violations: Vec<Violation>,
    counts: BTreeMap<ViolationKind, usize>,
}

impl ViolationList {
    pub(crate) fn new(check: Check) -> Self {
        Self { check, violations: Vec::new(), counts: BTreeMap::new() }
    }

    /// Adds a violation of the check's usual kind.
    pub(crate) fn push(&mut self, message: String) {
        self.push_with_kind(self.check.get_default_kind(), message);
    }

    pub(crate) fn push_with_kind(&mut self, kind: ViolationKind, message: String) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation { check: self.check, kind, message });
        }
    }

    pub(crate) fn into_vec(mut self) -> Vec<Violation> {
        for (kind, count) in self.counts {
            if let omitted_count @ 1.. = count.saturating_sub(MAX_LISTED_VIOLATIONS) {
                let message = format!("{omitted_count} more violations are not listed");
                self.violations.push(Violation { check: self.check, kind, message });
            }
        }
        self.violations
    }
}
