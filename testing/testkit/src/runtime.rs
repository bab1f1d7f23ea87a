//! The clock, the async runtime and the signal handling that the commands share.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use anyhow::Context as _;
use slotfin_types::UnixMs;
use tokio::signal::unix::{SignalKind, signal};

/// Enough for 90,000 tx/s. More would take cores from the nodes under test.
const MAX_WORKER_THREADS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What this process adds to the system's clock.
static CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

pub(crate) fn read_clock_ms() -> UnixMs {
    let system_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    system_ms.saturating_add_signed(CLOCK_OFFSET_MS.load(Relaxed))
}

pub(crate) fn adjust_clock(offset_ms: i64) {
    CLOCK_OFFSET_MS.fetch_add(offset_ms, Relaxed);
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

pub(crate) fn create_runtime(thread_count: usize) -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
}

/// Polls `future` on the calling thread. Returns `None` if SIGINT or SIGTERM cancels it. The
/// tasks that it spawned end with it.
pub(crate) fn run_until_signal<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    run_on_threads(count_cores().min(MAX_WORKER_THREADS), future)
}

/// [`run_until_signal`] for a machine without nodes.
pub(crate) fn run_on_all_cores<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    run_on_threads(count_cores(), future)
}

fn run_on_threads<T>(
    thread_count: usize,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let runtime = create_runtime(thread_count).context("cannot start the async runtime")?;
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
