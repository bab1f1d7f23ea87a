# An overload stalled nodes of one core

**Found by** a run at 200,000 tx/s, and reproduced in the simulator with one core for each node.

**Cause.** Send windows start wide, so that a burst is admitted at once. Sixteen origins together admit several seconds of verification before any confirmation is late. The first large block then imports late, each backup adds another, and the first three slots of the load finalize nothing.

**Failed attempts.** Each was built, and run on three or four seeds of `overloaded-nodes.toml`. The limit is 3.

| Rule | Highest lag of each seed |
|---|---|
| None | 6, 6, 8 |
| A congested node admits nothing once a round has outlasted its slot, on any link | 8, 8, 8 |
| The same while the previous slot is not finalized | 10, 6, 7, 6 |
| The same while the current slot is not finalized | 6, 6, 6, 6 |
| Blocks hold only widely reported batches | 9, 6, 9 |
| The last two together | 5, 7, 6, 6 |

They all act after the first burst.

**Fix.** Signature checks now [yield to consensus](payments-yield-to-consensus.md).

**Test.** `nodes_of_one_core_refuse_an_overload_instead_of_stalling`.
