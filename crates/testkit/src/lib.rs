//! The `testkit` crate of slotfin.
