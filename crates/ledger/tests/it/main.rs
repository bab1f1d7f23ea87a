//! Tests of the ledger and the pool through their public interface.
#![allow(clippy::unwrap_used, reason = "a failed step must fail the test")]

mod admission;
mod dissemination;
mod execution;
mod fixture;
mod fuzz;
mod genesis;
mod network;
mod relays;
mod snapshots;
