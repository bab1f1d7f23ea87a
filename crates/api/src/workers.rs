//! The threads that serve connections. Each worker is a single-threaded runtime that runs in
//! steps, so that the node can move it to a thread of another priority between two steps.

use std::{io, ops::ControlFlow, thread::JoinHandle, time::Duration};

use tokio::{
    runtime::{Builder, Handle},
    sync::watch,
};

/// The time that requests in progress get to finish at shutdown.
pub(crate) const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const STEP_DURATION: Duration = Duration::from_millis(100);
/// For each worker. The queues of all kinds of reads together admit fewer.
const MAX_BLOCKING_THREADS: usize = 32;

type WorkerStep<'a> = &'a mut (dyn FnMut() -> ControlFlow<()> + Send);

/// Lets the node set the priorities of the server's threads. The default changes none.
#[derive(Clone, Copy)]
pub struct ThreadHooks {
    /// Repeats a step until it breaks. A step serves requests for 100 ms on the calling thread.
    pub run_worker: fn(WorkerStep),
    /// Runs at the start of each thread that reads the disk or encodes blocks.
    pub prepare_blocking_thread: fn(),
}

impl Default for ThreadHooks {
    fn default() -> Self {
        Self {
            run_worker: |run_step| while run_step().is_continue() {},
            prepare_blocking_thread: || {},
        }
    }
}

/// Starts a worker, which stops when the sender of `stop_signal` is dropped.
pub(crate) fn start_worker(
    hooks: ThreadHooks,
    mut stop_signal: watch::Receiver<()>,
) -> io::Result<(Handle, JoinHandle<()>)> {
    let runtime = Builder::new_current_thread()
        .thread_name("api-blocking")
        .on_thread_start(hooks.prepare_blocking_thread)
        .max_blocking_threads(MAX_BLOCKING_THREADS)
        .thread_keep_alive(Duration::MAX)
        // Other threads wake acknowledgements and events, which must not wait behind a flood.
        .global_queue_interval(2)
        .enable_all()
        .build()?;
    // Tokio panics if the operating system refuses a blocking thread while it has none. So one starts
    // now, and none ends.
    runtime.spawn_blocking(|| {});
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name("api".to_owned()).spawn(move || {
        (hooks.run_worker)(&mut || runtime.block_on(wait_for_step_end(&mut stop_signal)));
        runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    })?;
    Ok((handle, thread))
}

async fn wait_for_step_end(stop_signal: &mut watch::Receiver<()>) -> ControlFlow<()> {
    tokio::select! {
        _ = stop_signal.changed() => ControlFlow::Break(()),
        () = tokio::time::sleep(STEP_DURATION) => ControlFlow::Continue(()),
    }
}
