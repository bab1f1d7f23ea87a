# `scripts/test` had never finished on 2 cores

**Found by** the review of the promises (a model). The README promises it, and the only run had been stopped.

**Result.** At 6e5e48f it passed in 53 minutes under `taskset` on 2 cores of a busy machine. The Rust code had been compiled on more cores. Nothing needed a fix.
