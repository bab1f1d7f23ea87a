# A panic of the account index's database stopped the node once

**Found by.** The author of the index's file checks (a model), by reading.

**Symptom.** One flipped bit in the name of a keyspace's directory ended the node. A marker file made the
next start rebuild the index.

**Cause.** `fjall` asserts on much of what it reads, and a release build aborts on any panic.

**Fix.** The first attempt let panics unwind, caught them around the database, and aborted in a hook for
all other threads. It failed on that very case: the destructor of the database panics again on the lock
that the first panic has poisoned, which aborts.

So nothing may unwind. Each call of the database runs on a thread of its own, and the panic hook parks
that thread, or the database's worker, for good. All callers then get an error, also those that wait for
a lock of the parked thread. Only calls of the database run there, so no lock of the chain is ever lost.
The database stays open and may still write, so the new index gets another directory. The marker is gone.

**Cost.** One thread start for each indexed block and each statement page; not measured. A panic leaks one
open database, so after three the index stays closed until the next start. A failed allocation is no
panic, and only the file checks prevent it. Tests that may park a thread run in a child process, because
the test harness waits for the hook's lock when it exits.

**Test.** `a_panic_of_the_index_database_does_not_stop_the_node`, which also passed on a release build;
`repeated_panics_leak_a_bounded_number_of_databases`; and the unit test in `panic_isolation.rs`.
