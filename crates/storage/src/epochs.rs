//! The handover proofs, which are never pruned, and the pending change.
//!
//! Each is one record in a file of its own under `epochs/`, which the first change creates.

use std::sync::Arc;

use slotfin_types::{ChainSpec, Epoch, Handover, SignedChange, ValidatorSets};
use ssz::{Decode, Encode};

use crate::{
    DataDirectory, Disk, OpenMode, Result, StorageError, error::tolerate_data_loss, record,
};

pub(crate) const EPOCHS_DIRECTORY: &str = "epochs";
const PENDING_CHANGE_PATH: &str = "epochs/pending.change";

fn format_handover_path(epoch: Epoch) -> String {
    format!("{EPOCHS_DIRECTORY}/{epoch:012}.handover")
}

/// The files of `epochs/`.
pub struct EpochStore(Arc<dyn Disk>);

impl EpochStore {
    /// Reads and writes in `directory`.
    pub fn new(directory: &DataDirectory) -> Self {
        Self(directory.disk.clone())
    }

    /// Reads the data directory on `disk` without its lock, so its node may be running.
    pub fn from_disk(disk: Arc<dyn Disk>) -> Self {
        Self(disk)
    }

    /// Extends `sets` by the stored handovers. A corrupt one ends the list, and is fetched again.
    /// Fails if a stored handover contradicts `sets`.
    pub fn load_handovers(&self, sets: &ValidatorSets) -> Result<()> {
        for epoch in (0..).map(Epoch) {
            let path = format_handover_path(epoch);
            let describe =
                |reason| StorageError::from_corruption(self.0.resolve_path(&path), reason);
            match (self.read_value::<Handover>(&path)?, sets.get_for_epoch(epoch + 1)) {
                (None, None) => break,
                (Some(stored), Some(trusted)) if stored.header != *trusted.get_anchor_header() => {
                    return Err(describe("it contradicts the trusted checkpoint".into()));
                }
                (None, Some(_)) => {}
                (Some(stored), _) => {
                    let Some(spec) = sets.get_for_epoch(epoch) else { break };
                    let next = spec.apply_handover(Arc::new(stored));
                    let next = Arc::new(next.map_err(|error| describe(error.to_string()))?);
                    if !sets.append_spec(next.clone()) {
                        sets.replace_handover(next);
                    }
                }
            }
        }
        Ok(())
    }

    /// Makes the handover of `spec` durable. It replaces an intact stored one only if it
    /// [supersedes](Handover::supersedes) it.
    pub fn save_handover(&mut self, spec: &ChainSpec) -> Result<()> {
        let Some(handover) = &spec.handover else { return Ok(()) };
        let path = format_handover_path(handover.change.change.epoch);
        match self.read_value::<Handover>(&path)? {
            Some(stored) if stored.header != handover.header => {
                Err(StorageError::InvalidRequest(format!(
                    "{path} has the terminal block {}, but another proof finalizes {}",
                    stored.header.compute_root(),
                    spec.anchor.root
                )))
            }
            Some(stored) if !handover.supersedes(&stored) => Ok(()),
            _ => self.write_value(&path, handover),
        }
    }

    /// The last saved pending change, which may have expired or taken effect.
    pub fn read_pending_change(&self) -> Result<Option<SignedChange>> {
        self.read_value(PENDING_CHANGE_PATH)
    }

    /// Durably replaces the pending change.
    pub fn save_pending_change(&mut self, signed: &SignedChange) -> Result<()> {
        self.write_value(PENDING_CHANGE_PATH, signed)
    }

    fn read_value<T: Decode>(&self, path: &str) -> Result<Option<T>> {
        match self.0.open_file(path, OpenMode::Read) {
            Err(error) if error.is_not_found() => Ok(None),
            file => {
                // A process that was killed after its rename left an entry that is not durable.
                self.0.sync_directory(EPOCHS_DIRECTORY)?;
                tolerate_data_loss(record::read_value(&*file?, 0))
            }
        }
    }

    fn write_value(&self, path: &str, value: &impl Encode) -> Result<()> {
        let (disk, temporary_path) = (&self.0, format!("{path}.partial"));
        disk.create_directory(EPOCHS_DIRECTORY)?;
        let file = disk.open_file(&temporary_path, OpenMode::Create)?;
        file.write_at(0, &record::encode_value(value))?;
        file.sync_data()?;
        disk.rename_file(&temporary_path, path)?;
        disk.sync_directory(EPOCHS_DIRECTORY)
    }
}
