# One failed read truncated the intake log

**Found by** a tester (a model), with one injected `EIO`. Twenty acknowledged payments expired after a restart.

**Cause.** `IntakeLog::open` took the failed record for a torn tail. `DoubleBuffer::open` emptied `evidence` and `reputation` in the same way.

**Fix.** The rule of [failed reads](failed-reads.md), which also has the cost. The start exits. Skipping the segment would keep its bytes, but still let the payments expire.

**Test.** `read_faults::start`, which compares the replayed payments and the saved values.
