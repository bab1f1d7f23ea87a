//! Ends the process when a part of the node fails: a node never runs without one of its tasks,
//! and never continues after a failed write.

use anyhow::Context as _;
use slotfin_chain::ChainError;
use slotfin_core::FinalityConflict;
use slotfin_storage::StorageError;

use crate::LogQueue;

/// Tells a supervisor not to restart the node.
const CONFLICT_EXIT_CODE: u8 = 4;
/// The same, until a later release is installed.
const UNSUPPORTED_VERSION_EXIT_CODE: u8 = 5;

fn needs_later_release(error: &anyhow::Error) -> bool {
    let storage_error = match error.downcast_ref() {
        Some(ChainError::UnsupportedVersion { .. }) => return true,
        Some(ChainError::Storage(error)) => Some(error),
        _ => error.downcast_ref(),
    };
    matches!(storage_error, Some(StorageError::UnsupportedVersion { .. }))
}

/// The exit code of a node that stops because of `error`.
pub fn get_exit_code(error: &anyhow::Error) -> u8 {
    if error.is::<FinalityConflict>() {
        CONFLICT_EXIT_CODE
    } else if needs_later_release(error) {
        UNSUPPORTED_VERSION_EXIT_CODE
    } else {
        1
    }
}

/// Logs `error` as the last line, and ends the process. Of several failures, the first counts.
pub fn exit_with_error(error: anyhow::Error) -> ! {
    while !LogQueue::reserve_for_current_thread() {
        std::thread::park();
    }
    tracing::error!("stopping the node: {error:#}");
    LogQueue::get_global().wait_until_written();
    std::process::exit(get_exit_code(&error).into())
}

/// Starts a thread named `name`. The process ends if `body` fails, panics or returns.
pub fn spawn_core_thread(name: &str, body: impl FnOnce() -> anyhow::Result<()> + Send + 'static) {
    let context = format!("thread {name} failed");
    let spawn_result = std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        let error = match std::panic::catch_unwind(std::panic::AssertUnwindSafe(body)) {
            Ok(Err(error)) => error,
            Ok(Ok(())) => anyhow::anyhow!("it returned"),
            Err(_) => anyhow::anyhow!("it panicked"),
        };
        exit_with_error(error.context(context))
    });
    if let Err(error) = spawn_result.with_context(|| format!("cannot start thread {name}")) {
        exit_with_error(error)
    }
}
