//! `slotfin check`: checks the records of a run and writes its reports.

use std::{
    io::{self, Write as _},
    path::PathBuf,
    process::ExitCode,
};

use slotfin_testkit::analysis::{AuditLogs, CheckOptions, RunReport, check_run};

/// The arguments of `slotfin check`.
#[derive(clap::Args)]
pub struct Args {
    /// Output directory of `slotfin load` or `slotfin scenario run`; receives the reports
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Directory with the audit log node-I.jsonl of each node [default: that of `scenario run`]
    #[arg(long = "audit-dir", value_name = "DIR")]
    audit_directory: Option<PathBuf>,
    /// Omit the check of conflicting signatures, which needs the audit logs
    #[arg(long, conflicts_with = "audit_directory")]
    skip_audit: bool,
    /// JSON array of the injected faults, in place of the recorded ones
    #[arg(long = "fault-windows", value_name = "FILE")]
    fault_windows_file: Option<PathBuf>,
}

/// Prints the summary of `report`. The exit code is 1 if a promise was broken.
pub fn print_verdict(report: &RunReport, directory: &std::path::Path) -> anyhow::Result<ExitCode> {
    writeln!(
        io::stdout(),
        "wrote report.json and report.html to {}\n{report}",
        directory.display()
    )?;
    Ok(if report.summary.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Checks the run.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let audit_logs = match args.audit_directory {
        Some(directory) => AuditLogs::Directory(directory),
        None if args.skip_audit => AuditLogs::Skipped,
        None => AuditLogs::Default,
    };
    let Args { directory, fault_windows_file, .. } = args;
    let options = CheckOptions { directory, audit_logs, fault_windows_file };
    print_verdict(&check_run(&options)?, &options.directory)
}
