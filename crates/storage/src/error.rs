//! The failures of storage. The caller stops on each: after a failed write or fsync the kernel
//! may have dropped the data, so a retry that succeeds proves nothing.

use std::{
    io::{self, ErrorKind},
    path::PathBuf,
};

use slotfin_types::{Hash, Height};

/// The `errno` of a bad sector, and of a volume that times out.
pub(crate) const EIO: i32 = 5;

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A fatal storage failure.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A file operation failed, or a file's content is corrupt.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        /// The operation, as a verb.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The underlying error.
        cause: io::Error,
    },
    /// Another process holds the directory's lock.
    #[error("data directory {0} is in use by another process")]
    InUse(PathBuf),
    /// The directory was created for another genesis.
    #[error("data directory {path} belongs to chain {found}, but genesis has chain id {expected}")]
    ChainMismatch {
        /// The data directory.
        path: PathBuf,
        /// The directory's chain id.
        found: Hash,
        /// The chain id of genesis.
        expected: Hash,
    },
    /// The directory was written by an incompatible release.
    #[error(
        "data directory {path} has format version {found}, but this release reads versions up to \
         {expected}; install the release that wrote it"
    )]
    UnsupportedVersion {
        /// The data directory.
        path: PathBuf,
        /// The directory's format version.
        found: u32,
        /// The format version of this release.
        expected: u32,
    },
    /// An operator's request does not apply to the directory.
    #[error("cannot use directory {path}: {reason}")]
    Refused {
        /// The directory.
        path: PathBuf,
        /// What is true of it.
        reason: String,
    },
    /// A block cannot be identified until the header at this height is repaired. Not fatal.
    #[error("the header at height {0} is lost or of another chain, so no lower block is served")]
    Unlinked(Height),
    /// A file cannot be decoded until the state has the accounts that it names. Not fatal.
    #[error(
        "cannot decode {0}: account-keys/ lacks keys that it names by index; a running node restores \
         them from its state"
    )]
    UnknownAccounts(PathBuf),
    /// The caller violated a precondition.
    #[error("invalid storage request: {0}")]
    InvalidRequest(String),
}

impl StorageError {
    pub(crate) fn from_corruption(path: impl Into<PathBuf>, description: String) -> Self {
        let cause = io::Error::new(ErrorKind::InvalidData, description);
        Self::Io { operation: "read", path: path.into(), cause }
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == ErrorKind::NotFound)
    }

    pub(crate) fn is_storage_full(&self) -> bool {
        matches!(self, Self::Io { cause, .. }
            if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
    }

    /// Whether stored data is absent, or was read and is truncated or corrupt. Only this permits
    /// removing data or setting a flag: a read that fails says nothing about the stored bytes.
    pub fn is_data_loss(&self) -> bool {
        let Self::Io { operation: "open" | "read", cause, .. } = self else { return false };
        self.is_not_found()
            || matches!(cause.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
    }

    /// Whether data is lost or its device fails to read it, as opposed to a failure of the
    /// environment such as a permission or a descriptor limit. The caller may use another copy, and
    /// may replace the data by a verified one.
    pub fn is_unreadable(&self) -> bool {
        self.is_data_loss()
            || matches!(self, Self::Io { operation: "open" | "read", cause, .. }
                if cause.raw_os_error() == Some(EIO))
    }
}

/// Maps lost data to `None`, and keeps every other error.
pub(crate) fn tolerate_data_loss<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_data_loss() => {
            tracing::warn!(%error, "ignoring a torn or corrupt record");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Calls `read_earlier_format` if `result` shows bytes that are not of the current format. If they are
/// of neither, the error is that of `result`.
pub(crate) fn fall_back_to_earlier_format<T>(
    result: Result<T>,
    read_earlier_format: impl FnOnce() -> Result<T>,
) -> Result<T> {
    match result {
        Err(error) if error.is_data_loss() => {
            read_earlier_format().map_err(|other| if other.is_data_loss() { error } else { other })
        }
        result => result,
    }
}
