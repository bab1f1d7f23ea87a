//! The `storage` crate of slotfin.
