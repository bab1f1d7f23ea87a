//! The `ledger` crate of slotfin.
