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
