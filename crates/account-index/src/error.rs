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
    #[error("its database has panicked {0} times, and is opened again in {1} s")]
    TooManyPanics(usize, u64),
    #[error("its file {0} is corrupt")]
    Corrupt(PathBuf),
    #[error("it does not match the stored block at height {0}")]
    Mismatch(Height),
    #[error("the block at height {0}, which identifies its chain, cannot be read")]
    UnreadableBlock(Height),
}

impl IndexError {
    /// Whether the cause is in the index's files, unlike a full disk or a lack of descriptors.
    pub(crate) fn needs_rebuild(&self) -> bool {
        !matches!(self, Self::TooManyPanics(..) | Self::UnreadableBlock(_))
            && !self.has_cause(&RESOURCE_ERRORS)
    }

    /// Whether the device has failed an operation, which shows no damage unless it recurs.
    pub(crate) fn is_device_error(&self) -> bool {
        self.has_cause(&[Errno::IO])
    }

    fn has_cause(&self, codes: &[Errno]) -> bool {
        let causes = std::iter::successors(Some(self as &dyn Error), |&cause| cause.source());
        (causes.filter_map(|cause| Errno::from_io_error(cause.downcast_ref()?)))
            .any(|code| codes.contains(&code))
    }
}
