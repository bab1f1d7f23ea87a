//! The `aggregation` crate of slotfin.

mod interface;

pub use interface::*;
