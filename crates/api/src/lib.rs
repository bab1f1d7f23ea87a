//! The `api` crate of slotfin.
