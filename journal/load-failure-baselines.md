# Baselines for the three load failures

## Problem

The proof tree, the deadline scheduler and the age checks were built against three reported failures that this code base had never shown. A scenario that passes says little if it would also pass without them. Each failure had to appear on real processes, from a plausible policy and the real prover cost. `docs/load-failures.md` has the commands and the tables.

## Where the baselines are

| Option | Verdict |
|---|---|
| Settings of the production aggregator | Not built: an operator could switch finality off. |
| A Cargo feature | Not built: a workspace build unifies features, so `slotfin` would contain it. |
| A separate model | Not built: it shows nothing about real nodes. |
| A trait object in the replica, created by a `#[serde(skip)]` field of `ProtocolConfig` | Chosen. The node and the simulator already pass that struct along, and needed no change. The replica also gained two calls of `admit_duty`, which the production aggregator always grants. |

## Three adaptations

- A node is ready only after it has finalized a block (R8), so a baseline that never finalizes would never get load. The tree runs until slot 6.
- The transport closes the session of a paused peer and drops old votes by their header, which leaves no backlog. The baseline keeps votes for a node that is not live, and sends them under the current slot.
- With one fixed aggregator, finality would stop *during* the pause, which is another failure. The backlog baseline has a standby, and its test asserts a lag below 15.

## Results

All runs shared 32 cores with builds and simulations, at load averages of 33 to 180. The prover burns thread CPU time, so that lengthens its jobs: 5.1 and 5.3 s against the modelled 4.95 s. It is not the cause of the failures, because they also appear in virtual time, where the same baselines pass at 512 validators or after a 4 s pause.

| Case | Largest lag of the baseline, two runs | Of slotfin |
|---|--:|--:|
| `flat-2000` | 15, 15 | 1, 1 |
| `flat-4096` | 15, 15 | 2, 2 |
| `shared-lane` | 15, 15 | 2, 1 |
| `backlog` | 11, 11 | 1, 1 |

A lag of 15 is the length of the measurement: nothing was finalized. The documented table is the second run. In the first, a few commits earlier, slotfin had finalized 14 of the 15 slots of `shared-lane` by the end of the last.

**Shared lane**, first run. Slot 6 had a block. Slots 7 to 10 had none; all stake voted, and their certificates came 7.0 to 7.8 s after the slot's start. In slots 11 to 20 nobody voted or proposed, although the lanes drained. The tree justified slot 21 in 2.4 s.

The vote pool falls from 100% to 0% in one step, not gradually, because the four nodes have the same load and the same head. The halt lasts because the guard also covers proposals, as in leanSpec issue 1194. Block import does not wait for the lane in this baseline.

**Backlog**, first run. Node 0 proved 16 old slots of 1,152 votes at about 1.55 s each. The first current job waited 20.9 s, and each later one 2 s less, so the queue lasted 11 slots.

## Time to a certificate

At 3ecd8bb on 16 nodes, before [early proving](early-proving.md), as the median and the range of the slots:

| Validators |            Flat, ms |            Tree, ms | Predicted, ms | Error |
|-----------:|--------------------:|--------------------:|--------------:|------:|
|        512 |    635 (633 to 762) |    804 (797 to 918) |           812 |   +1% |
|       1024 | 1030 (1024 to 1033) |    866 (860 to 876) |           859 |   -1% |
|       2048 | 1844 (1839 to 1865) |   921 (917 to 1058) |           937 |   +2% |
|       4096 | 3561 (3523 to 3613) | 1112 (1098 to 1225) |          1094 |   -2% |
|       8192 | 6877 (6840 to 6879) | 1404 (1401 to 1425) |          1407 |   +0% |

The slowest single slot was 13% above its prediction. At 512 validators the flat job over a quorum beats the tree by 170 ms.

A trial on 5 nodes, on a busier machine, was further off: predictions of 840 ms for a measured 977 (-14%) at 512 validators, and 3,052 for 2,939 (+4%) at 8,192.

Each network runs the tree and then the flat job, which saves a start-up for each size. The run with 8,192 validators, whose flat job outlasts a slot, reached a lag of 4. There is one run of each size, with at most 6 slots for the tree and 3 for the flat job; three alternating runs on an idle machine were not made.

## The second run in full

| Case        | Design   | Blocks | Justified | Voting stake | Finalized | Max lag | Largest aggregate | Lane wait | Checks |
|-------------|----------|-------:|----------:|-------------:|----------:|--------:|------------------:|----------:|--------|
| flat-2000   | baseline |  15/15 |      0/15 | 100% to 100% |      0/15 |      15 |      547 in 0.8 s |     0.0 s | FAILED |
| flat-2000   | slotfin  |  15/15 |     15/15 | 100% to 100% |     15/15 |       1 |                   |           | passed |
| flat-4096   | baseline |  15/15 |      0/15 | 100% to 100% |      0/15 |      15 |      547 in 0.9 s |     0.0 s | FAILED |
| flat-4096   | slotfin  |  15/15 |     15/15 | 100% to 100% |     15/15 |       2 |                   |           | passed |
| shared-lane | baseline |   1/15 |      0/15 |   100% to 0% |      0/15 |      15 |     4096 in 5.1 s |     4.9 s | FAILED |
| shared-lane | slotfin  |  15/15 |     15/15 | 100% to 100% |     15/15 |       1 |                   |           | passed |
| backlog     | baseline |  10/10 |      0/10 | 100% to 100% |      0/10 |      11 |     1536 in 2.0 s |    22.3 s | FAILED |
| backlog     | slotfin  |  10/10 |     10/10 | 100% to 100% |     10/10 |       1 |                   |           | passed |

| Column | Meaning |
|---|---|
| Blocks, Justified | Slots with a block; slots with a certificate before their end |
| Voting stake | The stake that voted in the first and in the last slot |
| Finalized | Slots that were final by the end of the last one |
| Max lag | The current slot minus the finalized checkpoint's slot |
| Largest aggregate, Lane wait | The baseline's largest job, in votes and wall time; the longest wait of an aggregation job for the prover |

## The present baselines

A baseline replaces only the aggregator: it proves a slot's votes in one job, and has no confirm round. The `slotfin` binary does not contain the baselines.

| Case | Baseline | What happens | What slotfin does |
|---|---|---|---|
| `flat-2000`, `flat-4096` | The slot's aggregator proves as many votes as fit in 800 ms. | All votes would take 2.5 s or 5.0 s, so it proves 547. No slot reaches two thirds, while every slot gets a block. | Splits the votes over all provers, and merges the proofs. |
| `shared-lane` | Every node proves all 4,096 votes. A proposer waits for its own proof on the same first-come lane. A node whose head is more than 4 slots old neither votes nor proposes. | The lane is busy when the slot starts, so proposals are missed. The head then ages until the guard stops all votes and proposals. The halt lasts although the lanes are idle. | Reserves the proposer's lane. No duty waits for a proof (R12) or depends on the head's age. |
| `backlog` | The live node with the lowest index proves all 1,536 votes. Votes for a node that is down are delivered when it returns, and proved in order of arrival. | Node 1 keeps finality going while node 0 is paused for 60 s. Node 0 then resumes its duty behind 15 old jobs, so finality stalls *after* the pause. | Drops old votes undecoded, and pulls the latest certificate (R13). |

`cargo test -p slotfin-baselines` runs the same cases in virtual time.
