//! Tools that test a network from outside: scenario files, the devnet launcher, the load
//! generator, fault injection and the history checker.
//!
//! They reach a node only through its HTTP API, its configuration, signals and its fault file.
//! Read [`scenario::Scenario`] and [`timeline::Timeline`] first.

pub mod analysis;
pub mod check;
mod cluster;
pub mod conditions;
pub mod devnet;
mod files;
pub mod fleet;
pub mod history;
pub mod load;
mod records;
pub mod report;
pub mod runner;
mod runtime;
pub mod scenario;
pub mod svg;
pub mod timeline;

pub use cluster::{Override, ReservedPort, reserve_ports};
