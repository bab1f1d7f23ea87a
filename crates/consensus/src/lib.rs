//! The `consensus` crate of slotfin.
