//! The `slotfin` command line: process-wide settings, then one subcommand.

/// Shadows the standard macro in all modules. That one panics if standard error is closed or full,
/// which would end a payroll halfway.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

mod commands;
mod logging;
mod usage_error;

use std::{io, process::ExitCode};

use anyhow::Context as _;
use clap::Parser;

/// jemalloc's background threads return freed pages, so resident memory falls after a burst.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// What a shell reports for a process that SIGPIPE ended. Success would hide a failed check.
const BROKEN_PIPE_EXIT_CODE: u8 = 141;

/// A validator network that finalizes payments inside their own 4-second slot.
#[derive(Parser)]
#[command(name = "slotfin", version = slotfin_node::PROGRAM_VERSION)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Args,
}

fn run_command(command_line: CommandLine) -> anyhow::Result<ExitCode> {
    match command_line.command {
        // Simulated nodes log in virtual time, and only with `--trace`.
        #[cfg(feature = "test-tools")]
        commands::Command::Simulate(_) => {}
        commands::Command::Node(_) | commands::Command::Follow(_) => {
            let queue = slotfin_node::LogQueue::get_global();
            logging::install_subscriber(&command_line.logging, move || queue)?;
        }
        _ => logging::install_subscriber(&command_line.logging, std::io::stderr)?,
    }
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    // With a handler, a write beyond RLIMIT_FSIZE returns an error instead of ending the process.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default())?;
    command_line.command.run()
}

/// An error of a socket has its library's type, so a plain broken pipe is from a closed output.
fn is_output_closed(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe)
}

fn main() -> ExitCode {
    let command_line = CommandLine::try_parse()
        .unwrap_or_else(|error| usage_error::exit_with_error::<CommandLine>(error));
    run_command(command_line).unwrap_or_else(|error| {
        if is_output_closed(&error) {
            return BROKEN_PIPE_EXIT_CODE.into();
        }
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_rules_between_arguments_name_existing_ones() {
        <super::CommandLine as clap::CommandFactory>::command().debug_assert();
    }
}
