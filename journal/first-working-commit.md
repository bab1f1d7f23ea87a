# The first working commit

`c0ab50c9bf84c1f6b36c3e9ad212d287ea0e70fa` is the first commit on which `scenarios/customer.toml` was run from start to finish. Later versions are measured against it.

```sh
cargo build --release && target/release/slotfin scenario run scenarios/customer.toml --out out
```

16 processes, 4,096 validators, 2 million wallets, 3,000 tx/s with bursts to 9,000, `reference` profile, on one virtual machine with 32 cores. **These figures are only indicative:** builds and simulations shared the machine, and prover jobs are counted in CPU time, so contention stretches them. A fair comparison must run this commit again, alternately with the new one, on a quiet machine.

| | Run 1 | Run 2 |
|---|--:|--:|
| Load average at the start / end | 71 / 146 | 111 / 149 |
| Verdict | **failed** (lag) | passed |
| Payments offered / refused / expired | 837,465 / 112,460 / 20,807 | 837,478 / 0 / 0 |
| Finality latency p50 / p99, ms | 60,694 / infinite | 6,116 / 9,663 |
| Largest lag / clock lag, slots | 21 / 24 | 3 / 3 |
| Of 50 slots: finalized in slot / on merged proofs / root by 3,200 ms | 1 / 0 / 0 | 16 / 2 / 0 |
| Longest job in wall time (794 ms of CPU), ms | 7,981 | 3,547 |
| Largest resident set, MiB / mean cores | 884 / 0.45 | 309 / 0.67 |
| The load generator's own delay at p99, ms | 35,488 | 68 |

Run 1 was starved of CPU, the load generator included. It broke only the lag limits: the agreement, durability, payment and signature checks found nothing.

## On a quiet machine, against 5e1ff78

Alternating runs of the whole file, on 32 cores without AVX-512 IFMA. All six passed with no refusal.

| | c0ab50c | 5e1ff78 |
|---|---|---|
| p50, ms | 4,087, 4,113, 4,063 | 4,462, 4,005, 4,019 |
| p99, ms | 6,231, 6,280, 6,168 | 6,912, 6,041, 6,065 |
| Slots on merged proofs, of 50 | 50, 50, 50 | 41, 50, 50 |
| Roots by 3,200 ms | 47, 50, 48 | 36, 50, 49 |
| Cores for each node | 0.95, 0.95, 0.95 | 0.93, 0.87, 0.89 |
| Acknowledgement p99, ms | 29, 30, 30 | 129, 84, 89 |

In the first run of 5e1ff78 the virtual CPUs waited 599 s for the host, against at most 29 s in the others. The median p99 fell by 166 ms. Acknowledgements became three times slower at p99. The lower priority of the intake threads was suspected, [wrongly](acknowledgement-latency.md).

## Against b58497f

The same method and kind of machine. All six passed.

| | c0ab50c | b58497f |
|---|---|---|
| p50, ms | 4,133, 4,064, 5,851 | 3,877, 3,934, 3,903 |
| p99, ms | 6,336, 6,175, 9,018 | 5,855, 6,040, 5,901 |
| Median slot finalized after, ms | 1,928, 1,910, 3,209 | 1,819, 1,824, 1,829 |
| Slots on merged proofs, of 50 | 50, 50, 26 | 50, 48, 50 |
| Cores for each node | 0.97, 0.94, 1.01 | 0.81, 0.80, 0.79 |
| Acknowledgement p99, ms | 31, 33, 1,024 | 25, 36, 26 |
| Wait for the host's CPUs, s | 4, 2, 1,977 | 6, 235, 129 |

The host starved the third run of c0ab50c, so the 435 ms between the medians is less than that commit's range. Every run of b58497f still had a lower p99 than every run of c0ab50c. Two things got worse: the median acknowledgement, from 9 to 14 ms, and the peak upload, from about 65 to 73 Mbit/s.

## Against cb8c2c2

The same method and kind of machine, with no warm-up; the scenario file is identical in both commits. All six passed with a largest lag of 1 slot, and none of the 837,478 payments was refused or expired.

| | c0ab50c | cb8c2c2 |
|---|---|---|
| p50, ms | 4,139, 4,334, 4,287 | 3,937, 3,620, 3,498 |
| p99, ms | 6,343, 6,752, 6,726 | 6,103, 5,669, 5,523 |
| p99.9, ms | 6,516, 6,924, 6,942 | 6,272, 5,846, 5,661 |
| Slots on merged proofs, of 50 | 50, 48, 44 | 26, 47, 50 |
| Roots by the deadline, of 50 | 43, 40, 44 | 25, 48, 50 |
| Acknowledgement p50, ms | 9, 10, 10 | 39, 33, 31 |
| Acknowledgement p99, ms | 29, 37, 37 | 110, 71, 63 |
| Cores for each node | 0.97, 0.99, 0.98 | 0.95, 0.92, 0.87 |
| Largest resident set, MiB | 270, 274, 273 | 346, 341, 341 |
| Peak upload, Mbit/s | 64, 66, 119 | 132, 91, 67 |
| The load generator's send delay at p99, ms | 11, 14, 14 | 17, 12, 10 |
| Wait for the host's CPUs, s | 9, 239, 189 | 952, 196, 19 |

The median p99 fell by 1,057 ms (16%), and every run of cb8c2c2 had a lower p99 than every run of c0ab50c. The host was contended in four of the six runs; the two other runs differ by 820 ms (13%). Two things got worse: acknowledgements take about three times as long at p50 and twice as long at p99, and the resident set is a quarter larger. The report's `generator.fell_behind` was false in every run of cb8c2c2; c0ab50c does not have that key.

## 353a9c9 against cb8c2c2

The previous release, by the same method, on an uncontended host. All six passed with a largest lag of 1 slot, all 50 slots on merged proofs, and no refused or expired payment. The load generator never fell behind.

| | 353a9c9 | cb8c2c2 |
|---|---|---|
| p50, ms | 3,489, 3,442, 3,443 | 3,460, 3,452, 3,463 |
| p99, ms | 5,506, 5,423, 5,432 | 5,452, 5,431, 5,445 |
| p99.9, ms | 5,632, 5,531, 5,543 | 5,564, 5,540, 5,557 |
| Acknowledgement p99, ms | 71, 66, 67 | 63, 62, 63 |
| Cores for each node | 0.88, 0.85, 0.85 | 0.86, 0.86, 0.87 |
| Largest resident set, MiB | 329, 326, 335 | 336, 338, 339 |
| The load generator's send delay at p99, ms | 11, 10, 10 | 10, 10, 10 |
| Wait for the host's CPUs, s | 5, 1, 2 | 1, 1, 2 |

Finality latency and CPU use did not change: each median of cb8c2c2 is inside the range of 353a9c9. The acknowledgement's p99 fell by 4 ms, and the resident set grew by 10 MiB.
