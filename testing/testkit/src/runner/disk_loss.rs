//! Puts a backup in the place of a data directory, so that the node can detect it or cannot.

use std::{fs, path::Path};

use anyhow::ensure;
use slotfin_storage::{RealDisk, has_recorded_files};
use walkdir::WalkDir;

use crate::files::{copy_directory, create_directory, remove_directory};

/// Like `rsync --inplace --delete`: each file that remains keeps its inode.
fn overwrite_directory(data_directory: &Path, backup_directory: &Path) -> anyhow::Result<()> {
    for entry in WalkDir::new(data_directory).contents_first(true) {
        let path = entry?.into_path();
        if !backup_directory.join(path.strip_prefix(data_directory)?).exists() {
            if path.is_dir() { fs::remove_dir(&path) } else { fs::remove_file(&path) }?;
        }
    }
    copy_directory(backup_directory, data_directory)
}

/// Replaces `data_directory` with its backup, which for a wipe is absent. Fails unless the node
/// will detect the replacement exactly if `is_detected`.
pub(super) fn restore_directory(
    data_directory: &Path,
    backup_directory: &Path,
    is_detected: bool,
) -> anyhow::Result<()> {
    create_directory(backup_directory)?;
    let disk = RealDisk::new(data_directory);
    let expected = !is_detected && has_recorded_files(&disk)?;
    if is_detected {
        remove_directory(data_directory)?;
        fs::rename(backup_directory, data_directory)?;
    } else {
        // A wipe since the backup has changed the inodes, which only the current record has.
        let [record, old_record] =
            [data_directory, backup_directory].map(|path| path.join("node-record"));
        if old_record.exists() && record.exists() {
            fs::copy(record, &old_record)?;
        }
        overwrite_directory(data_directory, backup_directory)?;
    }
    let is_unchanged = has_recorded_files(&disk)?;
    ensure!(
        is_unchanged == (expected && data_directory.join("node-record").exists()),
        "detected is {is_detected}, but whether {} has its recorded files is {is_unchanged}",
        data_directory.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotfin_storage::{DataDirectory, WatermarkFile};
    use slotfin_types::{ChainSpec, DataLoss, Genesis, NodeIndex, Slot, Watermarks};

    use super::*;

    #[test]
    fn only_a_detected_rollback_sets_the_data_loss_flag() {
        let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
        for (is_detected, expected) in [(false, None), (true, Some(DataLoss::Replaced))] {
            let root = tempfile::tempdir().unwrap();
            let [data, backup] = ["data", "backup"].map(|name| root.path().join(name));
            let open_directory =
                || DataDirectory::open(Arc::new(RealDisk::new(&data)), &spec).unwrap();
            let open_watermarks = || WatermarkFile::open(&open_directory()).unwrap();
            open_directory().set_data_loss(None).unwrap();
            copy_directory(&data, &backup).unwrap();
            open_watermarks()
                .save(Watermarks { proposal_slot: Slot(1), ..Watermarks::default() })
                .unwrap();
            create_directory(&data.join("later/nested")).unwrap();

            restore_directory(&data, &backup, is_detected).unwrap();
            assert_eq!(open_directory().get_data_loss(), expected);
            assert_eq!(open_watermarks().get_watermarks(), Watermarks::default());
            assert!(!data.join("later").exists());
        }
    }
}
