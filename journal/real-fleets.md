# Large networks on real processes

## Question

At 512 nodes with a cut, real processes had a p99 of 10.84 s where the simulator had 8.08, and no real run of 1,000 nodes has given a latency. What do real nodes spend that the simulator does not charge, and does a real network of 1,000 survive a cut at peak load?

One machine of 32 cores cannot answer this. A node of such a network keeps about one core busy, and what is in question is how its threads compete for two. 256 nodes are the smallest network in which digests, relay trees and merged proofs all carry their full load. They come first; 1,000 follow only if that run passes.

## Method

`nodes-1000-validators-4096.toml` with 128 s of load, the burst at 52 s and the cut at 57.1 s, once for each size. Four nodes share a virtual machine of eight AMD EPYC cores with IFMA. Each node and its `scenario host` are confined to two of them. Tunnels that use the same cores carry the traffic, and the nodes' own fault injection adds the regions' delays. The hosts took a median of 4% of the machines' time, and up to 48%. Threads' times are from `/proc/PID/task/*/schedstat`.

## 256 nodes

A development build of the digests passed with lag 2, and finalized all 480,000 payments. The p99 was **6.68 s before the cut and 7.90 s over the run**.

| Median ms after the slot's start | Validated | Voted | Justified | Final |
|---|--:|--:|--:|--:|
| No payments | 75 | 155 | 1,380 | 2,200 |
| 3,000 tx/s | 125 | 210 | 1,580 | 2,540 |
| The slot of the cut, at 9,000 tx/s | 203 | 308 | 2,362 | 3,590 |
| The next slot | 528 | 1,501 | 2,867 | 4,187 |
| The one after | 284 | 485 | 2,041 | 3,072 |

| CPU ms of a node in a slot | Verifiers | Pool | Network | Peers' batches | Replica |
|---|--:|--:|--:|--:|--:|
| No payments | 554 | 5 | 216 | 0 | 84 |
| 3,000 tx/s | 547 | **543** | 456 | 462 | 84 |
| 9,000 tx/s | 550 | **714** | 501 | 787 | 85 |

The nodes used 30% of their cores, yet their threads waited for a core about as long as they ran, because a slot's work comes at once.

**The pool's thread is the surprise.** It takes 45 µs a payment, against 1.8 on four nodes, and at the priority of consensus. Its cost is for each batch, and with many origins a batch holds one or two payments. The simulator samples payments, so it hardly has batches. A profile of 200 simulated nodes with every payment put a third of that thread in the pass over all batches that runs 32 times a slot, and a sixth in inserting into the catalog.

No root proof met its deadline. Finality does not wait for it.
[The passes are cheaper now](pool-thread-many-origins.md), which was not timed on real nodes. The simulation of this scenario was not completed, so the difference to the simulator is not measured.

## 1,000 nodes

**The run gave no latency: the network did not start.** Commit 9546d35 ran on 250 machines, without any payments. These observations are of one node and its machine.

| | With UDP, for 150 s | With UDP to the peer ports blocked |
|---|---|---|
| Sessions lost in 10 s | 52 to 181, mostly by timeouts | 7 to 12 |
| Sessions, of 999 | about 795 | about 935 |
| The machine's packets received in a second | 47,000, half of them coded datagrams | 27,000 while finalizing |
| TCP's round trip: 10th percentile, median, 90th | 21, 489, 1,536 ms | 49, 452, 1,125 ms |
| Finality | none | 7.7 to 11.7 s after the slot's start |

The idle round trip was 3 ms, and the machines were 55% busy. So the queues were in the tunnels, one of which carries the 16,000 connections of a machine's four nodes. With this layout the links limit the result, and the load was not started.

**Coded datagrams made the congestion worse.** A queue both lengthens a path and drops packets, which is exactly what started the coding. A small message then takes four datagrams and a report, and TCP too after its timeout. The node had 12,658 coded chunks delivered and 30,846 timed out, and had sent 302 MB. The rate limit of a connection does not help, because each of a thousand sends little.

The comparison is not clean. The scenario's cut began 4 s before UDP was blocked, and finality started about 15 s after it healed; the columns leave out that period. The network might have started by itself.

**Change.** A path is now coded only if it is long without its queue, and the queue adds at most 50 ms or half. It costs nothing on lossy links: in three alternating runs of `scripts/bench-lossy-links` for 40 s, no attempt failed, and the p99 was 6.75, 6.72 and 6.80 s against 6.75, 6.72 and 6.74. A run on a machine with a load of 132 had 161,944 504s, and no control. The rule is tested on the state machine, but **not on a congested network**. The simulator has no such queue.

The simulator passes this scenario, shortened to 76 s, with lag 2 and a p99 of 6.63 s before the cut and 7.40 s over the run (5.98 and 6.79 s on four cores). It charges neither the tunnels nor the pool's cost for each batch.

**Next.** Reproduce the collapse with `scripts/emulate-links` and a limit on packets a second. For 1,000 nodes, give each a machine and a tunnel of its own, start them three minutes early, and run 512 first. One node sent 30 MB a second when finality began, which is not traced.

## 1,000 nodes, second run

**Question.** With [fewer packets](packets-of-a-large-fleet.md) and two nodes a machine instead of four, do 1,000 real nodes start, and what is their p99 before and through the cut? 160 processes saturate one machine of 32 cores, and the simulator has no kernel and no tunnels, so neither can answer it.
