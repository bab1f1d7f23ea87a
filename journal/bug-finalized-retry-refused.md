# A retry of a finalized payment got 429

**Found by** three reviews (models): 14 of 383 retries on a busy uplink.

**Cause.** A request read the state, waited up to 300 ms, and was decided after its block had left the pool.

**Fix.** No request is decided on a state older than the pool's finalized block; it reads the state again. This also covers the second pass of a partly admitted request, for which keeping the first pass's results had been proposed.

**Cost.** One more read for the requests in flight at each block.

**Test.** `stale_reads.rs` in the pool.
