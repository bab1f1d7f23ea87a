//! Remembers a failed read for a reader that only reports its data as unavailable. Unlike lost
//! data, such a file may be readable later.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::StorageError;

/// The last failed read. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ReadFailure(Arc<Mutex<Option<StorageError>>>);

impl ReadFailure {
    /// Keeps `error` if it is that of a file operation which a retry may complete.
    pub(crate) fn record_error(&self, error: &StorageError) {
        if let StorageError::Io { operation, path, cause } = error
            && !error.is_data_loss()
        {
            let cause = std::io::Error::new(cause.kind(), cause.to_string());
            *self.0.lock() = Some(StorageError::Io { operation, path: path.clone(), cause });
        }
    }

    pub(crate) fn has_error(&self) -> bool {
        self.0.lock().is_some()
    }

    pub(crate) fn take_error(&self) -> Option<StorageError> {
        self.0.lock().take()
    }
}
