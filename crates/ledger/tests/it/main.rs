//! Tests of the ledger through its public interface.
#![allow(clippy::unwrap_used, reason = "a failed step must fail the test")]

mod execution;
mod fixture;
mod genesis;
mod mutation;
mod snapshots;
