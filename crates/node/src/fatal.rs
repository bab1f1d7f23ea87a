//! Ends the process when a part of the node fails: a node never runs without one of its tasks,
//! and never continues after a failed write.

use anyhow::Context as _;

/// Logs `error` and ends the process with exit code 1.
pub fn exit_with_error(error: anyhow::Error) -> ! {
    tracing::error!("stopping the node: {error:#}");
    crate::LogQueue::get_global().wait_until_written();
    std::process::exit(1)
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
