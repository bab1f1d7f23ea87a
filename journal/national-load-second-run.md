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
