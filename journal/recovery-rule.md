# A fork in recovery, and the rule that replaced it

## Problem

R7 counted each peer's lowest answer, whenever it was given. The fault model bounds the stake that is recovering at one instant, so answers from different moments can all come from nodes that had just lost the lock. With seven equal nodes, at most two recovering at once:

1. Nodes 0 to 4 finalize B. Nodes 5 and 6 have not seen it.
2. Nodes 0 and 1 lose their disks. Node 0 hears of no lock from 1, 5 and 6.
3. Node 1 recovers. Node 2 loses its disk and answers too, so node 0 completes R7 without the lock.
4. Node 1 loses its disk again. Nodes 0, 1, 2, 5 and 6 finalize B′.

R6 already had a second exchange for the same reason. We had assumed that R7 needed none, and the 4-node model agreed, because there only one node can recover at a time.

We reproduced it twice before changing the rule. In the simulator, the trace ends with node 3 exiting on conflicting finality at height 9. The test takes each step only while the fault model allows it: a fixed schedule would have three nodes recovering under the new rule, and would then fork any rule. The new model finds no fork with the old rule on 6 equal nodes (19 states), and one on 7 (about 1,500 states).

## The rule

Answers count together only if their processes all ran when one nonce was sent. That quorum shares a third of stake with R6's quorum, and less than a third is faulty at that instant. So a plain quorum is enough. That also ends a halt: with 2 of 6 nodes down, a restarted third node stayed `recovering`; the test now has it `ready` within 3 slots.

| Option | Result |
|---|---|
| A list of open challenges, as in `Witness` | Not built. R7 waits for a sync between the answers and their counting, so a bounded list evicts the challenge that would succeed, and a peer that keeps changing its boot id forces new ones. |
| For each peer, the range of nonces from learning its boot id to its last counted answer | Chosen. Every periodic probe is a challenge, memory is constant for each peer, and completion is one sweep over the ranges. |

Each peer has one pending answer that a higher lock does not replace, so a slow node does not chase the chain. Periodic probes are up to 6 s apart in a large fleet, so a node also asks again at once when it knows a quorum's boot ids.

## The model

Boot ids and wipes are unbounded, so three reductions make the space finite:

- Only one recovery has messages at a time. The first recovery that ends without the lock is enough for a violation.
- States are hashed with their nodes sorted, and with "has restarted since its last answer" in place of boot ids.
- Answers arrive at once. A late one counts for fewer nonces.

It runs the production `Recovery`. No recovery completes without the lock in any of these:

| Stakes | Disk losses | Nonces | States |
|---|---|--:|--:|
| 7 equal | undetected, below a third at once | 2 | 67,091 |
| 7 equal | the same | 3 | 9,522,194 |
| 7 equal | the same, with a liar | 4 | 21,657 |
| 1, 1, 1, 2, 2 | undetected | 3 | 23,622 |
| 1, 1, 1, 1, 2, 2, 3 | undetected | 2 | 958,831 |
| 1, 1, 1, 1, 2, 2, 3 | undetected, with a liar | 2 | 17,268 |
| 1, 1, 2, 3 | detected, any number at once | 2 | 153,039 |
| 5 equal | detected, any number at once | 2 | 141,641 |

Each ablation falsifies the inputs of `Recovery`, and must reach a quorum that signs without the lock:

| Left out | Forks on |
|---|---|
| The second exchange; the common nonce; boot ids; fresh answers; the full quorum | 7 nodes |
| Holding the reported lock; the peers' flags; the node's own flag; a flag that survives restarts | 4 nodes |

We expected replayed answers to fork 4 nodes too. They do not in this model, for the reason that hid the original fault.

## Limits

The model starts from R6's result and has one lock round. The new-network rule is covered by unit and process tests only.
