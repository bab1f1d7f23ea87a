//! `FILE.paid` names one payment of each command that has paid `FILE`, as JSON lines. It reveals the
//! payments of another state directory that the nodes have pruned, or have not yet finalized.

use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
};

use anyhow::bail;
use serde::{Deserialize, Serialize};
use slotfin_types::PaymentId;

use super::{
    chain_debits::ChainDebits,
    payer_log::{LogOwner, PayerLog},
    payment_identity::EXPIRY_INTERVAL_SLOTS,
    sidecar_files::list_sibling_files,
};
use crate::commands::output_file::write_output_file;

const MARKER_EXTENSION: &str = "paid";

#[derive(Serialize, Deserialize)]
pub struct Marker {
    #[serde(flatten)]
    owner: LogOwner,
    pub id: PaymentId,
    state_file: String,
    /// Whether another command would sign the same id for the row. False for commit 51dd9d3.
    #[serde(default)]
    pub is_reproducible: bool,
    #[serde(skip)]
    path: PathBuf,
}

/// The markers before the first unreadable one.
fn read_marker_file(path: &Path) -> Vec<Marker> {
    let markers = (File::open(path).into_iter())
        .flat_map(|file| serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter());
    markers.map_while(Result::ok).map(|marker| Marker { path: path.into(), ..marker }).collect()
}

/// The markers of `owner` in the directory of `payroll_path` whose payment `log` lacks.
pub fn read_foreign_markers(
    payroll_path: &Path,
    owner: LogOwner,
    log: &PayerLog,
) -> anyhow::Result<Vec<Marker>> {
    let paths = list_sibling_files(payroll_path, MARKER_EXTENSION)?;
    let markers = (paths.iter().flat_map(|path| read_marker_file(path))).filter(|marker| {
        marker.owner == owner && log.get_history().find_payment(marker.id).is_none()
    });
    Ok(markers.collect())
}

impl Marker {
    /// Whether the marker's command paid the file at `payroll_path`, and not another in its directory.
    pub fn is_for_file(&self, payroll_path: &str) -> bool {
        self.path == Path::new(payroll_path).with_added_extension(MARKER_EXTENSION)
    }

    /// Whether `chain` has read every block that can hold a payment of the marker's command. That command
    /// began less than one interval before the marker's expiry slot. Commit 51dd9d3 replaced its marker
    /// with each batch, so its payments can be in any block.
    fn is_covered(&self, chain: &ChainDebits) -> bool {
        self.is_reproducible
            && chain.debits.contains_key(&self.id)
            && chain.max_gap_slot + EXPIRY_INTERVAL_SLOTS <= self.id.get_expiry_slot()
    }
}

/// Fails if a payment of the command of one of `foreign_markers` may be in a gap of `chain`.
pub fn check_markers(foreign_markers: &[Marker], chain: &ChainDebits) -> anyhow::Result<()> {
    match foreign_markers.iter().find(|marker| !marker.is_covered(chain)) {
        Some(Marker { path, state_file, .. }) if chain.has_gap => bail!(
            "{} shows that this payer's payments were recorded in {state_file:?}, but \
             --state-dir lacks them and the nodes may lack some, so rows could be paid twice; pass that directory as \
             --state-dir or, if it is lost, remove the paid rows and delete the .paid file",
            path.display()
        ),
        _ => Ok(()),
    }
}

/// Durably adds a marker for `id`, which is durable in `log`. Changes no file of another kind.
pub fn write_marker(
    payroll_path: &Path,
    owner: LogOwner,
    id: PaymentId,
    log: &PayerLog,
) -> anyhow::Result<()> {
    let path = payroll_path.with_added_extension(MARKER_EXTENSION);
    let (mut markers, state_file) = (read_marker_file(&path), log.path.display().to_string());
    let is_marker_file = !markers.is_empty();
    markers.push(Marker { owner, id, state_file, is_reproducible: true, path: path.clone() });
    let lines = markers.iter().map(|marker| Ok(serde_json::to_string(marker)? + "\n"));
    let text = lines.collect::<anyhow::Result<String>>()?;
    write_output_file(&path, &text, "a list of markers", |_| is_marker_file)
}
