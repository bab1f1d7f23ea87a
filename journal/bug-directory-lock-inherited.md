# A dropped directory lock stayed held by a child process

**Found by** the CI review (a model): `membership::a_paused_original_exits_when_it_resumes_after_its_clone_started` failed on a busy machine, because its node exited with "data directory data-1 is in use by another process".

**Cause.** An `flock` belongs to the open file description. The test process locked the directory to accept genesis while another test's thread forked. Until that child called `exec`, it held a copy of the descriptor, so closing the parent's copy released nothing. Every harness that calls `accept_genesis` and spawns nodes had the same race.

**Fix.** The lock's guard calls `unlock` when it is dropped, which releases the lock for all copies. Retrying the lock in the node was rejected: it would delay the refusal of a directory that is really in use.

**Cost.** None.

**Test.** `directory::a_dropped_lock_is_released_while_another_thread_spawns_processes` in `slotfin-storage`.
