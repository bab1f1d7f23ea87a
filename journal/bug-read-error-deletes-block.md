# One failed read deleted the only copy of a finalized block

**Found by** a tester (a model), with one injected `EIO`. After a power loss, the payment of the last block was 503 for good.

**Cause.** The rename out of `staged/` is not synced, and recovery removed each staged file that it could not read.

**Fix.** The rule of [failed reads](failed-reads.md), which also has the cost. The start exits, and keeps the file.

**Test.** `read_faults::start::a_sole_member_loses_nothing_after_a_power_loss`.
