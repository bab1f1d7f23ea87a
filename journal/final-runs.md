# Runs on real processes after the pre-vote, the mempool and epochs

[Performance](../docs/performance.md) has the current figures. This entry has what the runs found,
including the failed ones. All used separate 8-core machines unless stated.

## Faults that the simulator had not shown

| Run | Result | Cause | After the fix |
|---|---|---|---|
| `byzantine-flood`, 9bf367d | honest p99 16.0 s, lag 7, 1,129 MiB | The simulator charges no CPU time for payment signatures. | e23adc9: 7.5 s with 2 overdue payments. ed27ad2: 7.8 and 8.2 s, none overdue. |
| `capacity-150000`, b24f875 | 98,781 tx/s, 1.6 million overdue, 42,377 expired | Admission assumed the block limit, but large blocks lost their slots to backups. | 82,280 tx/s, none overdue |
| `grow`, b24f875 | every node refused the change | The HTTP framework's default body limit of 2 MB | p99 7.23 s (1bd7f14) and 7.38 s |

At 150,000 tx/s, a payment takes 2.5 to 4 µs from execution to fsync, mostly on one thread, while half
of the cores are idle. Huge pages gave 106,583 tx/s against 98,781 in one run, and were not adopted.

## The simulator is optimistic at size

`validators-65536` has a p99 of 7.35 s in the simulator and 10.86 s on 256 real nodes. The first
release had 10.33 s with one machine for each node. The gap is not profiled.

A 70 s version of `nodes-1000-validators-4096` on 250 nodes (1bd7f14):

| Cores for each node | Machines busy | p99 before the cut | Over the run | Acknowledgement p50 |
|--:|--:|--:|--:|--:|
| 2 | 53% | 6.83 s | 10.6 s, passed | 355 ms |
| 1 | 83% | 20.7 s | failed | 755 ms |

With one core, acknowledgements came close to the clients' timeout of 1 s. Their retries made 2.2
million unanswered attempts of 280,000 payments.

## 1,000 nodes

Two attempts at 2a53b58, with four nodes on each machine, gave no latency figure.

1. The nodes were ready 39 s after their start, one second after the chosen time 0. The four nodes of
   one machine never reached a quorum; that was not traced.
2. Without that machine, all 1,000 were ready, and finalized each empty block 3.9 to 4.9 s after its
   slot's start. Under load, the one machine of the load generator saturated and lost contact with
   about half of the others, and the run was stopped after 45 s. Two of its first loaded slots had
   split votes. A node used about 290 MiB, and its machine was 58% busy.

The target of 7.2 s needs finality within 3.2 s, so it would have been missed with any client. The
next attempt needs a load generator on several machines. 262,144 validators ran only in the simulator.

## Sweeps

Before the [sweeps of fe319eb](scenario-series.md#sweeps), f44edff and e7a23e4 ran 13,840 random
seeds and 70,600 search runs. Thirty seeds failed, mostly on slow uplinks; none had conflicting blocks
or signatures. The search found no violation: lag 2, and a p99 of 10.9 s at 300 ms RTT.

The account flood had a p99 of 8.9 s at 97feebd on a saturated machine, and 5.76 s at ed27ad2.

## Still failing at ed27ad2

- `catch-up`, one of two runs: lag 4 on one returning node for 0.4 s. See [catch-up](catch-up.md).
- Black-box seed 103806367: a node with a 2 Mbit/s uplink returned from a pause and made no sync
  progress for 20 s. Probably its own proofs, which have priority under the injected cap, starved its
  block requests. Requests are small and could use the control connection.
- Three black-box runs with 17 nodes on 8 cores (e23adc9, load average 90) broke time limits and gave
  no wrong answer. Afterwards the runner was changed to skip targets beside nodes that are not ready,
  and the ten runs in the manual used it. That change is reverted, and so is the exclusion of slow
  uplinks from `--changes` seeds, of which 3 in about 530 had failed. Neither failure is fixed.
- A joiner that a pending change gave one index cannot start if a replacement gives it another, until
  its data directory is emptied. This was found by reading.

## Passed at ed27ad2, besides the rows in the manual

`bad-disks`, `byzantine-false-status`, `-invalid`, `-replay` and `-withhold`, `clock-skew`, `delay`,
`kill-all`, `loss`, `one-way`, `partition`, `rolling-restart`, `slow-provers`, `small-hosts` and
`uneven-fleet`: once each, with lag 1 and no overdue payment. In `partition`, 931 payments expired around
the time without a quorum. `soak` did not run.

Six 2-core machines at 3,000 tx/s had a real partition of two, a power loss of one and then of all.
Every check passed, all 450,000 payments were finalized, and recovery took 2.04 slots.

## An hour at cb8c2c2

`soak.toml` [passed](../docs/performance.md#one-hour) on 18 cores of a machine with IFMA, which is too few for 16 provers: 509 of 900 slots were justified on merged proofs. Simulations ran on the same cores at idle priority for the first 50 minutes, and the test suite and a second network on the other 14 cores during the second and third quarter. That probably explains the third quarter's p99 of 6.48 s; the last quarter's is still 0.25 s above the first's. The median of the periods' p99 was 6.04, 6.07, 6.19 and 6.01 s. The median node's memory was flat from the third quarter, and the highest peak rose by 39 MiB; we did not trace that.
