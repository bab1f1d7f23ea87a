# The pool's thread with hundreds of origins

**Problem.** On 256 real nodes at 3,000 payments a second, the pool's thread took 543 ms of each slot. Each node stored about 7,000 tiny batches in a slot, so that is 80 µs for each. A profile of the simulator put a third of it in the 32 assessments of a slot, and a sixth in insertions into the catalog.

**Causes, and their changes.**

| Cause | Change |
|---|---|
| The catalog was a persistent tree. Each step publishes it, so each insertion, grant and change of eligibility copied a path. | It is a B-tree that the pool updates once in a step, in place. It is copied whole only if a reader holds it then. |
| Grants were only in the catalog, so each assessment walked that tree twice. | The batch holds its grant. |
| An assessment looked up each unsettled batch by name five times. | It reads them in order, and looks up only those that change. |
| Each report read the contents of each batch for its name. | The batch holds its name and the previous id. |

**Result.** `slotfin simulate --payment-scale 1` of 128 nodes at 3,000 a second for 8 s, three alternating runs on a quiet machine: the user time of the whole simulation fell from 118, 124 and 121 s to 99, 99 and 91. The changes were not timed apart, and the thread was not timed again on real nodes. That run's report and those of 32 random seeds are byte-identical before and after.

**Cost.** A reader of the pool's snapshot can now wait for the update, or for one copy of the catalog.

**Open.** Reports and assessments still visit every batch, so the cost grows with the number of origins. Fewer, larger batches would remove more than any of this, but delay acknowledgements.

**1,000 origins.** `cargo bench -p slotfin-mempool --bench many_origins` times one pool without its tasks. On a quiet machine a slot takes 135 to 147 ms at 3,000 payments a second, and 271 to 320 at 9,000.
On a busy one it takes two to four times that, and [real nodes](real-fleets.md#1000-nodes-second-run) took 489 and 664 ms. The simulator now charges 40 µs for each batch that sampling leaves out.
A sampled network now assesses its batches once in a report period instead of twice. **That gained nothing measurable**: 108 to 150 and 242 to 304 ms, in three alternating runs in which the allocator changed too.
The profile is flat, and mostly look-ups in B-trees.
