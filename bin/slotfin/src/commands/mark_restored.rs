//! `slotfin mark-restored`: sets the `data_loss` flag after a restore that a node cannot detect.

use std::{
    io::{self, Write as _},
    process::ExitCode,
    sync::Arc,
};

use slotfin_storage::{DataDirectory, RealDisk};

use super::data_options::DataOptions;

/// The arguments of `slotfin mark-restored`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    data: DataOptions,
}

/// Sets the flag.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (config, spec) = args.data.load_config()?;
    let disk = Arc::new(RealDisk::new(&config.data_dir));
    DataDirectory::open_existing(disk, &spec)?.mark_restored()?;
    writeln!(io::stdout(), "set the data_loss flag of {}", config.data_dir.display())?;
    Ok(ExitCode::SUCCESS)
}
