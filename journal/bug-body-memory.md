# A small chunked change was always refused, and two clients could hold all body memory

**Found by:** a tester of leads and the dependency audit (models).

**Symptom:** A chunked change of 14 KB got 429 on 1 GiB. Two clients' unfinished bodies refused every other
batch until their timeout.

**Cause:** A body without a length leased its route's maximum, and no body could be evicted.

**Fix:** A chunked body leases in steps of 64 KiB. An unfinished body gives way to a client that holds less.
Of the audit's other items, `GET /v1/validators` now runs in a fair queue off the workers (no test). That a
flood replaces idle connections at the limit is the documented rule, and stays.

**Cost:** A chunked body counts toward the rate only once it has arrived.

**Test:** `crates/api/tests/http/bodies.rs`.
