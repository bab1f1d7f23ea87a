//! The `model` crate of slotfin.
