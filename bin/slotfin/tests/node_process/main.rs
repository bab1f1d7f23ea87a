//! Tests of `slotfin node` as a process: what it refuses, when it exits, and how it rejoins.

#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod allowances;
mod archives;
mod balances;
mod blocked_files;
mod deployment;
mod followers;
mod foreign_files;
mod halts;
mod harness;
mod history;
mod key_commands;
mod membership;
mod monitoring;
mod recovery;
mod refusals;
mod restores;
mod stopping;
#[path = "../support/mod.rs"]
mod support;
mod tls;
mod upgrades;
