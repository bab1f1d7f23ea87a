# Fault runs, and what the failed ones showed

## Failures

| Run | Failure | Cause and outcome |
|---|---|---|
| `third-down.toml`, 15 nodes on 8 cores, 4b257b6 | Two restarted nodes never became ready | A node could not bind its port: the host's ephemeral range began at 16,384. Automatic ports are now below that. |
| `small-hosts.toml`, 24 nodes on 8 cores, 5e1ff78, 1 run of 3 | Lag 4 on three restarted nodes | Sync took 15 s, and they became ready at slot 30 with the checkpoint of slot 26. Readiness now needs a checkpoint at most 2 slots old (8622cee). This only narrows R8. Three runs then passed. |
| `one-way.toml`, 16 nodes on 8 cores, 8622cee, 2 runs of 3 (0 of 3 at 5e1ff78) | Lag 4 to 7 on two or three nodes, until up to 35 s after a heal | Each node had half a core, and [certificate pulls fed on themselves](starved-nodes.md). On 32 cores, shared with a second network, three runs passed with lag 1. |
| 64 machines with a third cut off, 4645562 | Finalized heights fell from 60 to 0 before time 0 | An error of the run: the client had started while the previous network was still up. Its p99 was 7.45 s. A clean run passed. |

## Every fault file at b58497f

The files as committed, each run on eight 4-core machines with `slotfin scenario host`. Sixteen such groups ran side by side, and these are all of their runs. Lag includes clock lag; lag and recovery are maxima, in slots.

| File | Passed | p99, s | Lag | Recovery |
|---|--:|---|--:|--:|
| bad-disks | 3 of 3 | 15.7, 17.0, 15.8 | 1 | 1.78 |
| byzantine-equivocate | 3 of 3 | 14.0, 14.1, 29.6 | 3 |  |
| byzantine-false-status | 3 of 3 | 6.3, 6.2, 6.4 | 1 |  |
| byzantine-invalid | 3 of 3 | 6.7, 6.6, 6.9 | 1 |  |
| byzantine-replay | 3 of 3 | 7.2, 7.1, 6.8 | 1 |  |
| byzantine-withhold | 3 of 3 | 6.7, 6.8, 6.6 | 1 |  |
| clock-skew | 3 of 3 | 6.7, 6.8, 6.8 | 1 |  |
| delay | 3 of 3 | 6.9, 7.0, 6.9 | 1 |  |
| kill-all | 3 of 3 | 21.1, 20.9, 20.6 | 1 | 2.09 |
| long-pause | 3 of 3 | 7.0, 6.9, 6.8 | 1 |  |
| loss | 3 of 3 | 6.3, 6.6, 8.5 | 2 |  |
| one-way | 3 of 3 | 6.3, 6.4, 6.3 | 1 |  |
| partition | 3 of 3 | infinite, infinite, infinite | 1 | 1.21 |
| regions | 3 of 3 | 6.7, 7.0, 6.8 | 1 |  |
| rolling-restart | 1 of 1 | 6.2 | 1 |  |
| slow-provers | 1 of 1 | 6.1 | 1 |  |
| small-hosts | 3 of 3 | 5.8, 6.0, 6.1 | 1 |  |
| third-down | 3 of 3 | 6.3, 7.4, 6.3 | 1 |  |
| uneven-fleet | 3 of 3 | 6.5, 6.8, 6.7 | 1 |  |

`partition` has no quorum for 60 s, as long as a payment is valid, and `bad-disks` and `kill-all` stop every node. The 29.6 s of `byzantine-equivocate` was not traced. In an earlier run with 18.6 s, equivocating proposers split two votes, and an empty block won the second.

Before that, at 6c894b5, fourteen of these files passed once each on two 8-core machines.

On 16 machines under the customer's load, real partitions (5 nodes, then 8) and power loss (5 nodes, then all) passed all five checks, with lag 1. No payment was refused or expired, and the slowest recovery took 2.04 slots.

## Three networks on one machine

At 42baf81, third-down, partition, long-pause, bad-disks and regions each passed three times in a row while three such networks shared 32 cores. Lag stayed at most 3. Most slots of the worse runs fell back to raw votes or leaves, and the p99 of third-down was 11.9, 7.8 and 7.7 s, against 5.9 s alone. Recovery from the partition took 1.83, 1.24 and 1.28 slots.

## One hour

At 54d1e39, 16 machines of 2 cores ran at 3,000 tx/s with a kill, a pause, a partition and two wipes in each quarter. One machine was lost for good after 47 minutes; no node had reported more than 547 MiB. Two later faults thus left no quorum, and 18,287 payments were refused. The checker passed with that loss entered as a fault. Its p99 rose from 6.31 to 6.50 s over the quarters, and its memory from 202 to 208 MiB, which looked like drift. The [repeat at b58497f](earlier-figures.md#one-hour) shows none. Its peak of 665 open files was not traced.

On one machine at b58497f, two nodes that were wiped at 5 minutes were ready after 4.4 s.

## The independent checker

At 8622cee, ten runs with 8 nodes on 8 cores passed, with a lag of at most 2 and a recovery of at most 2.4 slots. Their seeds were 510454042, 382361052, 562696386, 630713550, 851231211, 823792648, 279327427, 680254824, 179108733, 341462852.

Ten further runs with 8 nodes on 8 cores passed at 5e1ff78, with a lag of at most 2 and a recovery of at most 3.49 slots. Their seeds were 258703302, 318537054, 617973503, 865360711, 696824997, 812256899, 649075728, 170987953, 48973400 and 173681483.

The runs before those were on a 32-core machine that other work overloaded, so the latencies are only
indicative. The first two have the full size; the others have 64 validators, 20,000 wallets and 200
or 300 payments a second. The four-node runs were confined to two cores. Lag and recovery are
maxima, in slots.

| Commit | Seed | Nodes | Load, s | No quorum, s | Mean load average | p50, s | p99, s | Lag | Recovery | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 4cfdc6b | 332644227 | 16 | 240 | 0 | 101 | 5.9 | 13.4 | 3 | | pass |
| 4cfdc6b | 332644228 | 16 | 240 | 13 | 100 | 5.4 | 32.4 | 2 | 2.1 | pass |
| 4cfdc6b | 99070873 | 10 | 150 | 22 | 210 | 4.6 | 36.8 | 1 | 2.0 | pass |
| 4cfdc6b | 929266701 | 10 | 150 | 23 | 210 | 4.3 | 34.0 | 1 | 1.3 | pass |
| 4cfdc6b | 3968509 | 10 | 150 | 0 | 210 | 3.9 | 6.3 | 1 | | pass |
| 4cfdc6b | 90131848 | 7 | 120 | 9 | 146 | 4.0 | 17.4 | 1 | 1.5 | pass |
| 4cfdc6b | 627691185 | 7 | 120 | 15 | 146 | 4.1 | 24.8 | 1 | 1.1 | pass |
| 4cfdc6b | 525114548 | 7 | 120 | 0 | 146 | 3.6 | 6.0 | 1 | | pass |
| 4cfdc6b | 740357940 | 4 | 60 | 4 | 153 | 3.9 | 16.7 | 1 | 1.5 | pass |
| 926a446 | 932379938 | 7 | 90 | 23 | 82 | 4.2 | 31.6 | 1 | 1.0 | pass |
| 926a446 | 927008803 | 4 | 60 | 23 | 82 | 10.0 | 34.0 | 1 | 1.2 | pass |
| development build | 640252193 | 5 | 40 | 24 | 150 | 23.2 | infinite | 1 | 0.9 | failed `admission` |
| development build | 589031446 | 5 | 40 | 13 | 150 | 4.6 | 24.4 | 1 | 1.5 | failed `admission` |
| development build | 547007033 | 5 | 40 | 13 | 150 | 4.6 | 19.9 | 1 | 1.3 | failed `admission` |

Each full-size run had 24 or 25 faults and 964,000 payments, and checked about 1.1 million statuses,
72,000 balances, 548,000 signatures and 980 receipts.

The three failures were an error in the API manual. Nodes refused 35 payments as `expired` during
their expiry slot, which the manual allowed only after it. In every case the node had already
finalized that slot's block, so the refusal was right. The manual and the check now have that rule,
and the three histories pass it.
