# Tokio aborts at a thread limit if it has no blocking thread

**Found by:** a developer (a model), by reading.

**Symptom:** Not reproduced on a process.

**Cause:** `spawn_blocking` panics if the operating system refuses a thread while the pool is empty, as it is
after 10 idle seconds. Disk reads of the API and `lookup_host` used it.

**Fix:** Each API worker starts one blocking thread at once, and none ends. Name look-ups use
`thread::Builder`, whose failure is a failed dial. A periodic empty task was rejected: a pause of the process
outlasts the idle timeout.

**Cost:** Up to 32 idle threads for each worker stay.

**Test:** `slow_disk::a_blocking_thread_outlasts_tokio_s_idle_timeout`. It checks the precondition, because
root is exempt from `RLIMIT_NPROC`.
