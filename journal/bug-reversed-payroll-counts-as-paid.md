# On pruned nodes, a reversed payroll counted as paid

**Found by.** The review of the payroll rule (a model).

**Symptom.** After a restart from backups, a rerun with `--allow-missing-history` exited with 0 and paid 0
of 3,000.

**Cause.** When a node answered `pruned` for a saved payment, the log's `finalized` was believed.

**Fix.** A row counts as paid only if a node shows its payment. Otherwise the command sends nothing, names
the rows and exits with 3. `--assume-no-rollback` is the user's way to decide. It is a flag of its own,
because pruned networks need the other one for every payroll. A payment that a node confirms outside the
heights that were read now has its signature checked too.

Logging the inclusion height was considered, and not built. It decides only while that block is retained,
which is at most 151 slots longer than the lookup by id does. Every older payment would still be believed.

**Cost.** The rerun of a payroll that all nodes have pruned needs the flag.

**Test.** `a_saved_payment_that_no_node_can_confirm_does_not_count_as_paid`. The seeded histories now
include restarts from backups and `pruned` answers; without the fix, the sixth such seed skips a row.
