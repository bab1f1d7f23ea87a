//! The `replica` crate of slotfin.

mod interface;
mod report;

pub use interface::*;
pub use report::*;
