# A disk that filled during the backfill above a restored backup could not be pruned

**Found by** a tester (a model), on a tmpfs: each start exited with 1, whatever `retained_blocks` was.

**Cause.** Pruning stops at the oldest snapshot, which was the backup's, below the gap. Only the writing of a new snapshot removed it, and that needs space.

**Fix.** A start removes such a snapshot before it prunes, by the same function, once it has loaded a newer one and no read has failed.

**Cost.** None.

**Test.** `a_start_on_a_full_disk_prunes_past_a_snapshot_below_an_unfinished_backfill`.
