# A pacemaker for slow rounds (rejected)

## Problem

At 353a9c9, one random scenario in 400 broke the lag limit with a connected quorum, and most had slow
uplinks. Rounds are tied to the slot clock: a round that misses its slot loses its queued proofs (R13),
and the next slot starts again from nothing. The first guess was that this coupling is the common cause,
and that rounds should advance by progress, as the pacemaker of a partially synchronous protocol does.

## Sorting the failures

The 48 failing scenarios of seeds 800000..810000 ran under other seeds, because a new seed alone makes
almost half of them pass. Each experiment removed one suspect. Cells are failing runs in the simulator.

| Group | Scenarios | Baseline | The scheduler knows the true rate | No wait in R7 | R13 keeps 4 slots |
|---|--:|--:|--:|--:|--:|
| Slow uplinks, mostly proofs | 24 | 14 | **2** | 11 | 14 |
| Slow uplinks, a burst or flood of payments | 13 | 7 | 6 | 5 | 8 |
| Fast links, restarts | 11 | 6 | 6 | **2** | 6 |

Keeping old proofs changes nothing. The causes are a sender without back-pressure (half), blocks that
name payments which the voters lack (a quarter), and the wait in R7 (a quarter).

## The prototype

Commit 55bcaf9 holds it, on top of the first back-pressure prototype, and eb689b6 removes it.

- A round stays open while a reachable quorum has signed it.
- R13 keeps four slots, and no round is shed.
- A confirm vote precedes each skipped slot.
- A status with a newer lock cancels the queued copies of older proofs for that peer.

| Failing runs | Baseline | Pacemaker alone | Back-pressure | Both |
|---|--:|--:|--:|--:|
| The 48 scenarios under two other seeds, of 96 | 51 | 52 | 34 | 36 |
| 12 known-issue files under 4 seeds, of 48 | 28 | 30 | | |

The last two columns used an early version of the back-pressure. The pacemaker does shorten a stall:
the worst lag falls from 17 to 9 slots at 3 Mbit/s, and from 18 to 8 with fsyncs of 2 s. Both are still
far above the limit of 3.

## Why no pacemaker can keep the limit

R4 finalizes slot `s` only by round `2s+1` or `2s+2`. If a round takes `T`, longer than a slot,
consecutive rounds drift until a slot is skipped, and the round after a skip finalizes nothing. With a
confirm round in each cycle, finality advances once in `2T`, to a checkpoint that is `2T` old. The lag
thus reaches about `4T` divided by the slot, not the `2T / slot + 1` that we had expected. A lag of 3
needs `T` of at most one slot, and then the slot clock is a sufficient pacemaker.

## Smaller variants that failed too

| Attempt | Failing runs |
|---|---|
| Pre-vote an earlier block after 2 s without agreement | 9 of 32 with bursts or floods, against 11. It only turns clock lag into head lag. |
| The same, and no backup proposal during an import | 12 of 32 |
| On limited links, propose only widely held batches | 10 of 32; 8 with a threshold of two thirds and the earlier block |
| Longer input timeouts for mergers | 4 of 4 with 40 nodes, as before |

Sending a lagging node only the newest certificate was not tried.

## Decision

Keep the slot clock, and make rounds fit it: the sender must know its link's rate before it plans.
