//! The result of one step of a part of the chain, which [`crate::Chain`] applies to the others.

use slotfin_ledger::ExecutedBlock;
use slotfin_types::Hash;

/// What a step on an unfinalized block achieved.
pub(crate) enum ImportStep {
    /// Only the part's own state changed.
    Advanced,
    /// The ledger executed the block.
    Executed(ExecutedBlock),
    /// The block with this root is invalid for the given reason.
    Rejected(Hash, String),
}
