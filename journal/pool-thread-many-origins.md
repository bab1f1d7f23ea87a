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

**1,000 origins.** `cargo bench -p slotfin-mempool --bench many_origins` times one pool without its tasks. On a quiet machine a slot takes 135 to 147 ms at 3,000 payments a second, and 271 to 320 at 9,000.
On a busy one it takes two to four times that, and [real nodes](real-fleets.md#1000-nodes-second-run) took 489 and 664 ms. The simulator now charges 40 µs for each batch that sampling leaves out.
A sampled network now assesses its batches once in a report period instead of twice. **That gained nothing measurable**: 108 to 150 and 242 to 304 ms, in three alternating runs in which the allocator changed too.
The profile is flat, and mostly look-ups in B-trees.

## Runs of settled batches

**Problem.** On [1,000 real nodes](real-fleets.md#1000-nodes-second-run) the thread took 1,300 ms a slot during a stall. The benchmark had no stall, no relays and no repair. With those it showed four causes.

| Cause | Change |
|---|---|
| Each input of the chain made the pool visit all missing batches of a proposal. | A pass is repeated after 1 ms for each 20 missing batches, and after 100 ms at most. A repeated request can be that much later. Completion is still checked at each input. |
| Each report period made nine passes over all batches. | A batch is *settled* once no report and no time changes anything about it. Consecutive ones form a run, and passes read runs. Any change to a settled batch dissolves its origin's runs, about twice in a slot. |
| A batch cost about 20 searches of trees over all batches, owners or peers. A reader of the catalog made the pool copy all of it. | Tables by node index, with one small tree for each origin. The catalog is copied by origin. |
| For each missing batch, a report searched three trees, and each period sorted its holders even without a budget. | The claim is stored in the request scheduler, which ranks holders only as far as it must. |

**Result.** Milliseconds in a slot, at 3,000 / 9,000 payments a second (7,958 / 15,336 batches). Each row adds one change. The machine was busy, and a repetition differed by up to half,
so these are the lowest runs: of one to three, and of two alternating pairs for the last row.

| Change | Finalizing | Fifth slot of a stall | Then without load | Half of a proposal missing | All reported batches missing |
|---|--:|--:|--:|--:|--:|
| Before | 117 / 243 | 273 / 790 | 163 / 552 | 186 / 282 | |
| Spaced passes for a proposal | | | | 32 / 50 | |
| Runs and tables, not timed apart | 80 / 143 | 127 / 193 | 47 / 75 | 20 / 30 | 522 / 408 |
| Claims in the scheduler | | | | 17 / 25 | 210 / 267 |
| One pass in an assessment | 10% less / 7% less | 20% less in the fourth slot / 10% less | 12% less / no change | | |

The chain's time for that proposal fell from 15 / 28 ms to 2 / 3. A distributor now compares only the newly stored batches with the deferred requests; the benchmark does not cover that.
Nine simulations of up to 132 nodes, with conflicting batches, partitions, changes and overload, gave byte-identical reports before and after. They sample payments, so they hardly reach the
spacing of the passes, which is the one change of timing.

**What failed.** Loading all batches of a pass in a loop without branches, so that the cache misses overlap, gained nothing, and cost about 25% in a stall without load. Each pass waited on its first read
of a batch, so I expected more than 10% from joining the passes too. With 192 MiB evicted between the steps, loading ahead won two alternating pairs and lost or tied four. Huge pages gave no clear gain in two pairs.

**Not built.** A limit on the holders of a missing batch would bound the repair's cost, but unreachable holders could fill it.

**On 1,000 real nodes** the thread took 344 ms at 3,000 payments a second, against 489. That was before the last two rows, and with changes to the verification of batches. Passes over unsettled batches led its profile,
and the benchmark takes a quarter of that time.

**Open.** A batch still costs about 9 µs, three times my estimate from its cache misses, and the profile is flat. One that is proposed before a quorum reports it never settles: about a quarter of them,
which is most of the cost of a stall without load. Repair still costs a lookup for each missing batch of each report. Fewer, larger batches would remove more than any of this, but delay acknowledgements.
