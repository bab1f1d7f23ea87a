# A backfill on a slow disk stalled finality

**Found by** the field review (a model): lag 7 to 9 with 550 ms fsyncs, against 1 without a backfill.

**Cause.** Jobs of 4 blocks with 8 fsyncs ran back to back in the queue that saves locks and finalizations.

**Fix.** The background thread writes and syncs a job's files as one group. The store queue only renames them, and syncs once for a completed range.

**Rejected by reasoning, not built.** Priorities within the queue: a lock still waits for the job that has started.

**Cost.** Backfill pauses while a snapshot is written.

**Tests.** `backfill::a_slow_backfill_delays_no_finalization` in `slotfin-chain`.
