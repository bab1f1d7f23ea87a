# A follower deadlocks at the first proof of a new epoch

**Find.** A model that followed the runbook saw a follower stop for good at a change, with its upstreams up and `/health/live` at 200. It repeated once in 120 changes with 8 validators, and a restart cured it.

**Cause.** A follower verifies the pieces of a proof on a rayon pool. The first piece of an epoch decodes that epoch's keys inside a `OnceLock`, and did so with a parallel iterator. While its worker waited for the other half, it stole another piece, which waited for the same `OnceLock`.

**Options.** Decoding outside the lock cannot deadlock, but each piece might then decode all keys. Choosing by whether the caller is a worker leaves a deadlock when the workers wait for a caller that is none.

**Fix.** The keys are decoded on the calling thread. That is cheap, because it takes known keys from the nearest cached epoch, where it took only those of the previous one, and from the last verified change. The ledger's lazy values already avoid this fault in `run_work`, and no other initializer uses rayon.

**Test.** `the_keys_of_another_epoch_are_decoded_without_a_rayon_worker` times out without the fix.
