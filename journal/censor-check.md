# Checking the rule on omissions against colluding censors

**Problem.** The only censor proposed empty blocks. By reading, one that fills its block with dust could omit everything, and no report said whether a payment had missed a block.

**The adversaries.** `dust_censor` proposes `max_block_payments` payments of its own, which it broadcasts with the proposal or half a slot earlier. `partial_censor` omits one entry node in 4 or in 16. Both vote, and see no omission in each other's blocks. They follow the pre-vote once it has chosen a backup, and do not propose as backups of another censor. Not tested: a censor that also withholds its votes, or that proposes only old dust of a flood.

**The measure** is `honest_entry.proposer_delays`. "No payment is delayed beyond the next honest proposer" has two readings, and the old rule met the weak one although it broke the promise of 5 slots. So the report has both: `past_honest_proposer` counts the payments that missed a slot led by an honest node, and `delayed` those that missed any slot.

**40 real processes** on 12 cores, `scenarios/fleet/{dust,partial}-censors-40.toml`: 13 censors, 7 nodes down, 60 tx/s for 40 slots, blocks of 2,000, `leanvm` proofs. One run each; the ranking differs between runs.

| Censor | Rule | p99 | Delayed, of 9,600 | Most slots | Past an honest proposer | Overdue |
|---|---|--:|--:|--:|--:|--:|
| dust | old | 20.0 s | 2,917 | 4 | 0 | 64 |
| dust | new (5cda8fcd) | 6.1 s | 60 | 1 | 60 | 0 |
| dust | with d29f7958 | 5.9 s | 0 | 0 | 0 | 0 |
| dust, seed 41, 30 slots | with d29f7958 | 5.8 s | 0 of 7,200 | 0 | 0 | 0 |
| partial | old | 15.4 s | 558 | 5 | 0 | 33 |
| partial | new (5cda8fcd) | 7.7 s | 124 | 1 | 0 | 0 |
| partial | with d29f7958 | 8.4 s | 187 | 1 | 0 | 0 |

- The new rule passed over all 15 blocks of dust. But their dust stayed in the pools, and after four censors in a row it was due and filled an honest block. The simulator showed that in 3 of 15 seeds of 12 nodes, and in none of those 3 once a quarter of the block goes to the origins' shares first.
- With that change (d29f7958), a tester's three runs passed. Voters passed over 12, 9 and 8 blocks of censors, and none of an honest node.
- The partial censor gains one slot, because the rule tolerates a small first omission. That is a cost: with at most a sixth of stake down, the old rule gave it none.

**Tests.** `testing/simulator/tests/liveness/censors.rs`. With the old rule, the same scenarios delay 284 to 413 payments with dust, and by 2 or 3 slots without.
