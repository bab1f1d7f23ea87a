//! Consumption of real CPU time. It is counted per thread, so contention and pauses extend it.

use std::{hint::black_box, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// About 50 microseconds of work between two reads of the clock.
const ITERATIONS_PER_CLOCK_READ: u32 = 20_000;

/// The CPU time that the calling thread has used.
pub fn get_thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Runs `work`, then computes until the thread has used `cost_ms` of CPU time in this call.
pub(crate) fn run_at_cost<T>(cost_ms: f64, work: impl FnOnce() -> T) -> T {
    let started = get_thread_cpu_time();
    let result = work();
    let mut state = 1u64;
    while get_thread_cpu_time().saturating_sub(started).as_secs_f64() * 1e3 < cost_ms {
        for _ in 0..ITERATIONS_PER_CLOCK_READ {
            state = black_box(state.wrapping_mul(state) | 1);
        }
    }
    result
}
