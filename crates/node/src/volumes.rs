//! The file systems that a node writes to. A subdirectory of `data_dir` may be a link or a mount.

use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt as _, path::Path};

/// A volume with less free space than this, or than 1%, counts as full.
const MIN_AVAILABLE_BYTES: u64 = 256 << 20;

/// The statistics of one file system.
pub(crate) struct Volume {
    /// A subdirectory of `data_dir` that is on it, or `audit_log`; `None` for that of `data_dir`.
    pub name: Option<String>,
    pub size_bytes: u64,
    pub available_bytes: u64,
    pub inode_count: u64,
    pub available_inode_count: u64,
}

impl Volume {
    /// Whether a node on it could fail before its background threads free any space.
    pub fn is_full(&self) -> bool {
        self.available_bytes < MIN_AVAILABLE_BYTES.max(self.size_bytes / 100)
            || self.available_inode_count < self.inode_count / 100
    }
}

/// Each file system of `data_directory`, its subdirectories and `audit_log` that reports statistics.
pub(crate) fn list_volumes(data_directory: &Path, audit_log: Option<&Path>) -> Vec<Volume> {
    let entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
    let mut paths = Vec::from_iter(
        (entries.filter(|entry| entry.path().is_dir()))
            .map(|entry| (Some(entry.file_name().to_string_lossy().into_owned()), entry.path())),
    );
    paths.push((None, data_directory.into()));
    paths.sort();
    paths.extend(
        audit_log.filter(|path| path.is_file()).map(|path| (Some("audit_log".into()), path.into())),
    );
    let mut devices = BTreeSet::new();
    let describe_volume = |(name, path): (Option<String>, std::path::PathBuf)| {
        devices.insert(fs::metadata(&path).ok()?.dev()).then_some(())?;
        let statistics = rustix::fs::statvfs(&path).ok()?;
        Some(Volume {
            name,
            size_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
            inode_count: statistics.f_files,
            available_inode_count: statistics.f_favail,
        })
    };
    paths.into_iter().filter_map(describe_volume).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn each_linked_file_system_is_listed_once() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("intake")).unwrap();
        // Every Linux system has this second file system.
        for name in ["blocks", "staged"] {
            std::os::unix::fs::symlink("/proc", directory.path().join(name)).unwrap();
        }
        let list_names = |path: &Path, audit_log: &str| {
            let volumes = list_volumes(path, Some(Path::new(audit_log)));
            Vec::from_iter(volumes.into_iter().map(|volume| volume.name.unwrap_or_default()))
        };
        assert_eq!(list_names(directory.path(), "/proc/version"), ["", "blocks"]);
        let inner_directory = directory.path().join("intake");
        assert_eq!(list_names(&inner_directory, "/proc/version"), ["", "audit_log"]);
    }
}
