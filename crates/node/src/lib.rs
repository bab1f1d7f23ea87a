//! The `node` crate of slotfin.
