# The baselines' test accepted any violation of a time limit

**Found by.** The review of the tests' history (a model).

**Symptom.** 591d0cd widened "only violations of the liveness check" to every kind of lateness, including
payments without a terminal status.

**Cause.** The inclusion check was new. Restored once, the old assertion fails in all three cases, and only
for overdue payments. It must: the test requires a stall, in which acknowledged payments are late.

**Fix.** Exactly two kinds are accepted, lag and overdue payments. Slow recoveries and unready nodes, which
even the first version accepted, now fail it.

**Cost.** None.

**Test.** `testing/baselines/tests/load_failures.rs`.
