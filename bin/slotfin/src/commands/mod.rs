//! The subcommands. Each module has its clap `Args` and a `run` function.

mod data_options;
mod node;
mod verify_data;
mod watermarks;

use std::process::ExitCode;

/// A subcommand with its arguments.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node
    Node(node::Args),
    /// Check the data directory of a stopped node
    VerifyData(verify_data::Args),
    /// Export or import signing watermarks in the EIP-3076 format
    Watermarks(watermarks::Args),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Node(args) => node::run(args),
            Self::VerifyData(args) => verify_data::run(args),
            Self::Watermarks(args) => watermarks::run(args),
        }
    }
}
