//! Finality continues under the faults that the fault model tolerates.
#![cfg(test)]

mod clocks;
mod harness;
mod late_rounds;
mod outages;
