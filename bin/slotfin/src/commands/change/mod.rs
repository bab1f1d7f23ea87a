//! `slotfin change`: the steps of a change of the validator set, on a file that operators exchange.

mod file;
pub(super) mod operator_file;
mod propose;
mod report;
mod sign;
mod submit;

use std::process::ExitCode;

use super::output::Output;

/// The order is: propose, approve, submit, start the joining nodes, accept, submit again.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a change file
    Propose(propose::Args),
    /// Verify a change file, and print what it changes and who has signed it
    Show(file::FileOptions),
    /// Sign a change file with an operator key; two thirds of the current stake must
    ///
    /// It asks no node if --genesis or --checkpoint gives the current validator set.
    Approve(sign::ApproveArgs),
    /// Confirm that your node is ready for the next epoch; over two thirds of its stake must
    ///
    /// --node is your own node, and --key is the key file that it uses in the next epoch.
    Accept(sign::AcceptArgs),
    /// Send a change to the network: once approved, and again once accepted
    ///
    /// An approved change admits its joining nodes as observers. An accepted one takes effect.
    Submit(submit::Args),
}

/// Runs one step.
pub fn run(Args { action, output }: Args) -> anyhow::Result<ExitCode> {
    output.report_error(match action {
        Action::Propose(args) => propose::propose_change(&args, output),
        Action::Show(options) => options.nodes.run_with_client(async |client| {
            report::print_change(&options.load_change(&client).await?, output)
        }),
        Action::Approve(args) => sign::approve_change(&args, output),
        Action::Accept(args) => sign::accept_change(&args, output),
        Action::Submit(args) => submit::submit_change(&args, output),
    })
}
