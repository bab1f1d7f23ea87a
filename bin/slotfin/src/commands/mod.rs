//! The subcommands. Each module has its clap `Args` and a `run` function.

mod check;
mod data_options;
mod devnet;
mod load;
mod node;
mod plan;
mod scenario;
mod simulate;
mod verify_data;
mod watermarks;

use std::process::ExitCode;

/// A subcommand with its arguments.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a local network under load, and print a line for each slot
    Devnet(devnet::Args),
    /// Run one node
    Node(node::Args),
    /// Run a scenario file, or random scenarios, in virtual time
    Simulate(simulate::Args),
    /// Show the proof tree of a network, its timing, and how many provers it needs
    Plan(plan::Args),
    /// Run a scenario file with faults on real processes
    Scenario(scenario::Args),
    /// Send a scenario's traffic to running nodes, and record their answers
    Load(load::Args),
    /// Check the records of a run against every promise, and write its reports
    Check(check::Args),
    /// Check the data directory of a stopped node
    VerifyData(verify_data::Args),
    /// Export or import signing watermarks in the EIP-3076 format
    Watermarks(watermarks::Args),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Devnet(args) => devnet::run(args),
            Self::Node(args) => node::run(args),
            Self::Simulate(args) => simulate::run(args),
            Self::Plan(args) => plan::run(args),
            Self::Scenario(args) => scenario::run(args),
            Self::Load(args) => load::run(args),
            Self::Check(args) => check::run(args),
            Self::VerifyData(args) => verify_data::run(args),
            Self::Watermarks(args) => watermarks::run(args),
        }
    }
}
