# A country's load, second run

## Question

The [first run](national-load.md) failed. With the faster start, the parallel selection, the cheaper saving and the new block limit, does `scenarios/fleet/national.toml` pass, and are 200,000 payments a second finalized in the overload? The nodes alone need 128 cores and 100 GiB, so one machine cannot answer it.

## Commit 49af36e

The layout was that of the first run. **It failed again, this time on four starved machines.** The network finalized all 105 blocks in their slots, no payment expired or was overdue, and every answer was right.

At 100,000 tx/s, four machines lost 27, 33, 39 and 52% of their CPU time to their hosts, and the others 1 to 17%. Those four nodes fell up to 5 slots behind the clock, and the slowest was not ready at time 0. Latency ends when a random node reports the block, so they set the p99.

| | First run | This run | Target |
|---|--:|--:|--:|
| p50 before the crash | | 4.33 s | |
| p99 before the crash | 6.40 s | 15.8 s | 7 s |
| Finalized a second at 300,000 offered | 150,000 | 168,000 | 200,000 |
| p99 of a refusal | 0.98 s | 1.59 s | 1 s |
| The slowest killed node is ready after | 51 s | 43 s | 40 s |

The ten blocks of the overload had 400,000 to 995,000 payments. The machines were 24% idle then, against 50% in the first run, and the verification of signatures took half of the nodes' time.

A node with about four cores left does not keep up with 100,000 tx/s, although the median node needs 3.5: a slot's execution and proofs come at once.

## On machines that keep their cores

**Question.** Does the scenario pass if no machine loses a large part of its CPU time? 30 machines are started, and the 16 that lose least in 20 s of full load get the nodes.

**Answer. It still fails, but only in the overload.** Commit cb8c2c2 ran twice on those machines. The first attempt has no verdict: one host derived its keys too slowly and started its node 8 s late, so the client gave up. Its other 15 nodes built blocks of 280,000 to 1,049,000 payments in the overload, and lost one slot. For the second attempt that machine became a load generator. The nodes' machines then lost a median of 8% of their CPU time.

| | Result | Target |
|---|--:|--:|
| p99 up to 100,000 tx/s, before the crash | 6.58 s | 7 s |
| p99 of the quarter with the crash and the restart | **7.19 s** | 7 s |
| The slowest killed node is ready after | 22 s | 40 s |
| Finalized a second at 300,000 offered | **169,000** | 200,000 |
| p99 of a refusal | **2.52 s** | 1 s |
| p99 of the two quarters with the overload | 20.1 and 16.4 s | |
| Expired or overdue | none | none |

Every slot had a block, and 104 of 105 were final in their slot. The violations are five nodes that were 4 slots behind the clock, for at most 1.3 s at a time, all in the overload. 1.05 million payments were never acknowledged beyond those refused above the capacity. 985,000 more were finalized than acknowledged, so most of those probably got only 504s in the overload; we did not count them by time.

**The limit has moved from the blocks to the slowest nodes.** Blocks now reach a million payments, and the median machine is still 30% idle. But five nodes then fall behind, only 11 of 16 vote, and the vote waits for the slowest of those: 1.1 to 3.0 s, against 0.75 before. Admission follows the block limit, and not the nodes that lag outside the quorum. The first run's smaller blocks left two nodes behind. Next, admission should follow the verification backlog of the slowest third of stake.
