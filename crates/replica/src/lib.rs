//! One node's part in the protocol, as a state machine without I/O: inputs and time in, outputs out.
//!
//! [`Replica`] applies the rules of the `consensus` crate at the right moments, runs the
//! aggregator, watches its peers and pulls the certificates that it lacks. Block bodies belong to
//! the chain, which it reaches through [`slotfin_types::ChainCommand`].

mod aggregation;
mod certificates;
mod evidence;
mod inspection;
mod interface;
pub mod message;
mod peers;
mod probes;
mod proposals;
mod pull_server;
mod pull_verification;
mod pulls;
mod readiness;
mod replica;
mod report;
mod slot_log;
#[cfg(test)]
mod tests;
mod votes;

pub use aggregation::{Aggregation, AggregatorFactory};
pub use interface::*;
pub use replica::Replica;
pub use report::*;
