//! Turns the votes of a round into a certificate of a few proofs, inside the slot (R10 to R13).
//!
//! The [`Planner`] derives a proof tree from a roster. The [`Aggregator`] is the pure state machine
//! that runs one node's part of that tree, with its failovers and fallbacks. Proving, verifying,
//! sending and the tally of certificates belong to the caller.

mod absences;
mod aggregator;
mod config;
mod context;
mod duties;
mod interface;
mod job;
pub mod message;
mod plan;
mod plan_requests;
mod planner;
mod prover_scheduler;
mod report;
mod round;

pub use aggregator::Aggregator;
pub use config::{AggregationConfig, BackupPolicy, TreeShape};
pub use interface::*;
pub use message::encode_counted_partial;
pub use plan::{Plan, Plans};
pub use planner::{
    PlanResult, PlanTask, Planner, ViabilityError, check_viability, compute_max_partial_count,
};
pub use report::*;
