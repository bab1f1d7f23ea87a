//! Where the files of an archive are read from.

use std::path::PathBuf;

use crate::{Disk, OpenMode, Result};

/// Read access to the files of an archive, whose content is untrusted.
pub trait ArchiveSource: Send + Sync {
    /// The full form of `path`, for messages.
    fn describe_path(&self, path: &str) -> PathBuf;
    /// Reads exactly `length` bytes, at least one, at `offset` of the file at `path`.
    fn read_range(&self, path: &str, offset: u64, length: usize) -> Result<Vec<u8>>;
    /// Reads the file at `path`, up to its end or `max_length` bytes.
    fn read_file(&self, path: &str, max_length: usize) -> Result<Vec<u8>>;
}

impl<T: Disk + ?Sized> ArchiveSource for std::sync::Arc<T> {
    fn describe_path(&self, path: &str) -> PathBuf {
        self.resolve_path(path)
    }

    fn read_range(&self, path: &str, offset: u64, length: usize) -> Result<Vec<u8>> {
        self.open_file(path, OpenMode::Read)?.read_at(offset, length)
    }

    fn read_file(&self, path: &str, max_length: usize) -> Result<Vec<u8>> {
        self.open_file(path, OpenMode::Read)?.read_available(0, max_length)
    }
}
