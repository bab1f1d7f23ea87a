//! Structured logs on standard error, which leaves standard output to each command's results.

use std::io::IsTerminal as _;

use anyhow::Context as _;
use tracing_subscriber::{EnvFilter, fmt::MakeWriter};

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// One line of text with key=value fields for each event
    Text,
    /// One JSON object for each event
    Json,
}

/// The logging options of every subcommand.
#[derive(clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Args {
    /// A level (error, warn, info, debug, trace), or a filter such as "info,slotfin_network=debug"
    #[arg(long, global = true, env = "SLOTFIN_LOG", default_value = "warn,slotfin=info")]
    log_filter: String,
    /// The format of log lines
    #[arg(
        long,
        global = true,
        env = "SLOTFIN_LOG_FORMAT",
        default_value = "text",
        ignore_case = true
    )]
    log_format: LogFormat,
}

/// Installs the process-wide log subscriber. `writer` must lead to standard error.
pub fn install_subscriber(
    args: &Args,
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
) -> anyhow::Result<()> {
    // A filter that names only targets must not hide the cause of an exit.
    let filter = EnvFilter::try_new(format!("error,{}", args.log_filter))
        .with_context(|| format!("invalid --log-filter {:?}", args.log_filter))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .log_internal_errors(false);
    match args.log_format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
