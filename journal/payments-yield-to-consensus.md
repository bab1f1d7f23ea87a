# Payments yield to consensus

**Problem.** Nodes of one core stalled at 200,000 tx/s, and so did 1,000 nodes of two cores after a cut. Send windows keep the payment threads runnable for as long as clients offer load, and those threads lost their priority only above half a core of CPU time each. With six runnable threads on one core none gets that much, and the prover was left with 17%. [Rules of admission](bug-overload-stalls-small-nodes.md) all acted after the first burst.

## Failed: lowering the priority by wall time

A prototype lowered a payment thread's priority once it was busy for a fifth of the wall time, and closed the send window while confirmations were late. In the simulator 22 of 23 seeds then passed, against none. On real processes, `quick/overload.toml` on two cores fell from 16,660 to 8,838 tx/s, and to 1,960 from 29,332 with the load generator on the same cores. A low priority yields to every thread, also to HTTP threads that only refuse requests, and also while consensus is idle.

## Chosen: a rate while consensus needs the core

The drivers tell the pool how many threads are proving or verifying votes. While a further signature check would take one of their cores, checks are limited to 5,243 signatures a second for each core, with a burst of 100 ms. At all other times nothing is limited. The rule is in the pool's state machine, so the node and the simulator share it, and the delayed work stays in the fair queues, where it is refused in 300 ms or closes its origin's window. Excess batches have no burst, so a flooding member leaves the rate to the others.

A node that the rate has delayed within 4 s also closes its window completely while confirmations take over 850 ms. The smallest window of 16 origins otherwise keeps peers verifying payments that are never acknowledged. Closing it at every late confirmation would also refuse payments on lossy links, where that gains nothing.

`overloaded-nodes` with one core, seed 1, one run each. Payments are simulated ones, of 10,000 offered.

| Rule | Clock lag | Acknowledged | Finalized | p99, s |
|---|--:|--:|--:|--:|
| 353a9c9 | 9 | 218 | 645 | 35.3 |
| Corrected costs and block limit, no rate | 5 | 430 | 768 | 27.2 |
| 10,486 signatures a second | 4 | 446 | 713 | 15.8 |
| The same, unlimited while a proposal lacks batches | 5 | 476 | 700 | 19.1 |
| The same, no burst for submissions | 5 | 556 | 733 | 18.5 |
| The same, and the window closes | 3 | 594 | 771 | 12.3 |
| 5,243 a second | 3 | 204 | 480 | 14.0 |
| 2,621 a second | 2 | 191 | 582 | 13.7 |

A wrong guess: a proposal's missing batches looked like consensus work that must not wait, but exempting them let the whole backlog through at the start of each slot, when the prover needs the core most.

The final rule, with 5,243 a second and the closing window, passes seeds 1 to 6: a clock lag of 2 in five and of 3 in one, 252 to 372 acknowledged, and none overdue.

| Without an overload, one run each | Finality p99, s: without the rate | With | Acknowledgement p99, ms: without | With |
|---|--:|--:|--:|--:|
| 9,000 tx/s on two cores | 5.69 | 5.69 | 44 | 44 |
| 3,000 tx/s on one core | 7.38 | 7.38 | 48 | 48 |
| 9,000 tx/s on one core | 10.82 | 7.52 | 81 | 2,352 |

The last row is the cost: a node of one core answers late during the customer's burst, and finalizes earlier for it.

The weighted run of 1,000 nodes through a cut keeps every promise since this rule, [adopted batches](retries-without-broadcast.md) and the leases. Their shares of that were not measured.

**Real processes.** `quick/overload.toml` with four nodes and the generator on two cores, in a development build on a busy machine, with both variants at the same time on separate cores. Three such pairs finalized 22,293, 8,782 and 13,030 tx/s without the rule, and 23,094, 9,259 and 22,320 with it, as the machine's other load varied. The generator fell behind, so these rates are the finalized payments divided by the scenario's duration, and only their ratio counts.

**Not done.** Decrypting and framing payment packets still runs at the normal priority, on the threads that carry votes. The windows bound it only indirectly.
The simulator predicts little gain from a niceness of 9 there. `stall-200-nodes.toml` with a weight of 5 and two cores, before digests, has lag 2 in all these runs:

| At niceness 9 | Finality p99 of three seeds, s |
|---|--:|
| Nothing more | 8.64, 8.32, 8.63 |
| The payment transport's thread | 8.31, 8.61, 8.51 |
| Also the kernel's work for it, which a node can lower only for sending | 7.91, 8.25, 8.09 |
| Also all batch verification | 8.04, 8.07, 8.28 |

A prototype ran the payment connections on a runtime of their own. Five runs each of `quick/overload.toml`, with four nodes and the generator on two cores of an idle
machine, all had a clock lag of 1:

| Payment connections | Finalized tx/s: median and range | Median slot's finality, ms |
|---|--:|--:|
| On the network's threads | 10,838; 8,594 to 14,694 | 856 to 1,174 |
| On their own thread | 11,453; 8,075 to 16,087 | 860 to 1,042 |
| The same at niceness 9 | 15,049; 10,921 to 17,075 | 905 to 1,049 |

Consensus gained nothing, and the ranges of the throughput overlap, so it is not in the node. Four nodes have little transport work, so the next test needs hundreds. The thread also
takes the upload scheduler's lock, for which votes would wait while it is preempted.

**Test.** `nodes_of_one_core_refuse_an_overload_instead_of_stalling`, `crates/mempool/tests/it/cpu_shortage.rs`.
