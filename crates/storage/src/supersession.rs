//! The marker of a directory whose process was replaced by a newer one with the same keys. Such a
//! directory lacks the locks and watermarks of that process, so it counts as a loss of data.

use slotfin_types::DataLoss;

use crate::{
    DataDirectory, Disk, Result, StorageError,
    disk::{open_if_present, open_or_create},
};

/// An empty file, so that a full disk has room for it.
const MARKER_NAME: &str = "superseded";

pub(crate) fn has_supersession_marker(disk: &dyn Disk) -> Result<bool> {
    Ok(open_if_present(disk, MARKER_NAME)?.is_some())
}

impl DataDirectory {
    /// Durably records that a newer process has the keys of this directory's node.
    pub fn mark_superseded(&self) -> Result<()> {
        open_or_create(&*self.disk, MARKER_NAME)?;
        self.disk.sync_directory("")
    }

    /// Whether the directory has the marker of [`DataDirectory::mark_superseded`].
    pub fn is_superseded(&self) -> Result<bool> {
        has_supersession_marker(&*self.disk)
    }

    /// The refusal of a superseded directory.
    pub fn describe_supersession(&self) -> StorageError {
        let reason = "its last process was superseded by a newer one with the same keys; if this \
                      node is the one that should run, stop the other process for good and run \
                      `slotfin mark-restored`";
        StorageError::Refused { path: self.disk.resolve_path(""), reason: reason.into() }
    }

    /// Durably sets the `data_loss` flag, which replaces the marker of a superseded directory.
    pub fn mark_restored(&self) -> Result<()> {
        self.initialize_files()?;
        self.set_data_loss(Some(DataLoss::Restored))?;
        self.disk.remove_file(MARKER_NAME)?;
        self.disk.sync_directory("")
    }
}
