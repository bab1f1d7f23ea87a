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

**Answer. They start, and miss both targets: p99 is 8.80 s before the cut, and the cut stops finality.** Commit 76f0cea ran on 494 machines of four cores, with an MTU of 60,000. Most nodes were
ready within 35 s. From the cut on, 4 blocks were finalized in 70 s, and the heal did not end that. 197,433 of 416,794 payments were refused, and 23,793 were overdue. The hosts' records
were lost, so the history was not checked. Five machines had broken tunnels. The machines lost a median of 8% of their CPU time to their hosts, and a tenth of them over 28%.

Times are ms after the slot's start, as p50 / p90 / last. From the burst to the heal they are those of the 701 nodes that kept the quorum.

| Slots | Validated | Nodes that validated | Voted | Justified | Final |
|---|--:|--:|--:|--:|--:|
| No payments | 86 / 133 / 474 | all | 201 / 247 / 2,855 | 1,714 / 1,844 / 5,142 | 2,853 / 2,965 / 5,434 |
| 3,000 tx/s | 274 / 519 / 7,908 | 99.8% | 453 / 741 / 8,007 | 2,250 / 2,545 / 23,703 | 3,723 / 4,052 / 23,872 |
| First of the burst | 353 / 537 / 6,762 | 699 | 510 / 600 / 6,826 | 2,477 / 2,752 / 8,664 | 3,940 / 4,255 / 16,695 |
| The cut | 536 / 1,244 / 7,844 | 696 | 779 / 1,142 / 6,839 | 3,179 / 3,558 / 15,460 | 7,078 / 9,200 / 43,023 |
| The next | 1,531 / 2,439 / 7,409 | 664 | none | none | none |
| The one after | 733 / 3,619 / 7,911 | 651 | 9 nodes | none | none |
| Fifth after the cut | 663 / 758 / 5,998 | 674 | 1,141 / 1,271 / 2,700 | 2,891 / 3,206 / 8,472 | 5,133 / 5,739 / 43,485 |
| Six slots, from 3 after the heal | 1,348 / 2,256 / 7,875 | 55% | in one slot | in one slot | in one slot |

| CPU ms of a node in a slot | Network | Pool | Peers' batches | Verifiers | Replica | Chain | All threads | Machines idle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 3,000 tx/s | 536 | 489 | 622 | 598 | 271 | 48 | 2,922 | 33% |
| 9,000 tx/s | 567 | 664 | 1,123 | 641 | 267 | 36 | 3,686 | 26% |
| During the cut | 798 | 1,277 | 694 | 384 | 270 | 244 | 4,176 | 27% |
| The same, slowest nodes | 650 to 1,070 | 770 to 1,770 | **under 460** | 350 to 610 | 250 to 420 | **700 to 1,540** | | 2% |
| After the heal | 814 | 1,347 | **153** | 552 | 388 | **803** | 4,592 | 5% |

A further 1,200 ms ran outside the node's threads at 3,000 tx/s, in the tunnel, the kernel and the scenario's host.

### Why no votes were cast

**The transport held.** In the sampled metrics a node lost no session but those of the cut, and opened 4,008 connections for its 3,996. Retransmissions were 0.2% of the segments.
A node still sent about 12,000 segments a second, six times [our count](packets-of-a-large-fleet.md#count), and that is not explained: we have no counts by connection or topic.

**The quorum lacked about 30 nodes.** With 30% cut, a vote needs 95% of the others. 39 of 701 failed to validate in at least three of eight slots. Their machines were 2% idle against 20%
for the others, and lost 24% of their time to the host against 8%. Some were seconds late even before the cut. So the pre-vote had no quorum, the others waited for its deadline, and most never signed.
With those nodes over a third of stake was faulty. That excuses the stall during the cut in part, but not after the heal, nor that a late node never caught up.

**What keeps a late node late.** The first item is measured in a benchmark, and agrees with the threads' times. The others are read from the code and the metrics.

1. **An incomplete proposal is resolved from the start at each input of the chain**, and at least every 25 ms, for up to two slots. With 1,000 origins, one attempt takes the chain 0.7 to 3.1 ms, and the pool
   up to 2.5 ms more (`cargo bench -p slotfin-mempool --bench many_origins`, best of 20). The ticks alone make that up to 500 and 400 ms in a slot **for each pending proposal**.
2. That runs at the priority of consensus. The verification of batches, which alone completes a proposal, got a quarter of its usual time on those nodes. Nearly all relayed batches count as *excess*, because a relay's share is
   that of its own stake, so they are the first to yield. The node then downloads whole bodies: the one such node with metrics received 2.3 times the bytes.
3. Without finality no batch leaves the pool, and its passes grow with the backlog. Blocks shrank to about 8,192 payments, so the backlog stayed.
4. After the heal, 300 nodes lacked every batch and the unfinalized blocks, and all of them entered the first loop. The chain's mean time rose to 803 ms.

### In the simulator

The weighted fleet charges about 2,400 ms a slot at 3,000 tx/s, where the machines spent 4,100. An experiment (fa8eaf6, removed in ac0c5aa; run it with `COST_FACTOR=1.6 STEAL_FACTOR=1`) multiplies all costs but those of proofs and raw votes, and gives each node a share of its
cores from the measured distribution. 200 nodes with a weight of 5, a burst at 12 s and a cut from 17.1 to 41.1 s, one run each:

| Factor | Cores | p99 before the cut, s | p99 of the run, s | Lag | |
|--:|--:|--:|--:|--:|---|
| 1 | 2 | 6.7 | 8.7 | 2 | Stolen time alone does not do it. |
| 1.3 | 2 | 7.2 | 20.2 | 6 | It recovers when the burst ends. |
| **1.6** | 2 | **9.0** | 42.0 | 16 | Like the real run: slots without votes, and no recovery at the heal. |
| 2 | 2 | | | | It stalls in the burst, before the cut. Not run to its end. |
| 2 | 4 | 6.3 | 7.3 | 1 | |

The simulator has hardly any batches, and so lacks the first and the third loop. **A plain shortage of CPU time suffices, and two cores have less than 30% to spare.** At 1.6 it also shows a loop that needs no payments:
two slots after the load had ended, control packets took 2.6 s a slot instead of 1.0. Late votes miss their jobs and are broadcast, with 1,524 announcements instead of 134. Late statements cause 764 direct requests instead of 5,
and 1,888 digests instead of 262. The real run has no counts to confirm that loop; its network thread took 814 ms instead of 536.

### The cost of an incomplete proposal

**The chain keeps a proposal's missing ranges.** One range that is still missing shows that the proposal is incomplete, and a request looks up only the missing ones. The whole manifest is read
again when none is left, or when a batch has left the pool, because that batch may then need a request.

`many_origins` now makes an attempt at each of a slot's 160 ticks, and answers no request. The figures are the threads' CPU ms in that slot, from one run each on a busy machine, as chain / pool.

| Payments | Origins missing | From the start | Missing ranges only |
|--:|--:|--:|--:|
| 9,482 | 2% | 194 / 14 | 3.5 / 9 |
| 21,578 | 2% | 561 / 26 | 6.3 / 18 |
| 9,482 | 50% | 166 / 255 | 34 / 231 |
| 21,578 | 50% | 279 / 368 | 67 / 396 |

The pool gets the same events at the same times, so its differences are noise. Six scenarios with conflicting batches, partitions and catch-up gave identical reports before and after.
The simulator charges nothing for an attempt, so it cannot show the gain, and **this change does not end the simulated collapse**. It has not run on a real fleet.

### Next

None of these changes a rule of consensus or a stored format. [The next runs](fleet-profile.md) have them built, and explain the count of packets.

1. Make the pool's requests for a proposal cost less than a pass over its missing batches at each input of the chain.
2. Give relays the share of the origins that they carry, and let the batches of a pending proposal go before the passes and the other batches.
3. Make the pool's passes follow the changed batches, not all.
4. Limit direct requests and fallback broadcasts while a node's own transport is late, and announce pieces through the rows.
5. Make 1.6 the simulator's default for large fleets once it passes. Count packets by topic in the metrics, and repeat the run on four cores first.
