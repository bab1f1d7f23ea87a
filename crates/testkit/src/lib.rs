//! Tools that test a network from outside: scenario files, the devnet launcher, the load
//! generator, fault injection and the history checker.
//!
//! They reach a node only through its HTTP API, its configuration, signals and its fault file.
//! Read [`scenario::Scenario`] and [`timeline::Timeline`] first.

pub mod check;
pub mod conditions;
pub mod fleet;
pub mod history;
pub mod report;
pub mod scenario;
pub mod timeline;
