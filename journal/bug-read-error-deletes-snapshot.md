# One failed read deleted an intact snapshot

**Found by** a tester (a model), with one injected `EIO`. `export-balances` damaged a backup, a serving node lost a snapshot, and a pruned sole member lost its state.

**Cause.** Every reader of a snapshot removed it on `EIO`, also that of a command which should only read.

**Fix.** The rule of [failed reads](failed-reads.md), which also has the cost. Commands that only read get a view of the disk that refuses changes.

**Test.** `read_faults::commands::an_export_of_balances_changes_nothing`, `read_faults::sync` and `read_faults::start`.
