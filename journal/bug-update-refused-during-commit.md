# A backup update during a commit was refused as "another history"

**Found by** a tester (a model), on real processes: 246 of 1,343 updates failed with 100 ms added to each fsync.

**Cause.** `History::has_ancestor` looked for headers in `headers/` and `blocks/`. A node writes both only after the fsync of `tip`, while the
new commit record is already readable and its blocks are in `staged/`. A node that was killed there stayed refused until its next start.

**Fix.** It also tries the staged name, before the finalized one, which is the direction of the rename. The check of handovers uses the same function.

**Cost.** None.

**Test.** `an_update_succeeds_at_every_point_of_a_commit`.
