//! The `client` crate of slotfin.
