# `backup` did not say that its copy lacked blocks

**Found by** the operator test (a model): a ready node that was backfilling gave "wrote and verified" for a copy with 0 of 67,000 payments.

**Cause.** Only the JSON output had `missing_ranges`.

**Fix.** Each range is named on standard error. The command still succeeds: it is a true copy of the node, and a node whose gap nobody can fill must remain able to take backups.

**Cost.** None.

**Test.** `restores::a_backup_names_the_blocks_that_its_node_lacks`.
