# A country's load on separate machines

## Question

Do 16 nodes of 8 cores with 100 million wallets keep the p99 within 7 s at 100,000 payments a second through a crash of 30% of stake, and what do they finalize when 300,000 are offered? One machine of 32 cores cannot answer this: the nodes alone need 128 cores and 100 GiB, and in the smaller copy below the load generator already fell behind.

## A smaller copy on one machine

Four nodes, 512 validators and 5 million wallets on 32 cores without IFMA, for 92 s: 100,000 tx/s with one node killed, then 300,000 for 16 s. Three alternating runs each. All pass every check.

| | 353a9c9 | 23796ab |
|---|---|---|
| p99 before the kill, s | 6.45, 5.64, 5.54 | 5.58, 5.68, 5.57 |
| p99 from the acknowledgement over the run, s | 8.77, 6.19, 6.20 | 7.12, 8.41, 9.39 |
| Finalized, millions | 8.59, 8.44, 8.52 | 8.45, 8.69, 8.56 |
| Peak upload of a node, Mbit/s | 639, 606, 624 | 717, 738, 711 |

At 300,000 the machine was saturated and the generator 7 to 12 s late, so the second row compares starved runs. It is no better than before, and probably worse.

## 16 machines

Commit 23796ab, one run of 420 s. Each node had a virtual machine of eight AMD EPYC cores with IFMA, and the scenario's uplink of 1,000 Mbit/s. Four further machines sent the load, on time. Tunnels on the nodes' cores carried the traffic, and the hosts took up to 30% of a machine's time.

**The run failed its liveness check, and missed two targets.** No payment expired or was overdue, and every answer was right.

| | Result | Target |
|---|---|---|
| p99 up to 100,000 tx/s, before the crash | 6.40 s | 7 s |
| p99 of the quarter with the crash | 5.96 s | 7 s |
| Refused outside the 40 s of overload | 131,000 of 28.8 million | none |
| Finalized at 300,000 offered | about 150,000 a second | 200,000 |
| p99 of a refusal | 0.98 s | 1 s |
| A killed node is ready after | up to 51 s | 10 slots |
| Memory of a node | 9.2 GiB | |

| CPU ms of the median node in a slot | 35,000 tx/s | 100,000 | 300,000 offered |
|---|--:|--:|--:|
| Peers' batches | 1,356 | 2,967 | 3,645 |
| Network | 840 | 1,161 | 878 |
| Prover and verifiers | 1,433 | 1,428 | 1,410 |
| API and submissions | 1,052 | 1,254 | 2,206 |
| Pool | 563 | 881 | 1,163 |
| Execution | 384 | 828 | 1,259 |
| Batch log and block store | 411 | 842 | 1,056 |
| The machine is busy | 31% | 44% | 50% |

What the records show:

- **The cores are not the limit of the overload.** The busiest uplink reached its 1,000 Mbit/s, and blocks that were proposed later than 300 ms into the slot held 300,000 to 600,000 payments.
- **Late proposals cut blocks at 100,000 tx/s too.** Four slots whose proposal left after 300 ms held about 290,000 payments instead of 400,000, and the rest waited a slot.
- **A restart took 39 s on the slowest node:** 12 s before it opened the chain, and 27 s to load the state of genesis and replay 76 blocks, because it had written no snapshot yet. Its catch-up took 5 s.
- **That node fell behind in the overload,** and then followed by state differences. Its peers excluded it for a late proof.
- The checker needed 8 minutes for the verdict, mostly on one core.
