//! The `simulator` crate of slotfin.
