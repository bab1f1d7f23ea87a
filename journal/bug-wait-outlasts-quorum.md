# A wait outlasted its limit while the node caught up

**Found by:** a black-box run; the history tester (a model) found the cause.

**Symptom:** `no_finality` came 9.2 s after a partition, not 6. It is now 4.7 s.

**Cause:** Finalizing an old block restarted the timer for an overdue block.

**Fix:** Without a quorum, only a checkpoint of a slot after the loss restarts it.

**Cost:** None.

**Test:** `staleness::tests::catching_up_with_an_older_block_does_not_postpone_the_isolation`.
