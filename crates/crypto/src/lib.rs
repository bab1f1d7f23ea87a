//! The `crypto` crate of slotfin.
