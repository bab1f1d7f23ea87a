//! Failures of the index. None of them loses data, because the blocks are the record.

use std::{error::Error, io, path::PathBuf};

use rustix::io::Errno;
use slotfin_types::Height;

/// The errors that a new index would meet too.
const RESOURCE_ERRORS: [Errno; 10] = [
    Errno::NOSPC,
    Errno::DQUOT,
    Errno::FBIG,
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
    Errno::AGAIN,
    Errno::ACCESS,
    Errno::PERM,
    Errno::ROFS,
];

/// Why the index was closed. The next update opens or rebuilds it.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum IndexError {
    #[error("its database failed: {0}")]
    Database(#[from] fjall::Error),
    #[error("its coverage record is malformed: {0}")]
    Coverage(#[from] serde_json::Error),
    #[error("its directory cannot be read or changed: {0}")]
    Directory(#[from] io::Error),
    #[error("its database panicked")]
    Panicked,
    #[error("its database has panicked {0} times, and is not opened again until the node restarts")]
    TooManyPanics(usize),
    #[error("its file {0} is corrupt")]
    Corrupt(PathBuf),
    #[error("it does not match the stored block at height {0}")]
    Mismatch(Height),
}

impl IndexError {
    /// Whether the cause is in the index's files, unlike a full disk or a lack of descriptors.
    pub(crate) fn needs_rebuild(&self) -> bool {
        let causes = std::iter::successors(Some(self as &dyn Error), |&cause| cause.source());
        !matches!(self, Self::TooManyPanics(_))
            && !causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).any(|cause| {
                Errno::from_io_error(cause).is_some_and(|code| RESOURCE_ERRORS.contains(&code))
            })
    }
}
