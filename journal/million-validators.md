# From 131,072 to 1,048,576 validators

## The planner's own cost

The planner runs on the replica's thread after each change of the roster. It sorted all validators
and built every candidate tree, which took 61 ms for 65,536 validators on 256 nodes at `opt-level =
1`. Now votes are sorted once and stored as runs of equal stake. Each candidate gets an estimate from
its counts, and only the best `2048 / nodes` candidates, at least 3, are built.

| Validators / nodes | Equal stakes | Zipf stakes |
|---|--:|--:|
| 4,096 / 16 | 3 ms | 3 ms |
| 65,536 / 256 | 5 ms | 17 ms |
| 262,144 / 1,000 | 13 ms | 38 ms |
| 1,048,576 / 4,096 | 50 ms | 111 ms |

The first estimate ignored that early leaves are already done. The right tree then never reached the
three that were built. `slotfin plan` answers for 1,048,576 validators in 1 s (3 s with Zipf stakes),
because it no longer builds and hashes a genesis for each prover count.

## 262,144 validators on 1,000 nodes with 2 cores

The vote round needs a leaf (678 ms), two merges (759 and 735 ms), and 34 verifications on two cores
(680 ms). With hops it ends at 3.11 s in the simulator. A confirm round cannot follow, so the next
slot finalizes, and the p99 is 11.3 s.

Cutting off 30% of stake at 1.1 s into a slot stalled finality for good (lag 13). Smaller networks
with shorter slots did not reproduce this, because their trees are shallower.

- The slot of the cut is lost for most nodes. The median node of the stalled run then voted at
  865 ms, which matches the wait for a lock that a few peers report. The second merge level then
  cannot end by 3,200 ms and is shed. Large vote rounds may now prove until the slot's end. With
  that change alone, the next slot is justified at 3.6 s, and the one after it at 3.1 s.
- Most peers are probed only every 6 s at this size, so relay trees and the next roster still held
  unreachable nodes. The first timeout of a slot now makes a node probe all peers. With
  this, the slot of the cut itself is justified, at 3.43 s.
- An origin serves 32 pulls, which cannot replace a third of a relay tree. It now sends the proof
  again when over an eighth of the tree is dead. This gains only 20 ms here. With 4,096 validators,
  the cut falls just before the broadcasts, and that slot's block is final at 3.27 s instead of 5.51 s.

These three figures come from traces of single short runs, which were stopped before their verdicts.

| One real process, on a busy AMD EPYC | |
|---|--:|
| `slotfin devnet --prepare-only`, with 2 million wallets | 165 s of CPU; `genesis.json` has 107 MB |
| First start, which checks the proofs of possession | 183 s of CPU |
| Later starts | 2.1 s of CPU |
| Memory before any peer connects | 290 to 340 MiB |

## The plan for 1,048,576 validators

Predictions of `slotfin plan --validators 1048576 --provers 4096 --sites 5 --rtt-ms 120`. None was run.

| Slot | Vote tree | Pieces | Justified | Finalized |
|---|---|--:|--:|--:|
| 4 s | 2,011 leaves, 503 merges of 4, 168 merges of 3 | about 112 | 3.9 s | does not fit |
| 8 s | 2,011 leaves, 403 merges of 5, 81 merges of 5 | 55 | 3.9 s | 7.6 s |
| 12 s | 2,780 leaves, three levels of 5 | 16 | 5.4 s | 9.1 s |

What limits it, in order:

1. **The cost of a merge for each signer.** At 0.027 ms each, a job of 795 ms covers at most about
   12,000 signers. A quorum then has at least 60 pieces, however many provers there are. Longer slots
   allow longer jobs.
2. **Dense bitfields.** A piece carries up to 128 KiB of them, so 56 pieces fill a packet, and a
   finality proof takes megabytes on disk and in each receipt. A run-length form would fix that, but
   changes the stored format and needs its own bound on decoded size.
3. **The first start.** Proofs of possession would take 12 minutes of CPU, and the keys and two
   copies of the validator list about 500 MiB.
4. **All-to-all messages** among 4,096 nodes.

Summing public keys is no limit. A proof of 500 signers takes 2.3 ms to check, and even linear growth
from that keeps the 6,000 signers of these trees below the modelled 40 ms.
