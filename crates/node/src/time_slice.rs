//! Requests short scheduler time slices for the threads on the path of an acknowledgement.
//!
//! From Linux 6.12 on, a thread that wakes preempts one with a longer slice, and its share of the
//! CPU stays the same. Older kernels ignore the request. See `journal/acknowledgement-latency.md`.

/// Each value is in microseconds, and covers the thread's usual work after one wakeup.
#[derive(Clone, Copy, Debug)]
pub(crate) enum TimeSlice {
    /// The kernel's choice, up to about 3 ms.
    Default = 0,
    IntakeLog = 300,
    Http = 700,
    Submissions = 1_500,
}

impl TimeSlice {
    /// Sets the slice of the calling thread. A failure costs only latency, so it is only logged.
    pub fn apply_to_thread(self) {
        #[cfg(target_os = "linux")]
        if let Err(error) = set_thread_slice(self as u64 * 1_000) {
            tracing::debug!(%error, slice = ?self, "cannot set the thread's time slice");
        }
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "rustix has no sched_setattr")]
fn set_thread_slice(slice_ns: u64) -> std::io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: slice_ns,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes.size` bytes of a value that outlives the call.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;
    use crate::threads::LowPriority;

    #[test]
    fn a_time_slice_keeps_the_niceness() {
        let result = LowPriority::Reception.run_on_new_thread(|| {
            let expected = getpriority_process(None);
            TimeSlice::Http.apply_to_thread();
            assert_eq!(getpriority_process(None), expected);
        });
        assert!(result.is_ok());
    }
}
