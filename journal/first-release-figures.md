# The figures of the first release

The reference for later work: commit b58497f unless named, `reference` profile, one run unless stated.
Acknowledgements did not wait for replication then.

| Hardware | Virtual machines |
|---|---|
| A | One 32-core AMD EPYC with AVX-512 IFMA, for all nodes and the load generator |
| B | The same without IFMA, which makes a payment's signature check [more expensive](../docs/prover.md) |
| C | One for each node, with 4 cores, and one for the load generator. Their processors vary, and tunnels that use their cores carry the traffic. |

## One machine

`slotfin scenario run scenarios/NAME.toml --out out`

| Scenario | Hardware | p50, s | p99, s | Slots on merged proofs | MiB and cores of a node |
|---|---|--:|--:|--:|---|
| `customer` | A | 3.83 | 5.79 | 50 of 50 | 279, 0.78 |
| `customer`, median of 3 | B | 3.90 | 5.90 | 50 of 50 | 272, 0.79 |
| `customer`, worst of 3, on a contended host | B | 3.93 | 6.04 | 48 of 50 | 273, 0.80 |
| `customer-zipf` | A | 3.42 | 5.40 | 50 of 50 | 276, 0.60 |
| `customer-20m-wallets` | A | 3.87 | 5.84 | 50 of 50 | 1,362, 0.80 |
| `third-down` | A | 3.85 | 5.82 | 49 of 50 | 480, 0.79 |
| `regions` | A | 4.38 | 6.36 | 50 of 50 | 426, 0.77 |
| `capacity`: 50,000 tx/s, no refusal | A | 4.63 | 6.60 | 30 of 30 | 604, 1.73 |
| the same (27bbf42) | B | 4.70 | 6.69 | | 590, 2.39 |
| `overload`: 90,000 tx/s, admitted payments | A | 5.74 | 8.48 | 35 of 35 | 756, 1.31 |
| the same (27bbf42) | B | 6.61 | 9.58 | | 743, 2.36 |

Lag is at most 1 in every row. In `regions`, 0.19% of the payments expire. On A and B, the ceiling is the default `max_block_payments`: 65,536 tx/s.

## Where the time goes

A payment waits up to 3.96 s for its block at p99. The median slot of `customer` on A then takes:

| Stage | Ends at, ms | Takes, ms | Modelled proving, ms |
|---|--:|--:|--:|
| Proposal received | 13 | 13 | |
| Block validated | 24 | 11 | |
| Votes signed | 44 | 20 | |
| Justified: a leaf, a merge and their verification | 1,150 | 1,106 | 916 |
| Lock saved and witnessed, confirm votes signed | 1,172 | 22 | |
| Finalized: a leaf, verification of 11 and an fsync | 1,794 | 622 | 459 |

Most of the rest is modelled verification, which all nodes do at the same moment on shared cores.

## Separate machines

Hardware C, with the files in `scenarios/fleet/` and the commands for [separate machines](../docs/scenarios.md#separate-machines). The network adds 80 to 200 ms of round trip between regions, in place of the files' `site_rtt_ms`. The load generator has no added delay.

| Validators | Machines | p50, s | p99, s | Lag | MiB and cores of a node |
|--:|---|--:|--:|--:|---|
| 4,096 | 64 in 5 regions, worse of 2 | 4.64 | 6.64 | 1 | 286, 0.55 |
| 4,096 | the same, 21 cut off for 100 s from a burst on | 5.05 | 7.72 | 2 | 552, 0.48 |
| 4,096 | 256 (the first 100 s of `customer`) | 3.93 | 5.84 | 1 | 298, 0.46 |
| 16,384 | 64 in 5 regions | 5.52 | 7.49 | 1 | 296, 0.94 |
| 65,536 | 256 | 7.84 | 10.33 | 2 | 353, 0.79 |

With 21 machines cut off, 0.44% of the payments expire. At 65,536 validators the confirm round does not fit, and the next slot's vote finalizes each block. The simulator ran up to 4,096 nodes.

## One hour

`scenarios/soak.toml` on 16 machines of 2 cores: 3,000 tx/s, and in each quarter a kill, a pause, a partition, a wipe and a rollback. No payment is refused or expires, and lag is at most 1.

| Quarter | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| p99, s | 6.55 | 6.58 | 6.48 | 6.47 |
| Median (and most) memory, MiB | 203 (450) | 206 (438) | 205 (484) | 206 (423) |
| Median (and most) open files | 114 (201) | 114 (359) | 114 (665) | 114 (192) |

A data directory grows by 1,925 MiB, which is 45 GiB a day.

| After | Time, in four cases |
|---|--:|
| a 60 s pause, to the first vote | 1.3 to 4.6 s |
| a 40 s kill, to ready | 6.8 to 9.9 s |
| a wipe, to ready | 10.2 s at 10 minutes, to 8.7 s at 55 |

## HTTP

Into one node of a network under 3,000 tx/s, with the [benchmarks](../docs/testing.md) of `api`.

| Requests | Network | Hardware | Runs | p99, ms |
|---|---|---|--:|--:|
| 9,000 single payments a second, open-loop | 3 nodes on 8 cores | B | 3 | 10 |
| the same | full size | C | 11 | 14 to 31, median 18 |
| the same, just after the start | full size | B | 3 | 31 to 54 |
| 120,000 status queries a second, beside 5,000 filtered streams | full size | B | 3 | 16 to 26 |

The queries and streams delay finality by 30 ms on average.

## Black-box runs

`tests/blackbox/run.sh` at commit b58497f, at full size with 240 s of load. Two runs at a time shared
32 cores, so the latencies are higher than those in [performance](../docs/performance.md). Lag and recovery
are maxima, in slots.

| Seed | No quorum, s | p50, s | p99, s | Lag | Recovery | Verdict |
|--:|--:|--:|--:|--:|--:|---|
| 811571342 | 23 | 5.0 | 34.7 | 2 | 1.1 | pass |
| 790788921 | 0 | 4.5 | 7.9 | 1 |  | pass |
| 297156048 | 18 | 4.8 | 33.4 | 1 | 1.6 | pass |
| 297156049 | 0 | 4.3 | 6.7 | 1 |  | pass |
| 297156050 | 16 | 4.9 | 24.2 | 1 | 0.9 | pass |
| 297156051 | 21 | 5.1 | 35.7 | 1 | 1.9 | pass |
| 728449263 | 7 | 4.3 | 19.2 | 1 | 1.6 | pass |
| 728449264 | 11 | 4.4 | 25.9 | 1 | 2.3 | pass |
| 728449265 | 0 | 4.4 | 7.3 | 1 |  | pass |
| 728449266 | 9 | 4.8 | 22.1 | 1 | 2.0 | pass |
