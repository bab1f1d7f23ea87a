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

The third client review (a model) found that a removed or cut-off node, which is ready but stale, gave the
shop a cursor from which all other nodes had pruned the next block. A stale node no longer sets the start.

The fourth client review (a model) noted that halving never passes a hole, so an order that was paid below one was
not released. At a hole, the shop now reads each range that the node's `missing_heights` shows as stored, once
in each process.

**Cost.** Up to three requests a second to a node that is down, or that has such a hole. An older order can
be released after a newer one, and of two payments for one order the newer may release it.

**Test.** "a checkout reads the blocks between two gaps of a node",
"a new checkout does not start at the blocks of a stale node",
"a new checkout starts at the oldest block of any node that answers", "a checkout reads the
history of a node that was down at first" and "a checkout reads what a node with an endless backfill has".
