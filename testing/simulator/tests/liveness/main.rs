//! Finality continues under the faults that the fault model tolerates.
#![cfg(test)]

mod clocks;
mod harness;
mod known_issues;
mod late_rounds;
mod outages;
