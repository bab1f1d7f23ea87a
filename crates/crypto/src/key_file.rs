//! Files that hold secrets: never accessible to all users, and never overwritten.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;
use slotfin_types::{directories::sync_parent_directory, text::read_open_file};

/// Larger than the key file of a node that hosts the largest validator set.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// A key file that cannot be used. No message quotes its contents.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    /// The file cannot be read or created.
    #[error("key file {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The file's mode grants access to its group or to others.
    #[error(
        "key file {0} has mode {1:04o}, which lets other users access it; run chmod 600 {0}, \
         or mount it with mode 0440"
    )]
    InsecureMode(PathBuf, u32),
    /// The contents are invalid for this reason.
    #[error("key file {0} is invalid: {1}")]
    Invalid(PathBuf, String),
}

/// Durably creates `path` with mode 0600. Fails if it exists.
pub(crate) fn write_secret_file(path: &Path, text: &str) -> Result<(), KeyFileError> {
    let write_file = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        sync_parent_directory(path)
    };
    write_file().map_err(|error| KeyFileError::Io(path.into(), error))
}

/// Whether `mode` grants no access by accident. Group read access is deliberate in mode 0440, which
/// no usual umask produces, and on a file that root provides to another user.
fn is_mode_safe(mode: u32, is_provided_by_root: bool) -> bool {
    mode & 0o077 == 0 || mode == 0o440 || (mode == 0o640 && is_provided_by_root)
}

/// Reads `path` without its byte order mark. Fails unless its mode is safe.
pub(crate) fn read_secret_file(path: &Path) -> Result<String, KeyFileError> {
    let wrap_error = |error| KeyFileError::Io(path.into(), error);
    let file = File::open(path).map_err(wrap_error)?;
    let metadata = file.metadata().map_err(wrap_error)?;
    let mode = metadata.mode() & 0o777;
    if !is_mode_safe(mode, metadata.uid() == 0 && !rustix::process::geteuid().is_root()) {
        return Err(KeyFileError::InsecureMode(path.into(), mode));
    }
    read_open_file(file, MAX_FILE_BYTES).map_err(wrap_error)
}

/// Parses a JSON object with `expected_fields`. The parser's own message quotes values, so it is
/// replaced.
pub(crate) fn parse_secret_json<T: DeserializeOwned>(
    text: &str,
    expected_fields: &str,
) -> Result<T, String> {
    serde_json::from_str(text).map_err(|error| {
        let (line, column) = (error.line(), error.column());
        format!("line {line} column {column}: expected a JSON object with {expected_fields}")
    })
}

pub(crate) fn check_format_version(version: u32, expected: u32) -> Result<(), String> {
    if version != expected {
        return Err(format!("format_version is {version}, expected {expected}"));
    }
    Ok(())
}
