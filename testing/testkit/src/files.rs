//! File operations whose errors name the path.

use std::{fs, io, os::unix::fs::MetadataExt as _, path::Path};

use anyhow::Context as _;
use serde::{Serialize, de::DeserializeOwned};
use slotfin_types::text::decode_text;
use walkdir::WalkDir;

pub(crate) fn create_directory(path: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {}", path.display()))
}

/// Writes by rename, so that a reader sees the old contents or the new ones.
pub(crate) fn replace_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    fs::write(&temporary_path, contents)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    replace_file(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

pub(crate) fn read_text(path: &Path) -> anyhow::Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(decode_text(&bytes).into_owned())
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("cannot parse {}", path.display()))
}

pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Removes `path` recursively, if it exists.
pub(crate) fn remove_directory(path: &Path) -> anyhow::Result<()> {
    ignore_not_found(fs::remove_dir_all(path))
        .with_context(|| format!("cannot remove {}", path.display()))
}

/// Copies a directory that is in use, as a backup tool does: entries that vanish are skipped.
pub(crate) fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    for entry in WalkDir::new(source).into_iter().filter_map(Result::ok) {
        let copy_path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            create_directory(&copy_path)?;
        } else {
            ignore_not_found(fs::copy(entry.path(), &copy_path))
                .with_context(|| format!("cannot copy {}", entry.path().display()))?;
        }
    }
    Ok(())
}

/// The allocated size of everything under `path`.
pub(crate) fn measure_directory_bytes(path: &Path) -> u64 {
    let entries = WalkDir::new(path).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    entries.map(|metadata| metadata.blocks() * 512).sum()
}
