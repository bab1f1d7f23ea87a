//! A view of a [`Disk`] that refuses every change, for the commands that only read.

use std::{io::ErrorKind, path::PathBuf, sync::Arc};

use super::{Disk, DiskFile, DiskLock, OpenMode};
use crate::{DataDirectory, Result, StorageError};

/// The files of another disk, without any way to change them.
pub struct ReadOnlyDisk(pub Arc<dyn Disk>);

impl ReadOnlyDisk {
    fn refuse_change<T>(&self, operation: &'static str, path: &str) -> Result<T> {
        let cause = std::io::Error::new(ErrorKind::ReadOnlyFilesystem, "this command only reads");
        Err(StorageError::Io { operation, path: self.resolve_path(path), cause })
    }
}

impl Disk for ReadOnlyDisk {
    fn resolve_path(&self, path: &str) -> PathBuf {
        self.0.resolve_path(path)
    }

    fn acquire_lock(&self) -> Result<DiskLock> {
        self.0.acquire_lock()
    }

    fn open_file(&self, path: &str, mode: OpenMode) -> Result<Box<dyn DiskFile>> {
        match mode {
            OpenMode::Read => self.0.open_file(path, mode),
            OpenMode::Update | OpenMode::Create => self.refuse_change("write", path),
        }
    }

    fn rename_file(&self, source: &str, _target: &str) -> Result<()> {
        self.refuse_change("rename", source)
    }

    fn remove_file(&self, path: &str) -> Result<()> {
        self.refuse_change("remove", path)
    }

    fn remove_directory(&self, path: &str) -> Result<()> {
        self.refuse_change("remove", path)
    }

    fn create_directory(&self, path: &str) -> Result<()> {
        self.refuse_change("create directory", path)
    }

    fn list_directory(&self, path: &str) -> Result<Vec<String>> {
        self.0.list_directory(path)
    }

    /// It changes no entry, and a reader may rely only on durable ones.
    fn sync_directory(&self, path: &str) -> Result<()> {
        self.0.sync_directory(path)
    }
}

impl DataDirectory {
    /// This directory, with its lock, as a view through which no file can be changed.
    pub fn to_read_only(&self) -> Self {
        self.with_disk(Arc::new(ReadOnlyDisk(self.disk.clone())))
    }
}
