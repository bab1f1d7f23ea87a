//! The clock, the async runtime and the signal handling that the commands share.

use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use slotfin_types::UnixMs;
use tokio::signal::unix::{SignalKind, signal};

/// Enough for 90,000 tx/s. More would take cores from the nodes under test.
const MAX_WORKER_THREADS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) fn read_clock_ms() -> UnixMs {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) fn compute_timeout(deadline_ms: UnixMs) -> Duration {
    Duration::from_millis(deadline_ms.saturating_sub(read_clock_ms()))
}

pub(crate) async fn sleep_until(time_ms: UnixMs) {
    tokio::time::sleep(compute_timeout(time_ms)).await;
}

/// Returns whether `condition` held before `deadline_ms`.
pub(crate) async fn wait_until(deadline_ms: UnixMs, mut condition: impl FnMut() -> bool) -> bool {
    while !condition() {
        if read_clock_ms() >= deadline_ms {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}

/// An interval that skips the ticks that it misses.
pub(crate) fn create_interval(period_ms: u64) -> tokio::time::Interval {
    let mut interval = tokio::time::interval(Duration::from_millis(period_ms));
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    interval
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(count_cores().min(MAX_WORKER_THREADS))
        .enable_all()
        .build()
}

/// Polls `future` on the calling thread. Returns `None` if SIGINT or SIGTERM cancels it. The
/// tasks that it spawned end with it.
pub(crate) fn run_until_signal<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let runtime = create_runtime().context("cannot start the async runtime")?;
    runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = future => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    })
}
