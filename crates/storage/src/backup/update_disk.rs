//! Changes a backup atomically. An update is written to a subdirectory, and a final empty file commits it.
//! Whoever writes to the backup next moves a committed update into position, and a reader sees it
//! there, so an interruption leaves the earlier backup or the new one.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc};

use crate::{
    Disk, DiskFile, DiskLock, OpenMode, Result,
    account_keys::table::KEYS_DIRECTORY,
    backup::COPIED_DIRECTORIES,
    chain::pruned_headers::HEADERS_DIRECTORY,
    conflict::CONFLICT_NAME,
    data_directory::{find_highest_marker, has_marker, remove_lower_markers},
    disk::{list_data_files, open_if_present},
    double_buffer::{list_buffer_names, list_copy_paths},
    manifest::{MANIFEST_NAME, read_manifest},
    node_record::NodeRecord,
};

const UPDATE_DIRECTORY: &str = "backup-update";
const COMMIT_PATH: &str = "backup-update/committed";
const BLOCKS_DIRECTORY: &str = "blocks";

fn join_path(directory: &str, name: &str) -> String {
    let separator = if directory.is_empty() || name.is_empty() { "" } else { "/" };
    format!("{directory}{separator}{name}")
}

/// The backup as it will be after the update. Writes leave the earlier backup intact: they go to the
/// subdirectory.
pub(super) struct UpdateDisk {
    pub backup: Arc<dyn Disk>,
    /// The files of the earlier backup that stay, beside its blocks, headers and key tables.
    pub kept_paths: BTreeSet<String>,
}

impl UpdateDisk {
    fn map_path(path: &str) -> String {
        join_path(UPDATE_DIRECTORY, path)
    }

    fn is_kept(&self, path: &str) -> bool {
        [BLOCKS_DIRECTORY, HEADERS_DIRECTORY, KEYS_DIRECTORY].iter().any(|it| path.starts_with(it))
            || self.kept_paths.contains(path)
    }

    /// Replaces the earlier backup by the update, whose files must be durable.
    pub(super) fn commit(&self) -> Result<()> {
        self.backup.open_file(COMMIT_PATH, OpenMode::Create)?;
        self.backup.sync_directory(UPDATE_DIRECTORY)?;
        apply_update(&*self.backup)
    }
}

impl Disk for UpdateDisk {
    fn resolve_path(&self, path: &str) -> PathBuf {
        self.backup.resolve_path(path)
    }

    fn acquire_lock(&self) -> Result<DiskLock> {
        self.backup.acquire_lock()
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> Result<Box<dyn DiskFile>> {
        match self.backup.open_file(&Self::map_path(path), mode) {
            Err(error) if error.is_not_found() && mode == OpenMode::Read && self.is_kept(path) => {
                self.backup.open_file(path, mode)
            }
            result => result,
        }
    }

    fn rename_file(&self, source: &str, target: &str) -> Result<()> {
        self.backup.rename_file(&Self::map_path(source), &Self::map_path(target))
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        self.backup.remove_file(&Self::map_path(path))
    }

    fn create_directory(&self, path: &str) -> Result<()> {
        self.backup.create_directory(&Self::map_path(path))
    }

    fn list_directory(&self, path: &str) -> Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.backup.list_directory(&Self::map_path(path))?);
        let earlier_names = self.backup.list_directory(path)?.into_iter();
        names.extend(earlier_names.filter(|name| self.is_kept(&join_path(path, name))));
        Ok(names.into_iter().collect())
    }

    /// A segment that only the earlier backup has is durable already.
    fn sync_directory(&self, path: &str) -> Result<()> {
        match self.backup.sync_directory(&Self::map_path(path)) {
            Err(error) if error.is_not_found() && self.is_kept(path) => Ok(()),
            result => result,
        }
    }
}

/// The directories of the update that hold files, relative to it, each with the names of those files.
fn list_update_files(disk: &dyn Disk) -> Result<Vec<(String, Vec<String>)>> {
    let list_names = |directory: &str| disk.list_directory(&join_path(UPDATE_DIRECTORY, directory));
    let segments =
        list_names(BLOCKS_DIRECTORY)?.into_iter().map(|name| join_path(BLOCKS_DIRECTORY, &name));
    let subdirectories =
        COPIED_DIRECTORIES.into_iter().chain([HEADERS_DIRECTORY, KEYS_DIRECTORY]).map(String::from);
    let directories = Vec::from_iter(subdirectories.chain(segments));
    let mut root_names = list_names("")?;
    root_names.retain(|name| {
        name != BLOCKS_DIRECTORY
            && !directories.contains(name)
            && join_path(UPDATE_DIRECTORY, name) != COMMIT_PATH
    });
    let mut files = vec![(String::new(), root_names)];
    for directory in directories {
        files.push((directory.clone(), list_names(&directory)?));
    }
    files.retain(|(_, names)| !names.is_empty());
    Ok(files)
}

/// Durably removes what is left of an update.
pub(crate) fn discard_update(disk: &dyn Disk) -> Result<()> {
    if !disk.list_directory("")?.iter().any(|name| name == UPDATE_DIRECTORY) {
        return Ok(());
    }
    disk.remove_file(COMMIT_PATH)?;
    disk.sync_directory(UPDATE_DIRECTORY)?;
    disk.remove_directory(UPDATE_DIRECTORY)?;
    disk.sync_directory("")
}

/// Removes the files of the earlier backup that the new manifest does not list.
fn remove_replaced_files(disk: &dyn Disk) -> Result<()> {
    let manifest = read_manifest(&*disk.open_file(MANIFEST_NAME, OpenMode::Read)?)?;
    for directory in COPIED_DIRECTORIES {
        let paths =
            list_data_files(disk, directory)?.into_iter().map(|name| join_path(directory, &name));
        for path in paths.filter(|path| !manifest.contains_key(path)) {
            disk.remove_file(&path)?;
            disk.sync_directory(directory)?;
        }
    }
    let buffers = list_buffer_names(disk)?.into_iter().map(|name| list_copy_paths(&name).to_vec());
    for paths in buffers.chain([vec![CONFLICT_NAME.into()]]) {
        if !manifest.contains_key(&paths[0]) {
            paths.iter().rev().try_for_each(|path| disk.remove_file(path))?;
        }
    }
    disk.sync_directory("")
}

/// Whether `disk` is a backup with a committed update. One on which a node has run takes none.
fn has_committed_update(disk: &dyn Disk) -> Result<bool> {
    Ok(open_if_present(disk, COMMIT_PATH)?.is_some()
        && NodeRecord::read_file(disk)?.is_some_and(|record| record.is_unused_copy()))
}

/// `disk` as it will be after [`apply_update`], for a reader that cannot write to it.
pub fn view_committed_update(disk: Arc<dyn Disk>) -> Result<Arc<dyn Disk>> {
    if !has_committed_update(&*disk)? {
        return Ok(disk);
    }
    let mut view = UpdateDisk { backup: disk, kept_paths: BTreeSet::from([MANIFEST_NAME.into()]) };
    // The manifest also lists the files that an interrupted `apply_update` has moved.
    for path in read_manifest(&*view.open_file(MANIFEST_NAME, OpenMode::Read)?)?.into_keys() {
        view.kept_paths.extend(path.strip_suffix(".0").into_iter().flat_map(list_copy_paths));
        view.kept_paths.insert(path);
    }
    if !has_marker(&view)? {
        view.kept_paths.extend(find_highest_marker(&*view.backup)?);
    }
    Ok(Arc::new(view))
}

/// Completes a committed update, if there is one. The caller holds the lock of `disk`. Idempotent.
pub(crate) fn apply_update(disk: &dyn Disk) -> Result<()> {
    if !has_committed_update(disk)? {
        return Ok(());
    }
    // The process that created the commit may have ended before its fsync.
    disk.sync_directory(UPDATE_DIRECTORY)?;
    for (directory, names) in list_update_files(disk)? {
        disk.create_directory(&directory)?;
        for path in names.iter().map(|name| join_path(&directory, name)) {
            disk.rename_file(&join_path(UPDATE_DIRECTORY, &path), &path)?;
        }
        disk.sync_directory(&directory)?;
    }
    remove_lower_markers(disk)?;
    remove_replaced_files(disk)?;
    discard_update(disk)
}
