# One failed read flagged an intact directory

**Found by** a tester (a model), with one injected `EIO`. On two of four nodes, the chain halted until `accept-checkpoint`.

**Cause.** An unreadable `node-record` counted as corrupt. An unreadable copy of `tip` yielded the older one, for which the lock had no block and was erased.

**Fix.** The rule of [failed reads](failed-reads.md), which also has the cost. The start exits.

**Test.** `read_faults::start`, which compares the flag, the lock and the watermarks.
