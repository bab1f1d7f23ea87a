//! The `network` crate of slotfin.
