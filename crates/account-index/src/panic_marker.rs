//! Records a panic in a file before it ends the process. A signal or a power loss records nothing.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    sync::Once,
};

use parking_lot::Mutex;

/// The database flushes and compacts on a thread of this name.
const WORKER_THREAD_NAME: &str = "fjall:worker";

/// The marker of the index that was last used. A node has only one.
static WORKER_MARKER_PATH: Mutex<Option<PathBuf>> = Mutex::new(None);

thread_local! {
    static MARKER_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// Runs `action`, and creates the file `marker_path` if it panics or if the database's worker does.
pub(crate) fn mark_on_panic<T>(marker_path: &Path, action: impl FnOnce() -> T) -> T {
    static HOOK_INSTALLATION: Once = Once::new();
    // A release build aborts on a panic, so only a hook runs.
    HOOK_INSTALLATION.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            let path = match std::thread::current().name() {
                Some(WORKER_THREAD_NAME) => WORKER_MARKER_PATH.lock().clone(),
                _ => MARKER_PATH.try_with(RefCell::take).unwrap_or_default(),
            };
            if let Some(path) = path {
                let _ = std::fs::write(path, information.to_string());
            }
            previous_hook(information);
        }));
    });
    *WORKER_MARKER_PATH.lock() = Some(marker_path.into());
    MARKER_PATH.set(Some(marker_path.into()));
    let result = action();
    MARKER_PATH.set(None);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_the_other_threads_only_the_worker_of_the_database_writes_the_marker() {
        let directory = tempfile::tempdir().unwrap();
        let marker_path = directory.path().join("marker");
        mark_on_panic(&marker_path, || {});
        for (thread_name, expected) in [("other", false), (WORKER_THREAD_NAME, true)] {
            let thread =
                std::thread::Builder::new().name(thread_name.into()).spawn(|| panic!("injected"));
            assert!(thread.unwrap().join().is_err());
            assert_eq!(marker_path.exists(), expected);
        }
    }
}
