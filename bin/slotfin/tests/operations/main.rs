//! Follows `docs/operations.md` with the real binary and fresh keys.
#![allow(clippy::unwrap_used, reason = "test helpers")]

mod changes;
mod damaged_index;
mod fixture_network;
mod flag_pairs;
mod lying_node;
mod merchant;
mod network;
mod payrolls;
mod proxy;
mod runbook;
mod setup;
mod single_node;
#[path = "../support/mod.rs"]
mod support;
mod tls;
mod transactions;
mod verdicts;
mod workspace;
