# Restoring one node at a time, as the runbook said, lost history for good

**Found by** the operator review (a model): 236,000 of 300,001 finalized payments were on no node.

**Cause.** `ready` and exit code 0 of `slotfin status` came before the end of the backfill. That end was also reported before it was durable.

**Fix.** `slotfin status` exits with 0 only without `sync_progress`, and the runbook waits for that. The commit record is saved before a missing range is reported as complete.

**Rejected by reasoning, not built.** Delaying `ready` itself: a returning node must vote within 5 slots, whatever the length of the history.

**Cost.** One fsync for each completed range. The command exits with 1 during any sync, and while history is lost.

**Tests.** `recovery::status_fails_for_a_ready_node_that_lacks_a_block` in the `node_process` suite, and `chain::a_completed_backfill_survives_a_power_loss` in `slotfin-storage`.
