//! Finality continues under the faults that the fault model tolerates.
#![cfg(test)]

mod catch_up;
mod censors;
mod clocks;
mod floods;
mod harness;
mod known_issues;
mod large_networks;
mod late_recoveries;
mod late_rounds;
mod outages;
mod random_variants;
mod slow_uplinks;
