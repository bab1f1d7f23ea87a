# A peer's version string aborted a node at its next scrape

**Found by:** the API tester (a model).

**Symptom:** After a hello with the version `0.1.0+97XCf29p9E32L8F`, `GET /metrics` aborted the process.

**Cause:** The `prometheus` registry identifies a series by a 64-bit FNV hash of its labels. That version
collides with `slotfin_epoch`, and the route called `expect` on the registration.

**Fix:** Families are merged by name without a registry, and an encoding error is a 503. A search of the API
and network crates for `expect`, indexing and spawns found one more reachable abort, [Tokio's at a thread
limit](bug-blocking-thread-limit.md).

**Cost:** None.

**Test:** `crates/api/tests/http/metrics.rs`.
