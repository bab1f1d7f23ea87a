# At a thread limit, one receipt request aborted a validator

**Found by** the field review (a model), with `RLIMIT_NPROC` at the number of threads that the node already had.

**Cause.** The first receipt of a block hashes it on scoped threads, and `Scope::spawn` panics if the thread cannot be created. It did so even for a block of one payment.

**Fix.** The calling thread hashes the first 32,768 payments, and every other part whose thread cannot be created.

**Cost.** At the limit, the first receipt of a large block takes longer.

**Test.** `inclusion::branches_are_built_when_no_thread_can_be_created` in `slotfin-storage`. It makes thread creation fail by an impossible stack size, because `RLIMIT_NPROC` does not bind root.
