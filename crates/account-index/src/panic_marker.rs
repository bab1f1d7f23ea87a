//! Records a panic in a file before it ends the process. A signal or a power loss records nothing.

use std::{cell::RefCell, path::PathBuf, sync::Once};

thread_local! {
    static MARKER_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// Runs `action`, and creates the file `marker_path` if it panics.
pub(crate) fn mark_on_panic<T>(marker_path: PathBuf, action: impl FnOnce() -> T) -> T {
    static HOOK_INSTALLATION: Once = Once::new();
    // A release build aborts on a panic, so only a hook runs.
    HOOK_INSTALLATION.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            if let Ok(Some(path)) = MARKER_PATH.try_with(RefCell::take) {
                let _ = std::fs::write(path, information.to_string());
            }
            previous_hook(information);
        }));
    });
    MARKER_PATH.set(Some(marker_path));
    let result = action();
    MARKER_PATH.set(None);
    result
}
