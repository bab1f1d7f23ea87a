# After one failed read, `backup` verified a copy that `restore` refused

**Found by** a tester (a model), with one injected `EIO`. The earlier, restorable backup was replaced.

**Cause.** The manifest took `EIO` for the end of an intake segment. A copy was checked against its manifest only if it had a marker, which it gets last.

**Fix.** The rule of [failed reads](failed-reads.md), which also has the cost. A copy is now checked before its marker, which reads its headers, intake log and unlinked blocks once more.

**Test.** `read_faults::commands`: a copy that succeeds equals that of a run without a fault.
