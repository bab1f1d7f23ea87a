# Figures of earlier code

The manual's page on performance as of commit 0ebc288. Most rows were measured on 0.1, and have not been repeated. [Performance](../docs/performance.md) has the current ones.

All figures use the `reference` prover profile, and commit fe319eb on hardware C unless they name another. Latency runs from a payment's scheduled send to its event on another node, as [scenarios](../docs/scenarios.md#measures) defines it. A row is one run unless it says otherwise, and it passed every check, with no payment refused or expired, unless it says so. The journal has [every run](scenario-series.md).

| Hardware | Virtual machines |
|---|---|
| B | One 32-core AMD EPYC, for all nodes and the load generator |
| C | [Separate machines](../docs/scenarios.md#separate-machines) with 8 AMD EPYC cores, shared by up to four nodes, and others for the load. Their speeds vary, and tunnels that use their cores carry the traffic. Delay between regions is injected. |

Unless stated, there are 4,096 validators on 15 or 16 nodes with two cores each. A payment waits up to 3.96 s for its block at p99. [Aggregation](../docs/aggregation.md) accounts for the rest.

## The customer's load

Clients send batches by default. With `--clients wallets`, each payment has its own connection, and a merchant that waits for it at a random node, which may be a faulty one.

| Scenario | p50, s | p99, s | p99.9, s | Lag | MiB and cores of a node |
|---|--:|--:|--:|--:|---|
| `customer` | 3.72 | 5.80 | 5.96 | 1 | 334, 0.83 |
| the same from wallets | 4.13 | 6.34 | 6.68 | 1 | 362, 0.90 |
| `customer` with four cores a node, commit 68b3239 | 3.38 | 5.35 | 5.46 | 1 | 335, 1.05 |
| the same from wallets | 3.47 | 5.47 | 5.73 | 1 | 347, 1.11 |
| `customer-zipf` | 3.49 | 5.54 | 5.71 | 1 | 330, 0.79 |
| `customer-20m-wallets` | 3.76 | 5.85 | 6.06 | 1 | 1,353, 0.82 |

With `clients = "direct_wallets"`, where each merchant has its own connection, the first 40 s of `customer.toml` have a p99 of 5.46 to 5.51 s (B, commit 52f586f, three runs). The generator sent up to 134 ms late at p99.

Three runs of each commit on B, alternately, with no payment refused or expired:

| Scenario | Commit | p50, s | p99 of each run, s | p99.9, s |
|---|---|--:|---|--:|
| The first 100 s of `customer`, 30 of them in the burst | f5cdae3 | 3.53 to 3.62 | 5.62, 5.55, 5.48 | 5.56 to 5.72 |
| | 353a9c9 | 3.55 to 3.58 | 5.56, 5.53, 5.52 | 5.62 to 5.67 |
| `wallets-crash-at-peak`: single wallets, and a third of stake is killed during a burst | c04dbe3 | 3.67 to 3.68 | 5.79, 5.79, 5.78 | 5.98 to 6.02 |
| | 353a9c9 | 3.88 to 5.46 | 28.17, 8.26, 6.49 | 6.94 to 36.58 |

After the crash, the killed nodes vote 2.8 s after their start, against 6.8 s. In two of c04dbe3's runs the generator sent 161 and
329 ms late at p99, which the latencies include. `scripts/profile-phases` shows [where a slot's time goes](where-the-time-goes.md).

## Faults

| Scenario | p50, s | p99, s | p99.9, s | Lag |
|---|--:|--:|--:|--:|
| `third-down` | 3.76 | 5.74 | 5.91 | 1 |
| the same from wallets | 3.99 | 6.18 | 6.52 | 1 |
| `regions` | 4.48 | 6.61 | 6.85 | 1 |
| `long-pause` | 4.20 | 7.12 | 8.05 | 1 |
| `entry-node-faults` | 4.00 | 6.01 | 6.16 | 1 |
| `proposer-cuts` | 3.85 | 5.93 | 6.27 | 1 |
| `proposer-cuts-masked` | 3.86 | 5.91 | 6.21 | 1 |
| `byzantine-equivocate` | 3.94 | 6.25 | 6.59 | 1 |
| `equivocators-regions` | 4.54 | 6.62 | 6.93 | 1 |
| `equivocators-lossy` | 4.04 | 6.34 | 6.91 | 1 |
| `replayers-regions` | 4.54 | 6.99 | 7.63 | 1 |
| `byzantine-censor` | 3.92 | 6.30 | 6.69 | 1 |
| `byzantine-conflicting-batches` | 4.18 | 6.61 | 7.77 | 1 |
| `byzantine-flood`, which refused 2 payments | 4.55 | 8.60 | 10.68 | 2 |

In `partition`, `bad-disks` and `kill-all`, finality resumes 1.5 to 1.9 slots after the quorum's return. In `partition`, 23,942 payments were refused and 885 expired.

### Returning nodes

| Scenario | First vote of the slowest node | p99, s | p99.9, s |
|---|---|--:|--:|
| `rolling-restart`, worst of 3 | 6.5 s after a start | 5.72 | 5.89 |
| `catch-up`: 20 million wallets, 30,000 tx/s, 12 nodes of four cores | 4.8 s after the heal, 9.1 s after the wipe | 5.98 | 6.76 |
| `fleet/catch-up-many`: 25,000 tx/s, 48 such nodes, commit 89fa92c | 9.5 s after the heal, 8.9 s after the kill, 9.2 s after the wipe | 6.28 | 6.86 |

### Slow uplinks

| Scenario, with the limit injected in the nodes | p50, s | p99, s | p99.9, s | Lag |
|---|--:|--:|--:|--:|
| `customer-slow-nodes` | 4.21 | 6.39 | 6.77 | 1 |
| `customer-50-mbit` | 4.12 | 6.05 | 6.15 | 1 |
| `customer-30-mbit` | 4.94 | 7.13 | 7.49 | 1 |
| `customer-10-mbit`, which refused 51,042 of 660,000 payments | 9.79 | 56.11 | infinite | 2 |
| `uplink-burst` | 3.66 | 5.71 | 5.95 | 1 |
| `uplink-restart` | 3.73 | 9.42 | 14.62 | 1 |
| `uplink-overload`, which refused 251,545 of 1.92 million | 11.97 | infinite | infinite | 1 |

The `uplink-*` files ran on one 8-core machine. From the acknowledgement, their p99 is 5.4 to 5.9 s. A payment counts as refused if no attempt was acknowledged; at 10 Mbit/s, all but 1,448 were finalized anyway.

**Real limits cost more.** With a cap outside the nodes and a 30 ms round trip, [earlier commits](planning-by-bytes.md#real-processes) had a p99 of 6.7 s at 50 Mbit/s and 8.8 s at 30. At 10 Mbit/s, 0fccf8e failed with lag 5.

## Higher rates and larger networks

| Scenario | Commit | Nodes, and cores for each | p50, s | p99, s | p99.9, s | Lag | MiB and cores of a node |
|---|---|---|--:|--:|--:|--:|---|
| `capacity`: 50,000 tx/s, worst p99 of 3 | fe319eb | 8, 4 | 3.98 | 5.96 | 6.06 | 1 | 657, 1.70 |
| the same on B | c860523 | 8, shared | 4.29 | 6.60 | 7.14 | 1 | |
| the same on B, alternately with those runs, at 2% less CPU time | 51dd9d3 | 8, shared | 4.43 | 6.96 | 7.61 | 1 | |
| `overload`: 90,000 tx/s, without the 1.33 million refused | fe319eb | 8, 4 | 5.62 | 8.74 | 9.17 | 1 | 760, 1.44 |
| `fleet/capacity-150000`, worst of 3 | 0352c8c with 3d7869b | 16, 8 | 3.70 | 5.73 | 5.97 | 1 | 1,295, 3.33 |
| the same at 175,000 tx/s | the same | 16, 8 | 3.73 | 5.72 | 5.91 | 1 | 1,468, 3.51 |
| `fleet/validators-65536` | shortly after 89fa92c | 256, 4 | 5.44 | 7.47 | 7.64 | 2 | 424, 2.07 |
| `fleet/nodes-512`: five regions, a quarter cut off | shortly before 9378e0c | 512, 2 | 5.58 | 10.84 | 11.44 | 2 | 557, 0.79 |
| the same run before the cut | | | 5.14 | 7.09 | 7.38 | | |
| `fleet/nodes-1000-validators-4096`, [shortened and on 256 nodes](real-fleets.md) | shortly before 4fb8600 | 256, 2 | 5.06 | 7.90 | 8.42 | 2 | 416, 0.62 |
| the same run before the cut | | | 4.72 | 6.68 | 6.87 | | |

Larger sizes:

- **200,000 tx/s** on those 16 nodes: one run failed and refused 39% of the payments, and one at 32bc59c passed with a p99.9 of 11.9 s. The [bottleneck](parallel-execution.md#the-highest-rate) is CPU time, of which signatures are the largest part.
- **100 million wallets** on 16 such nodes, at commit 23796ab, [failed the liveness check](national-load.md). Up to 100,000 tx/s the p99 was 6.4 s before a crash of 30% of stake, and 6.0 s in the quarter with it. Of 300,000 offered, about 150,000 a second were finalized. No payment expired or was overdue.
- **1,000 real nodes** of two cores, at commit 76f0ceab, had a p50 of 6.08 s and a p99 of 8.80 s at 3,000 tx/s, and [stalled after the cut](real-fleets.md#1000-nodes-second-run). In the simulator, p99 is 6.6 s before a cut at peak load and 7.4 s over the run with two cores each, and 6.0 and 6.8 s with four. Each is one run of 184 sampled payments at commit 14f0e6e: `slotfin simulate FILE --cores N --duration-s 76`, where FILE is `nodes-1000-validators-4096.toml` with its burst and its cut 32 s earlier.

## One hour

`soak` at commit 32bc59c has the same faults in each quarter. All 900 blocks were finalized in their slots. A node's data grows by 45 GiB a day.

| Quarter | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| p99, s | 5.71 | 5.80 | 5.76 | 5.89 |
| p99.9, s | 6.62 | 6.49 | 6.57 | 6.58 |
| Median MiB of a node | 233 | 237 | 238 | 239 |
| Median open files | 129 | 130 | 129 | 129 |

## Wallets over TLS

`scripts/bench-tls` sends one node 2,000 single payments a second, each with a full handshake and a waiting merchant. Three alternating runs on B, without AVX-512 IFMA:

| | The node alone, commit fddf912 | 353a9c9 behind Caddy |
|---|--:|--:|
| CPU time of the API and the proxy for a payment | 437 to 539 µs | 1,905 to 2,383 µs |
| Peak memory | 540 MiB | 1,346 MiB |
| From finality to the merchant's answer, p99 | 81 to 93 ms | 113 to 280 ms |

## Wallets behind the proxy

`scripts/bench-wallets 36` sends one of four nodes 9,200 single payments a second through four Caddy processes, without TLS. Each payment has a new connection, and a merchant that waits for it. The node has 256 validators, four cores and the memory budget of a 4 GiB machine. Three runs of commit 23527e4 on one 32-core machine:

| Measure | Result |
|---|---|
| Waits before each block; failed requests | 50,500 to 50,800; none |
| From finality to the merchant's answer, at each proxy | p50 90 to 116 ms; p99 178 to 402 ms, **above the target of 300 ms in 4 of 12** |
| Median finalization time, against the same rate in batches | 10 to 31 ms later |
| The node | 2.0 cores, 510 MiB |

That commit's `deploy/Caddyfile` sent every request over HTTP/2; the current one is not measured. On hardware C the p99 was 238 to 810 ms, and Caddy took about eight cores and 9 GB for this load.

`scripts/bench-wallets 1800 abandoned invented malformed dust` aims abandoned waits, waits for invented ids, malformed bodies and a dust flood at that node, beside 3,000 payments a second and 10 to new accounts. With the same programs on hardware C, at commit 0352c8c, all 5.4 million payments were finalized with a p99 of 5.9 s, and none of their requests failed. Every health probe was answered, the slowest after 2.2 s. In a second dust flood on that chain, **1 of 425 payments to new accounts was refused** for all of its 30 s.

## Merchant interfaces

### Receipts

`scripts/bench-merchant receipts` fetches receipts of the newest block from one node and verifies each, for 20 s per phase. For full blocks, add `--nodes 1 --validators 256 --tps 65000`. At a fixed rate, latency counts from a request's scheduled time.

These figures are from hardware C. For small blocks, one run of commit b5e1474 gave the node and the client four cores each. For full blocks, two runs of commit e4c163b had the node and its load generator on eight cores, and the client on another machine. Both commits read new receipts on the HTTP threads; the current change of threads is not measured.

| Load | Measure | 12,000 payments a block | 260,000 payments a block |
|---|---|--:|--:|
| 9,000 requests a second | Receipts a second | 8,999 | 8,995 and 8,938 |
| | p99, ms | 4 | **73** and 47 |
| | Added finalization time, ms | 6 | **159 and 96** |
| One unthrottled client with 256 connections | Receipts a second | 30,863 | 15,619 and 19,814 |
| | p99 of a second client at 100 requests a second, ms | 23 | 46 and 43 |

The targets, a p99 of 50 ms with finalization unaffected, need free cores. With four nodes and the client on eight cores, the p99 was 76 to 89 ms and finalization 0.2 to 0.3 s later.

### Settlement

`scripts/bench-merchant settlement --nodes 4 --validators 1024 --wallets 200000 --tps 3000` signs and settles 10,000 payments of one payer, starting once in each quarter of a slot. The target is 8 s. Three runs on one 8-core machine, shared with the nodes, with Node 20.20:

| Interface | Slowest quarter, s | Fastest quarter, s |
|---|--:|--:|
| TypeScript `signPayments` and `settlePayments` | 6.55 to 6.74 | 3.62 to 3.73 |
| TypeScript `signPayment` and `settlePayment`, concurrent calls | 6.62 to 6.69 | 3.63 to 3.73 |

On four busy cores without other traffic, `slotfin pay --file` pays 10,000 rows in 2.2 to 5.6 s, and 100,000 in 17 to 28 s
([three runs](payrolls-on-lanes.md) of a development build).

`scripts/bench-merchant` also times the Rust client and statement pages. `cargo bench -p slotfin-client --bench follower` and `node clients/typescript/dist/bench/follower.js` time the followers.

## `customer` before 0.2.0

Three alternating runs on one machine of 32 cores: cb8c2c2 had a p99 of 5.45, 5.43 and 5.45 s, and 0.1.3 of 5.51, 5.42 and 5.43 s.
