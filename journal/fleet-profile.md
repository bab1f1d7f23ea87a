# A profile of real nodes in a large network

## Question

1,000 real nodes [collapsed for lack of CPU time](real-fleets.md#1000-nodes-second-run), and that run has only the threads' totals. Which functions take the time of the pool, the peers' batches and the network, and which messages make six times the packets that we counted?

One machine cannot answer this: 160 processes saturate it, and the simulator has neither a kernel nor the threads. With 256 nodes, batches already hold one or two payments and pass through relays, so that is the smallest network that has these costs.

## Method

`nodes-1000-validators-4096.toml` with 256 nodes, 128 s of load, the burst at 52 s and the cut from 57.1 to 97.1 s. Two nodes share a virtual machine of four AMD EPYC cores with IFMA, and each is confined to two of them. Tunnels on the same cores carry the traffic. Threads' times and wake-ups are from `/proc/PID/task/*/schedstat`, the functions from `perf record -a` on four machines, and the segments from two runs of `ss -ti` 16 s apart.

## Commit 0ebc288

The run passed with lag 2. The p99 was 7.05 s before the cut and 9.47 s over the run. The machines lost a median of 10% of their CPU time to their hosts, and a tenth of them over 39%.

| In a slot at 3,000 tx/s | CPU ms | Wake-ups | Largest parts |
|---|--:|--:|---|
| Verifiers of proofs | 566 | 1,123 | The prover's modelled cost |
| Peers' batches | 566 | 1,761 | Payments' signatures with IFMA; about as much for origins' signatures and small groups with AVX2 |
| Network | 449 | 4,263 | A third in the kernel; a tenth for the signatures of relayed packets |
| Pool | 348 | 3,260 | Searches in B-trees, and the assessment of batches |
| Intake log | 112 | 2,148 | Three quarters in the kernel, and as much again in its disk workers |
| The tunnel, outside the node | 411 | | |

A node received 6,400 batches for those 12,000 payments, so the number of batches multiplies every cost but the first.

**The factor of six in the packets was our misreading.** A node's own sockets sent about 4,000 segments with data and 3,600 pure acknowledgements in a slot, 1,900 a second. The machine's counter gave 8,500 a second for each node, because the tunnel carries each segment over further TCP connections.

## 1,000 nodes with a cheaper pool

**Question.** The pool's passes and the verification of relayed batches now cost about half in their benchmarks, and relays have their origins' shares. Does that end the collapse of 1,000 real nodes, and what is the largest cost then? 256 nodes did not collapse before, so no smaller network answers it.

**Answer. The network held, but the load generator did not, so the cut is not answered.** Commit f70de08 ran on 495 machines. It passed every check with lag 2, and the p99 before the cut was **7.75 s**, against 8.80. All 32 slots had a block, and 28 were finalized in their slot.

One machine of eight cores sent all payments, each as a request of its own. At the cut, the requests to 30% of the nodes timed out and closed their connections, and the generator never caught up: it sent 5.9 s late at p99, and 1.9 million attempts got no answer while the nodes were two thirds idle. Blocks fell to about 1,300 payments. Only the two slots around the cut had the burst's load, and they were final after 4.5 and 3.9 s. 213,297 payments were never acknowledged, so the run has no p99.

| CPU ms of a node in a slot, at 3,000 tx/s | Verifiers | Network | Peers' batches | Pool | Replica | All threads | Final at, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| [76f0cea](real-fleets.md#1000-nodes-second-run) | 598 | 536 | 622 | 489 | 271 | 2,922 | 3,723 |
| f70de08 | 552 | 446 | 394 | 344 | 211 | 2,282 | 3,335 |

The machines differed between the runs: the verifiers, whose work is fixed, took 8% less too.

**The metrics cost 115 ms a slot.** The scenario's host scrapes each second, and each peer's series had a collector that validated and hashed its description. They are now encoded directly. 5,000 such series take 3.8 ms instead of 10.5, with identical text (best of 30, development profile).

## 1,000 nodes with five load generators

**Question.** With the load delivered, do 1,000 real nodes keep finalizing through the cut at 9,000 tx/s? And what do the control traffic's back-off, the leaves' shorter wait and the tolerance of false omissions gain? None of these acts below 132 nodes, and the collapse needed 1,000.

**Answer. They keep finalizing. The p99 is 6.88 s before the cut, and 9.69 s over the run,** against targets of 7.0 and 9.0. Commit cb8c2c2 ran on 494 machines, and the generators were on time. All 480,000 payments were acknowledged and finalized, and none was overdue. Every slot had a block, and the network's lag stayed within its limit.

**The run still failed its liveness check, on three nodes after the heal.** Two shared a machine that lost 48% of its CPU time to its host and was 1% idle; they fell 6 and 15 slots behind the clock, and caught up. The third had been cut off, and was 4 behind for one second.

| Median ms after the slot's start | Validated | Voted | Justified | Final |
|---|--:|--:|--:|--:|
| No payments | 75 | 165 | 1,560 | 2,480 |
| 3,000 tx/s | 128 | 236 | 1,630 | 2,600 |
| The cut, with 34,769 payments | 237 | 352 | 2,323 | 4,376 |
| The next slot | 427 | **1,548** | 3,253 | 5,552 |
| The one after | 503 | 1,018 | 3,036 | 4,769 |
| The rest of the cut, at 3,000 tx/s | 118 | 279 | 1,667 | 2,800 |
| The first slot after the heal | 618 | **1,559** | 3,774 | 5,035 |

| CPU ms of a node in a slot | Verifiers | Network | Peers' batches | Pool | Replica | All threads |
|---|--:|--:|--:|--:|--:|--:|
| 3,000 tx/s | 543 | 444 | 309 | 295 | 194 | 2,061 |
| The burst with the cut | 487 | 539 | 513 | 554 | 175 | 2,620 |

The load now delays finality by 120 ms, where it did by 690 at f70de08. The threads' time fell by only a tenth, so most of that gain is probably the leaves' shorter wait for their slowest hosts. The changes were not timed apart on real nodes.

**What is left.** Four slots make the miss: three at the cut and one at the heal. In two of them the vote waited until about 1,550 ms, because a bare quorum needs its slowest nodes' validation; in the slot after the cut a tenth of the nodes needed over 980 ms for it. The [reverted change of the pre-vote](late-control-traffic.md) aims at that wait, and needs a protocol version. The holders' reports are still 0.9 MB a slot.
