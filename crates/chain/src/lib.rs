//! The `chain` crate of slotfin.
