//! The threads that share the work on a large block or state. No result depends on their number.
//!
//! They are not the global pool, where a block would wait behind signature checks. Outside
//! [`run_work`], and for little work, the functions here stay on the calling thread.
//!
//! Code on these threads must not wait for the state's lock or for a lazy value whose initializer
//! calls [`run_work`], because the holder may be waiting for these threads.

use std::cell::Cell;
use std::sync::LazyLock;

use rayon::iter::{IndexedParallelIterator, MaxLen, MinLen};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Below the work of this many payments, waking the threads costs more CPU time than it is worth.
pub const MIN_PARALLEL_PAYMENTS: usize = 1 << 15;
const MAX_THREAD_COUNT: usize = 8;

thread_local! {
    static IS_POOL_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// `None` if the threads cannot be started.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new()
        .num_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name(|_| "execution".into())
        .start_handler(|_| IS_POOL_THREAD.set(true));
    builder.build().ok()
});

/// Starts the threads with the caller's priority. Otherwise their first user starts them.
pub fn start_threads() {
    LazyLock::force(&POOL);
}

/// Runs `work`, which costs about as much as executing `payment_count` payments. A thread of
/// another rayon pool runs it alone, because it would take unrelated jobs while it waited.
pub(crate) fn run_work<T: Send>(payment_count: usize, work: impl FnOnce() -> T + Send) -> T {
    let is_shared =
        payment_count >= MIN_PARALLEL_PAYMENTS && rayon::current_thread_index().is_none();
    match is_shared.then(|| POOL.as_ref()).flatten() {
        Some(pool) => pool.install(work),
        None => work(),
    }
}

/// Runs both closures.
pub(crate) fn join<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if IS_POOL_THREAD.get() { rayon::join(first, second) } else { (first(), second()) }
}

/// Every parallel iterator of this crate ends with [`SplitIntoTasks::split_into_tasks`].
pub(crate) trait SplitIntoTasks: IndexedParallelIterator {
    /// Tasks have about `item_count` items, so that a preempted thread holds little work.
    fn split_into_tasks(self, item_count: usize) -> MaxLen<MinLen<Self>> {
        let item_count = if IS_POOL_THREAD.get() { item_count } else { usize::MAX };
        self.with_min_len(item_count).with_max_len(item_count)
    }
}

impl<I: IndexedParallelIterator> SplitIntoTasks for I {}
