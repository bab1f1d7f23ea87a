//! Files that hold secrets: accessible to their owner only, and never overwritten.

use std::{
    fs::{File, OpenOptions},
    io::{self, Read, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;
use slotfin_types::text::decode_text;

/// Larger than the key file of a node that hosts the largest validator set.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// A key file that cannot be used. No message quotes its contents.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    /// The file cannot be read or created.
    #[error("key file {0}: {1}")]
    Io(PathBuf, io::Error),
    /// The file's mode grants access to its group or to others.
    #[error("key file {0} has mode {1:04o}, which lets other users access it; run chmod 600 {0}")]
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
        File::open(path.with_file_name("."))?.sync_all()
    };
    write_file().map_err(|error| KeyFileError::Io(path.into(), error))
}

/// Reads `path` without its byte order mark. Fails if its group or others can access it.
pub(crate) fn read_secret_file(path: &Path) -> Result<String, KeyFileError> {
    let wrap_error = |error| KeyFileError::Io(path.into(), error);
    let file = File::open(path).map_err(wrap_error)?;
    let mode = file.metadata().map_err(wrap_error)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(KeyFileError::InsecureMode(path.into(), mode));
    }
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes).map_err(wrap_error)?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        let reason = format!("it exceeds {MAX_FILE_BYTES} bytes");
        return Err(KeyFileError::Invalid(path.into(), reason));
    }
    Ok(decode_text(&bytes).into_owned())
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
