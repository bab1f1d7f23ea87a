# Proving before the release

## Problem

On 16 nodes a block was justified at 1,097 ms and final at 1,675 ms. Of the difference, 459 ms was
the confirm leaf, while half of the provers had been idle since 500 ms. The confirm vote is
predictable: it follows from the node's own vote. The old R5 tied signing to the watermark fsync, so
nothing could start before the certificate.

The roofline for 16 nodes is one leaf (459), one merge (457 to 598), and three rounds of transfer
and verification (about 190): 1.15 to 1.3 s.

## The rule

R5 now separates *preparing* from *releasing*. Prepared signatures and their proofs live in a
`PreparedPartial`, which has no encoding and opens only against the released votes of the same
message. So the aggregator can hold an early proof, and still cannot send or count it. R10 is
unchanged: each early leaf burns its full cost, also if it is then discarded.

Two models check this (`cargo test -p slotfin-model --test early_proving`). `EarlyProvingModel`
has 4 nodes and 2 slots, and is clean in 1.6 million states with two wipes. It takes R6 as one step,
which `EarlyChallengeModel` justifies message by message on the real `Witness`.

| Draft | Result |
|---|---|
| Prepare through `approve_vote` | Deadlock: the source watermark names a round that is never justified |
| Fsync the confirm watermarks before the lock | The same deadlock, after a restart |
| A discarded preparation leaks | Fork: a quorum of leaks finalizes a block on which nobody is locked |
| Release before R6 | Fork after two wipes |
| R6 without its second exchange | Surround vote |
| An early challenge counts the node's own stake | R6 accepts a lock that no quorum held at one time |

## What each change gains

Simulator, `reference`, 4 verifier cores, median time to finality in ms. Each row removes one change
from the final design.

| | 16 nodes | 15 nodes in regions | 64 nodes in regions | 65,536 validators in 5 regions |
|---|--:|--:|--:|--:|
| Commit eacad40 | 1,675 | 2,263 | 2,191 | 4,376 |
| **All changes** | **1,255** | **1,711** | **1,686** | **3,651** |
| No early confirm leaf | 1,602 | 2,165 | 1,940 | 3,728 |
| Vote tree chosen for justification alone | 1,456 | 1,711 | 1,686 | not run |
| No early vote leaf | 1,256 | 1,782 | 1,686 | 3,725 |
| Plans assume 2 cores | 1,255 | 1,694 | 2,086 | 3,987 |
| No [regions](regions.md) | 1,255 | 1,711 | 1,740 | 3,919 |
| Watermark fsync after R6 | 1,255 | 1,713 | 1,688 | not run |
| No early challenge | 1,255 | 1,711 | 1,686 | not run |

**The slower vote tree wins.** Eight merges of pairs justify 120 ms sooner than five merges of
triples, but leave only 8 provers free, and a quorum needs 11 confirm leaves. The planner now adds
the wait for those leaves to a vote tree's score. Sixteen leaves do not divide by three. A merge of
four would be 141 ms late whenever the proposer's job delays another top proof, so the sixteenth leaf
stays in reserve. Proofs then take 0.405 cores instead of 0.411.

The price is paid when mergers die: their backups are busy with confirm leaves. With 8 of 32 nodes
killed, all of them mergers, justification moved from 1,573 to 2,240 ms, yet finality from 3,146 to
2,536 ms. Three tests that bounded justification now bound finality instead.

**A wrong guess at 65,536 validators.** We expected the whole 459 ms there, and got 77. Without
early leaves, the planner uses about 120 full leaves and no merge, which takes 1,310 ms. With
them it merges once (1,245 ms). Broadcasting all 256 early leaves should take about 1,070 ms, but
costs each node 3.8 s of verification, so the price of a piece rules it out. The gain at that size
comes from stopping lower in the tree, which four measured cores make worthwhile.

**The two overlaps with R6 gain nothing in the simulator**, whose fsyncs take 1 to 5 ms and whose
nodes are equally fast. They stay because they cover a slow disk and a slow verifier. That benefit
is argued, not measured.

**CPU against latency.** From 32 nodes up, every node proves its own small leaf, and all verify
more pieces. `confirm_piece_limit` selects between the two:

| Nodes | Limit 64 (default) | Limit 16 |
|--:|--:|--:|
| 32 | 1,218 ms, 0.36 cores | 1,565 ms, 0.32 cores |
| 64 | 1,262 ms, 0.43 cores | 1,503 ms, 0.25 cores |

## Two-second slots

A job was limited to one interval, which would be 400 ms: less than any merge. The limit now stays
at 795 ms for short slots. `customer.toml` then has a p99 of 3,258 ms, and `third-down.toml` 3,657 ms
(p99.9 5,030 ms). Proofs take 0.75 cores instead of 0.41, and no root proof fits into a slot.

## Pairs after all

Above, triples beat pairs because eight mergers leave too few provers for a quorum of confirm leaves.
That assumed that every merger also proves a vote leaf. Until the certificate each node has time for two
jobs, so 16 nodes have 32. Seven pairs need 14 leaves and 7 merges, which leaves exactly 11 for confirm
leaves. Two mergers prove their confirm leaf first, and their own votes stay in the reserve. Any six of
the seven proofs justify the block. With the leaf starting at the proposal's arrival, the simulator,
still without its CPU model, went from 1,255 to 1,137 ms.

In the first version, some slots took 1,449 ms. When one of those two mergers proposed, it
judged its confirm leaf too late and skipped it. The decision now follows the plan, and the spare proof
covers that merger.

On one 32-core machine, with a 48 s `customer.toml` whose burst lasts 10 s, three alternating runs each:

| Commit | p99, ms | Median slot finalized, ms | Cores of a node |
|---|---|---|---|
| 6266c6c | 5,708, 5,554, 5,560 | 1,541, 1,496, 1,491 | 0.880, 0.828, 0.835 |
| d570b13: pairs | 5,463, 5,456, 5,434 | 1,402, 1,418, 1,400 | 0.876, 0.851, 0.844 |
| 6266c6c, second series | 5,693, 5,581, 5,553 | 1,539, 1,511, 1,512 | 0.861, 0.839, 0.833 |
| 9400a1a: one spare leaf, and the new pool | 5,464, 5,438, 5,402 | 1,386, 1,382, 1,373 | 0.886, 0.872, 0.865 |

Six proofs cost more to verify than four. Meanwhile the five other mergers proved spare confirm leaves,
which took 5 of the 32 cores and ended after finality. Only one in ten nodes now proves a spare leaf.
If more leaves are lost, raw votes replace them at the cut-off time, by the plan about 200 ms later than
a spare leaf would.

Proving and verifying now take 0.383 cores against 0.390. The node as a whole takes 4% more, mostly in
the pool's and the network's threads, so the target of no more CPU is missed.

Two gains were left. A merge could start while its inputs are still being verified (22 ms). The
proposer's job could follow its leaves (up to 161 ms on 8 nodes, where no proof is spare), but a busy
prover would then shed it, and so never pay for it.

## Watermarks and prepared votes

A signature counts as released even when only the node's own tally can read it. *Preparing* a vote, which is to sign and prove it early, changes no watermark. Watermarks may be fsynced early, but a source only once it is the lock. The saved lock counts as the source watermark, so a confirm vote needs no fsync.
