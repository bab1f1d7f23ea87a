//! Keeps a panic of the database from ending the process.
//!
//! It must neither abort nor unwind: the database's destructors panic again on poisoned locks. So each
//! call runs on a thread of its own, and the panic hook parks that thread for good.

use std::{
    cell::OnceCell,
    sync::{Arc, Once, mpsc},
    thread,
};

use parking_lot::{Condvar, Mutex};

use crate::IndexError;

/// The database flushes and compacts on a thread of this name.
const WORKER_THREAD_NAME: &str = "fjall:worker";

/// That of the database that was last opened. A node has only one.
static WORKER_MONITOR: Mutex<Option<Arc<PanicMonitor>>> = Mutex::new(None);

thread_local! {
    static THREAD_MONITOR: OnceCell<Arc<PanicMonitor>> = const { OnceCell::new() };
}

/// Watches the threads of one open database.
#[derive(Default)]
pub(crate) struct PanicMonitor {
    has_panicked: Mutex<bool>,
    /// Notified by a panic, and by the end of each call.
    condition: Condvar,
}

fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        let monitor = match thread::current().name() {
            Some(WORKER_THREAD_NAME) => WORKER_MONITOR.lock().clone(),
            _ => THREAD_MONITOR.try_with(|cell| cell.get().cloned()).unwrap_or_default(),
        };
        if let Some(monitor) = monitor {
            *monitor.has_panicked.lock() = true;
            monitor.condition.notify_all();
            loop {
                thread::park();
            }
        }
    }));
}

impl PanicMonitor {
    /// The monitor for the database that is opened next.
    pub(crate) fn new() -> Arc<Self> {
        static HOOK_INSTALLATION: Once = Once::new();
        HOOK_INSTALLATION.call_once(install_panic_hook);
        WORKER_MONITOR.lock().insert(Arc::default()).clone()
    }

    pub(crate) fn has_panicked(&self) -> bool {
        *self.has_panicked.lock()
    }

    /// The result of `call`. Fails once any thread of the database has panicked, because that thread
    /// may hold a lock for which `call` waits.
    pub(crate) fn run_call<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce() -> Result<T, IndexError> + Send + 'static,
    ) -> Result<T, IndexError> {
        let (monitor, (sender, receiver)) = (self.clone(), mpsc::channel());
        let mut has_panicked = self.has_panicked.lock();
        if !*has_panicked {
            thread::Builder::new().name("index-call".into()).spawn(move || {
                THREAD_MONITOR.with(|cell| cell.set(monitor.clone()).ok());
                let result = call();
                let has_panicked = monitor.has_panicked.lock();
                if *has_panicked {
                    // It may be the database, which can no longer be closed.
                    return std::mem::forget(result);
                }
                let _ = sender.send(result);
                monitor.condition.notify_all();
            })?;
        }
        loop {
            match receiver.try_recv() {
                Ok(result) => return result,
                Err(_) if *has_panicked => return Err(IndexError::Panicked),
                Err(_) => self.condition.wait(&mut has_panicked),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rusty_fork::rusty_fork_test;

    use super::*;

    // The test harness cannot exit while a thread is parked in the panic hook.
    rusty_fork_test! {
        #[test]
        fn of_the_other_threads_only_the_worker_of_the_database_fails_a_call_that_waits_for_it() {
            let monitor = PanicMonitor::new();
            for (thread_name, expected) in [("other", false), (WORKER_THREAD_NAME, true)] {
                let result = monitor.run_call(move || {
                    let thread = thread::Builder::new().name(thread_name.into());
                    Ok(thread.spawn(|| panic!("injected"))?.join().is_err())
                });
                assert_eq!(result.ok(), (!expected).then_some(true));
                assert_eq!(monitor.has_panicked(), expected);
            }
            assert!(matches!(monitor.run_call(|| Ok(())), Err(IndexError::Panicked)));
        }
    }
}
