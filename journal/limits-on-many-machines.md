# The wait at the limits of size and load, on many machines

## Questions

1. Where does a slot's time go on 140 nodes of two cores beside faulty relays, withholders and partial faults, and is the p99 at most 8 s after the changes? Surveys and digests start at 132 nodes, and such a node keeps half a core busy, so one machine of 32 cores cannot run them.
2. Where does the time go on 16 nodes of 8 cores at 100,000 tx/s and in an overload of 300,000? The nodes alone need 128 cores and 100 GiB.
3. Once 140 nodes pass and the simulator has predicted it: what is the p99 of 1,000 nodes through a cut at peak load?
4. If 140 nodes do not all pass: do the changes to large networks help or harm at a cut at peak load? Direct broadcasts end at 256 members, so 280 are about the fewest with the paths of 1,000. The first pair of runs lost its load generators, so a second has more of them, and the steadiest machines.

## Method

Each node had a virtual machine of its own, with AMD EPYC cores and IFMA. Tunnels on those cores carried the traffic, and the nodes injected the delays. Phases are from all nodes' `/v1/slots`, threads' times from `schedstat`, and the shares of computing and waiting from `scripts/profile-phases` on seven or eight nodes. A machine is *starved* if its host took over a quarter of its CPU time. Times are ms after the slot's start.

The 140 nodes have 4,096 validators, `stake = "zipf:0.4"`, `placement = "zipf:0.3"`, three sites 60 ms apart, `entry_skew = 0.8` and 3,000 tx/s. A quarter of stake runs `faulty_relay` or `withhold` for 36 of 80 s. The 230 s of *partial faults* give 25 to 30% of stake uplinks of 20 Mbit/s, then 100 ms with 5% loss, then no links among itself, then five pauses of 2.5 s, and last a one-way cut.

## 140 nodes

The limit is about 6.3 s: a wait of up to 4 s for the slot, 200 ms for the acknowledgement, and finality at 2.1 s. Slots without payments are final at about 2.0 s, and healthy ones under load at 2.6 s.

| Faulty relays at dd5efdf8, median slot of seven nodes | Half | 90% | Last | Until the 90% |
|---|--:|--:|--:|---|
| Proposal | 68 | 76 | 87 | computing 77%, waiting 21% |
| Validated | 135 | 181 | 192 | computing 73%, waiting 24% |
| Voted | 185 | 192 | 241 | computing 62%, waiting 37% |
| Justified | 1,854 | 1,967 | 2,001 | computing 57%, waiting for provers 39% |
| Final | 2,987 | 3,159 | 3,197 | computing 66%, waiting 31% |

No phase waited for a disk, and a node sent 24 to 46 Mbit/s. The last of all 140 nodes is 0.5 to 4 s after the median. Between 8 and 20 machines were starved in each run of a5d8fbb or 4227ba5. The runs of 38c8c277 had steadier machines, with 3 and 8.

| p99, s | dd5efdf8 | The pool's changes, 78d66caf | And aggregation's, a5d8fbb or 4227ba5 | 38c8c277 |
|---|--:|--:|---|--:|
| Faulty relays | 8.53 | 7.69 | 7.13, 7.03, 7.02 | 6.65 |
| Withholders | | 8.93 | 7.58, 7.29, 7.24 | 7.13 |
| Partial faults | | 10.23 | 10.82 | |

Runs of 0.2.0 had 14.5, 12.0 and 11.2 s with overdue payments; [the loop of omissions](bug-proposals-suppress-reports.md) did not start in our one run of dd5efdf8. No run here had an overdue payment. Both runs of partial faults exceeded the lag limit, on three and two nodes, all starved.

| A typical slot of the fault, as half / 90% / last of 140 | Validated | Justified | Final |
|---|--:|--:|--:|
| Faulty relays, dd5efdf8 | 321 / 599 / 2,391 | 2,696 / 2,886 / 6,472 | 3,961 / 4,084 / 7,815 |
| Faulty relays, a5d8fbb | 122 / 192 / 584 | 1,684 / 1,872 / 2,192 | 2,757 / 2,975 / 3,502 |
| Withholders, 78d66caf | 294 / 382 / 1,858 | 2,815 / 3,244 / 4,394 | 4,409 / 4,708 / 5,427 |
| Withholders, a5d8fbb | 124 / 181 / 344 | 1,635 / 1,793 / 2,468 | 2,601 / 2,878 / 3,646 |
| Loss, a5d8fbb | 357 / 1,056 / 2,453 | 3,562 / 4,312 / 5,273 | 6,323 / 6,999 / 8,704 |
| Pauses, a5d8fbb | 202 / 370 / 1,886 | 2,678 / 4,958 / 6,374 | 4,949 / 5,845 / 7,865 |

In the last run of partial faults, voters passed over three honest blocks, in the phases of loss, disconnection and pauses, and demoted nobody.

### What stands in the way of the partial faults

A p99 of 8 s allows about one slot that is final after 5 s. The loss has seven late slots, and the pauses seven; the other phases are final by 3.6 s.

Under loss the machines are saturated: 11% idle instead of 53%. A node's network thread takes 1,050 ms a slot instead of 479, its verifiers 972 instead of 550, and its pool 516 instead of 222. Lossy nodes keep their jobs and relays, so we infer that rounds end on fallbacks, which cost every node. The simulator has 3.1 s for that phase.

| The loss alone, one run each | p99, s | |
|---|--:|---|
| 4227ba5 | 12.4 | |
| With UDP blocked | 11.9 | We had blamed coded datagrams. But a node sent only 260 to 550 a second, so they are hardly used there. Why is not traced. |
| No duties for peers whose round trip has grown by 170 ms (fc5d92c3, removed in 9702677e) | 14.3 | Nodes disagreed on those peers, and so on the proposer. |

Next, a lossy node should say so in its status, so that all agree, and the datagrams should take its paths.

## 280 nodes through a cut

`nodes-1000-validators-4096.toml` with 280 nodes and 72 s: the burst from 20 to 36 s, and the cut from 25.1 to 53.1 s. Its p99 has fewer healthy slots than that of the whole file.

The first pair had about 50 starved machines, so with the cut over a third of stake was faulty. dd5efdf8 had a p99 of 18.3 s and 113 overdue payments. 53a1e01 was worse: its three generators fell behind, and 22,799 payments were never acknowledged. Both exceeded the lag limit. The following runs had eight generators and the steadiest 280 of 325 machines; 10 to 23 were starved in the first two. All passed.

| In this order, one run each | p50 / p99, s | Final: the cut, and the next four slots |
|---|--:|---|
| All changes, 53a1e01 | 7.2 / 13.7 | 4,529, 8,032, 7,670, 6,966, 5,843 |
| None, dd5efdf8 | 6.2 / 10.7 | 4,805, 5,495, 5,681, 4,365, 3,389 |
| Without second provers and deferred probes | 6.7 / 10.9 | 5,097, 6,617, 6,208, 5,474, 4,611 |
| Without any of [the changes to the rounds](waits-at-a-cut.md) | 7.0 / 12.3 | 5,586, 7,362, 6,602, 5,849, 4,797 |
| Without second provers, deferred probes and [growing samples](lossy-relay-trees.md), 38c8c277 | 6.3 / 10.9 | 4,530, 6,581, 5,292, 5,027, 3,877 |

The p99 before the cut was 6.8 to 7.0 s in all. **The simulator's predicted gain was a loss**, so we kept the last row, which equals the old code. Single runs cannot rank the three removed changes, and the noise may be over a second.

After the cut the median machine is 12 to 28% idle, the busiest not at all, and a bare quorum needs those. So a rule that spends CPU time or packets to save a wait loses. Only less work for each batch and packet can help: the network's and the pool's threads take 1,300 to 1,450 ms of that slot.

**1,000 nodes were not run**, because the partial faults miss their target and the simulator has not predicted these runs.

## The national load

One run each. The limit is about 5.2 s. The first run had up to three starved machines at a time and the second none, so they do not isolate the code's gain.

| Blocks of over 300,000, median slot of eight nodes | dd5efdf8: half / 90% / last | 5007e605 | Until the 90%, 5007e605 |
|---|--:|--:|---|
| Proposal | 211 / 220 / 227 | 181 / 192 / 195 | computing 94% |
| Validated | 402 / 466 / 532 | 348 / 400 / 468 | proving 85%, other computing 15% |
| Voted | 476 / 505 / 538 | 396 / 417 / 469 | proving 94% |
| Justified | 1,638 / 1,648 / 1,676 | 1,482 / 1,494 / 1,511 | proving 78%, other computing 21% |
| Final | 1,941 / 1,968 / 2,020 | 1,732 / 1,756 / 1,840 | computing 80%, proving 18% |

| | dd5efdf8 | 5007e605 |
|---|--:|--:|
| p99 of the run, s | 13.3 | 6.13 |
| Lag behind the clock | 4 | 1 |
| p99 of a refusal, s | 1.73 | 0.88 |
| Attempts with 504 | 710,538 | 72,131 |
| Finalized a second in the overload | 176,000 | 140,000 |

The tail set the first p99: one node of 16 that [stayed a slot or two behind](lagging-nodes.md), while the median node saw 5.9 s.

**200,000 a second is missed by 30%, and the rate is lower than before.** Admission now [follows the slowest member](overload-on-uneven-machines.md), and reaches only 65 to 85% of its rate. In the overload the median machine was 41% idle and the busiest 17%. Without its proofs, a node spends about 24 µs on a payment at 100,000 tx/s there, of which 11 are peers' batches. The later [larger groups](heavy-load-groups.md) have not run on these machines.
