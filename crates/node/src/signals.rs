//! The signals that would end a node by default. SIGHUP is handled in `reload`.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use nix::sys::signal::SigSet;
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2},
    flag,
};
use tokio::signal::unix::{SignalKind, signal};

/// The signal that a launcher has requested for its own death. Only the main thread inherits it.
#[cfg(target_os = "linux")]
static PARENT_DEATH_SIGNAL: std::sync::OnceLock<Option<rustix::process::Signal>> =
    std::sync::OnceLock::new();

fn list_handled_signals() -> SigSet {
    use nix::sys::signal::Signal::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
    SigSet::from_iter([SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2])
}

/// Keeps signals pending from an `exec` on this thread, which resets all handlers, until
/// [`StartupSignals::install_handlers`]. The parent-death signal also survives that `exec`.
pub(crate) fn prepare_signals_for_exec() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(PARENT_DEATH_SIGNAL.get().copied().flatten())?;
    Ok(list_handled_signals().thread_block()?)
}

/// Makes SIGTERM and SIGINT exit at once, with code 0, while the node starts. Without a handler,
/// the kernel would discard them if the process is PID 1.
pub(crate) struct StartupSignals {
    is_starting: Arc<AtomicBool>,
}

impl StartupSignals {
    /// Also ignores SIGUSR1 and SIGUSR2 for the rest of the process, and SIGHUP until it has a stream.
    pub fn install_handlers() -> io::Result<Self> {
        let is_starting = Arc::new(AtomicBool::new(true));
        for number in [SIGTERM, SIGINT] {
            flag::register_conditional_shutdown(number, 0, is_starting.clone())?;
        }
        for number in [SIGHUP, SIGUSR1, SIGUSR2] {
            flag::register(number, Arc::default())?;
        }
        #[cfg(target_os = "linux")]
        let _ = PARENT_DEATH_SIGNAL.set(rustix::process::parent_process_death_signal()?);
        list_handled_signals().thread_unblock()?;
        Ok(Self { is_starting })
    }

    /// Returns at SIGTERM or SIGINT, which from the first poll on no longer end the process.
    pub async fn wait_for_stop(self) -> io::Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        self.is_starting.store(false, Ordering::SeqCst);
        tokio::select! {
            _ = terminate.recv() => tracing::info!("received SIGTERM"),
            _ = interrupt.recv() => tracing::info!("received SIGINT"),
        }
        Ok(())
    }
}
