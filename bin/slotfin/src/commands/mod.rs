//! The subcommands. Each module has its clap `Args` and a `run` function.

mod node;

use std::process::ExitCode;

/// A subcommand with its arguments.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one node
    Node(node::Args),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Node(args) => node::run(args),
        }
    }
}
