//! Refuses the payrolls of earlier releases. No lane knows their payments, so it would pay them again.

use std::{fs, io::Read as _, path::Path};

use anyhow::{Context as _, anyhow, bail, ensure};
use serde::Deserialize;
use slotfin_types::AccountKey;

use crate::commands::{state_directory::StateDirectory, transaction::LaneName};

/// The first line of a marker or a state file is shorter.
const MAX_HEADER_BYTES: u64 = 1 << 16;
/// Linux opens no path with more symbolic links.
const MAX_LINK_COUNT: usize = 40;
const UPGRADE_STEP: &str = "First finish each started payroll with the earlier release, and delete its \
    .paid and .state files. Never pay such a file with --name: the chain would pay all of its rows again";

/// They give the upgrade step instead of the error for an unknown flag.
#[derive(clap::Args)]
pub struct RemovedFlags {
    #[arg(long, hide = true)]
    repeat: Option<String>,
    #[arg(long, hide = true, overrides_with = "skip_paid")]
    #[arg(aliases = ["allow-missing-history", "assume-no-rollback", "trust-state-dir"])]
    skip_paid: bool,
}

impl RemovedFlags {
    pub fn is_any_present(&self) -> bool {
        self.repeat.is_some() || self.skip_paid
    }
}

/// The usage error for a command line of an earlier release.
pub fn create_upgrade_error() -> anyhow::Error {
    anyhow!(
        "nothing was sent. `pay --file` now needs --name NAME, such as --name 2027-02, and pays each row \
         once for that name. --repeat, --skip-paid, --allow-missing-history, --assume-no-rollback and \
         --trust-state-dir are removed. {UPGRADE_STEP}"
    )
}

#[derive(Deserialize)]
struct SidecarHeader {
    payer: AccountKey,
}

fn read_payer(path: &Path) -> Option<AccountKey> {
    let reader = std::io::BufReader::new(fs::File::open(path).ok()?.take(MAX_HEADER_BYTES));
    let header: SidecarHeader =
        serde_json::Deserializer::from_reader(reader).into_iter().next()?.ok()?;
    Some(header.payer)
}

/// Fails if an earlier release has paid this payroll, or another of `payer` in its directory. That
/// one may have been renamed or copied since. The target of each symbolic link is checked too.
pub fn check_sidecar_files(payroll_path: &Path, payer: AccountKey) -> anyhow::Result<()> {
    let paths = std::iter::successors(Some(std::path::absolute(payroll_path)?), |path| {
        Some(path.parent()?.join(fs::read_link(path).ok()?))
    });
    paths.take(MAX_LINK_COUNT + 1).try_for_each(|path| check_directory(&path, payer))
}

fn check_directory(payroll_path: &Path, payer: AccountKey) -> anyhow::Result<()> {
    let directory = payroll_path.parent().unwrap_or(payroll_path);
    for entry in
        fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?
    {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "paid" || extension == "state")
            && path.is_file()
            && (path.with_extension("") == *payroll_path || read_payer(&path) == Some(payer))
        {
            bail!(
                "nothing was sent: {} shows that an earlier release has paid from this wallet. {UPGRADE_STEP}",
                path.display()
            );
        }
    }
    Ok(())
}

/// Fails if the log of an earlier release has a payroll of `payer` with `--repeat NAME`: replacing that
/// flag by `--name` would pay it again. Also checks the directory of each payroll in that log, because
/// the current one may be its copy, or the target of its link.
pub fn check_payer_log(
    directory: &StateDirectory,
    payer: AccountKey,
    name: &LaneName,
) -> anyhow::Result<()> {
    for line in directory.iter_lines(&format!("payrolls-{payer}-"), "\"run\":".into()) {
        let get_field = |field: &str| line["run"][field].as_str();
        ensure!(
            get_field("repeat_name").and_then(|text| text.parse().ok()).as_ref() != Some(name),
            "nothing was sent: --state-dir shows that an earlier release has paid this name with --repeat. {UPGRADE_STEP}"
        );
        if let Some(path) = get_field("file").map(Path::new)
            && path.parent().is_some_and(Path::is_dir)
        {
            check_directory(path, payer)?;
        }
    }
    Ok(())
}
