# A new checkout skipped a paid order, or never started, on pruned nodes

**Found by.** The client review (a model).

**Symptom.** It started at height 27 although a listed node had the order at 21. With a node down it
retried forever.

**Cause.** It took the retention of the first node, and only after an error `pruned`, which any
unreachable node outranked.

**Fix.** A new shop asks every node first, and starts at the lowest height of those that answer.

That ignored the history of a node that was down at the first start. Two further reviews (models) found
that the shop never started beside an empty node, or beside one whose backfill cannot end: both report
height 0 as retained. Waiting for all nodes would bring the second symptom back.

The shop now starts where a ready node is known to have blocks, and stores that height. Beside its
follower, one task for each node waits until that node is ready, and reads its older blocks. After
`syncing` it halves the range, so it finds the blocks above a hole.

**Cost.** Up to three requests a second to a node that is down, or that has such a hole. An older order can
be released after a newer one.

**Test.** "a new checkout starts at the oldest block of any node that answers", "a checkout reads the
history of a node that was down at first" and "a checkout reads what a node with an endless backfill has".
