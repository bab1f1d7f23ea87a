//! Checks the subdirectories of a data directory before a node connects. An operator may have
//! replaced them with links or mounts, and the first finalization is too late to find out.

use crate::{
    DataDirectory, Disk, OpenMode, Result, StorageError,
    account_keys::table::KEYS_DIRECTORY,
    chain::{block_file::STAGED_DIRECTORY, pruned_headers::HEADERS_DIRECTORY},
    epochs::EPOCHS_DIRECTORY,
    intake::INTAKE_DIRECTORY,
    snapshot::SNAPSHOT_DIRECTORY,
};

const BLOCKS_DIRECTORY: &str = "blocks";
/// No data file has this name, so the file that a kill may leave is ignored.
const PROBE_NAME: &str = "layout-probe";

fn format_probe_path(directory: &str) -> String {
    if directory.is_empty() { PROBE_NAME.into() } else { format!("{directory}/{PROBE_NAME}") }
}

/// Creates an empty file in `source`, renames it into `target`, and removes it.
fn probe_directories(disk: &dyn Disk, source: &str, target: &str) -> Result<()> {
    let [source_path, target_path] = [source, target].map(format_probe_path);
    let result = disk.open_file(&source_path, OpenMode::Create).and_then(|_| {
        let result = disk.rename_file(&source_path, &target_path);
        disk.remove_file(if result.is_ok() { &target_path } else { &source_path }).and(result)
    });
    match result {
        // A start must reach the pruning without free space.
        Err(error) if !error.is_storage_full() => {
            let reason = format!(
                "{error}; each subdirectory of data_dir must be a writable directory, and \
                 {STAGED_DIRECTORY} must be on the same mount as {BLOCKS_DIRECTORY} and its \
                 subdirectories"
            );
            Err(StorageError::Refused { path: disk.resolve_path(target), reason })
        }
        _ => Ok(()),
    }
}

impl DataDirectory {
    /// Fails unless the node can write to each subdirectory, and can rename a staged block into each
    /// segment. It leaves all files as they were.
    pub fn check_layout(&self) -> Result<()> {
        let disk = &*self.disk;
        let names = disk.list_directory("")?;
        // An absent subdirectory will be created in the root.
        let resolve_name = |name| if names.iter().any(|entry| entry == name) { name } else { "" };
        for name in [
            STAGED_DIRECTORY,
            KEYS_DIRECTORY,
            EPOCHS_DIRECTORY,
            HEADERS_DIRECTORY,
            INTAKE_DIRECTORY,
            SNAPSHOT_DIRECTORY,
        ]
        .map(resolve_name)
        {
            probe_directories(disk, name, name)?;
        }
        let staged = resolve_name(STAGED_DIRECTORY);
        probe_directories(disk, staged, resolve_name(BLOCKS_DIRECTORY))?;
        let segments = disk.list_directory(BLOCKS_DIRECTORY)?;
        (segments.iter().filter(|name| name.parse::<u64>().is_ok())).try_for_each(|name| {
            probe_directories(disk, staged, &format!("{BLOCKS_DIRECTORY}/{name}"))
        })
    }
}
