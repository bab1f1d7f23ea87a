# Checks that a short fault cannot switch off

## The problem

Three rules of `eacad40` let a run pass while it broke a promise.

| Rule | What it hid |
|---|---|
| A node that rejoins the quorum is unchecked for 4 slots | `proposer-cuts-masked.toml` cuts each node off for 1 ms every 12 s. It passed with "lag 1" and a p99 of 38.4 s |
| Any delay, loss, skew, slow prover or Byzantine node excuses all lateness in a random seed | 24 of the 64 default seeds could not fail on lag, and neither could the regression seed 2407 |
| A check lists 20 violations, and a test accepted "more violations are not listed" | 20 late payments could hide a wrong balance |

## Exemptions

| Option | Result |
|---|---|
| None | Fails every node that returns from a long pause, before it can have read a packet |
| As long as the last absence | A 1 ms cut just after a 60 s pause would cancel the pause's 4 slots |
| **A balance** that grows while the node is away, up to 4 slots, and falls while it is in the quorum | The exempt time never exceeds the time away |

The first two were rejected by argument. With the balance, the same masked run at `497aa91` fails with lag 9; the mean node is checked for 99.4% of the time.

The timeouts had the same fault. "Ready within 10 slots", "a ready status every 3 slots" and "a vote every 5 slots" each restarted with a node's span in the quorum, so cuts of 1 ms reset them. They now accumulate.

Quick restarts of one node after another can still exempt all nodes at once, because each is exempt until it is `ready`. The network's lag is therefore checked by itself: a quorum member's head and clock against the latest finality that any honest node has reported. A node that is catching up cannot raise it, so it needs no exemption.

One gap remains by design. An outage of 1 ms gives the network its 4 slots of recovery, as the promise does. `lag_checked_share` shows how much of a run that leaves.

## Honest and connected

A seed's verdict now uses the same timeline as a scenario. A degraded or Byzantine node leaves the quorum, and the others are held to the limits if they still have two thirds. A slow prover or uplink removes nobody, because shedding and refusing are the promised responses. A one-way partition separates its sides, because a quorum needs both directions.

I expected many degraded seeds to fail. In 2,000 seeds at `839326f`, before the new R7, three failed on lag:

- Two restarted a node while exactly a third of stake was away. The old checker had an exception for this halt; the new R7 ends it.
- One was the simulator's fault. A handshake that began under a delay of 1.5 s took its four round trips at that delay, though the fault ended 0.8 s later.

All three are in `scenarios/regressions/`, and fail at `497aa91`.

## Acknowledged payments

The 5 slots are consecutive: a flapping quorum could otherwise use them up during recoveries. The clock starts at the first acknowledgement of a node that is never Byzantine, and stops when any honest node reports the block.

Every scenario file passed once acknowledgements were replicated, but 14 of those 2,000 seeds failed. Three of the four that I shrank need only kills: the holders restart and lose replicas that were only in memory, and the entry node fails as they return. That was a fault of the system, and holders now write a batch to disk before they confirm it (`4f66b2a`).

One case is exempt, because no replication to a third of stake covers it: disks are lost around an outage, and those nodes and the absent ones may be all of a payment's holders.

## Slow uplinks in random seeds

With 2% of seeds on 20 or 50 Mbit/s and a burst, 8 such seeds among the first 1,600 failed, most in catch-up. My first guess, flow control, was wrong for five. The simulator samples payments, and at scale 45 a download part of 2,048 payments was 14 MB on the link, while its window and timeout assumed 320 KB. Parts now shrink with the scale (`c7d2822`). Seeds 24, 364 and 643 still failed at that commit, all at 20 Mbit/s. At `0de3695` only 643 does, where proofs take half of the busiest uplink.
