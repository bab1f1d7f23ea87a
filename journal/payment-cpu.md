# The CPU time of a batched payment

**Problem.** A node spends 15 µs on a payment with AVX-512 IFMA, against a computed roofline of 2.8. The target is 10.

`scripts/bench-batches` sends four nodes presigned batches of 250 payments, and leaves out the provers and the verifiers of votes. These runs offered 100,000 a second, of which the default block limit admitted 72%. They alternated on a 32-core AMD EPYC virtual machine **without IFMA**, where a signature costs three times as much.

| µs a payment on a node | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 353a9c9 | 37.7, contended | 33.3 | 34.8 |
| fddf912 | 31.6 | 32.0 | 33.1 |
| fddf912 with fat LTO and one code generation unit | 31.5 | 32.2 | 32.4 |

In the second run of fddf912, signatures took 25.7 µs, the pool 1.8, the network 1.4, HTTP 1.2, execution 0.9 and the intake log 0.6.

## Prefetching in the pool

The pool's tables of ids and senders are flat indexes, whose cells are loaded for a whole batch before any is compared. In a prototype on 353a9c9, that took the pool's thread from 1.9–2.2 µs to 1.3–1.5. It has not been timed again since. The prototype also tried larger groups of signatures with longer seal periods: no gain, and slower acknowledgements.

## With IFMA

The same load at 60,000 a second, on two nodes that shared four cores of a busy Intel Xeon. **The target is missed.**

| µs a payment on a node | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| 353a9c9 | 14.6 | 16.1 | 16.6 |
| a69d01f4 | 14.4 | 15.9 | 14.9 |

The intake log fell from 0.86 to 0.70, as it no longer looks up account keys, and the pool from 1.9 to 1.5. Prefetching the balances and included ids of submissions shows no gain beyond the noise with 2 million wallets. The three queues that verify signatures take 9.1 to 10.3 µs, mostly in the library's curve arithmetic, so the target needs a faster verifier.

On `scenarios/capacity.toml`, on a quiet 32-core AMD EPYC without IFMA, three alternating runs differ by no more than their spread:

| | 353a9c9 | 8b263e85 |
|---|---|---|
| p50, s | 4.50, 4.21, 4.24 | 4.27, 4.28, 4.17 |
| p99, s | 7.05, 6.34, 6.63 | 6.41, 6.72, 6.33 |
| Cores of a node | 2.66, 2.61, 2.58 | 2.59, 2.56, 2.54 |

## Rejected

- **Fat LTO.** It saves about 0.2 µs in the pool and in HTTP, and nothing in the curve arithmetic. The build takes 379 s instead of 93 on 32 cores, most of it on one.

## The national traffic

µs for each finalized payment on a node, by thread, at dd5efdf8 and with IFMA. Proofs are excluded.

| | 4 nodes on one machine, 80,000 a second | 16 machines, 100,000 | 16 machines, overload |
|---|--:|--:|--:|
| Peers' batches | 7.4 | 11.0 | 8.4 |
| Clients' payments | 5.2 | 1.6 | 2.0 |
| HTTP | 2.5 | 2.2 | 2.2 |
| Pool | 2.2 | 2.5 | 1.9 |
| Network | 2.0 | 3.1 | 1.4 |
| Execution | 0.9 | 2.5 | 2.5 |
| Intake log and block store | 1.4 | 1.3 | 0.9 |
| **Sum** | **21.6** | **24.2** | **19.3** |

The first column has 2 million wallets, the others 100 million and tunnels on the nodes' cores. In the first, the curve library takes about 40% of the time.

**What stands in the way of 10 µs.** The library's best time for a signature is 4.4 µs, and ids and look-ups add about 1.3. In the overload, page faults take 5% of a node's time, probably because jemalloc returns allocations over 8 MiB at once. `oversize_threshold:0` would keep them at a price in resident memory, and was not tried on a node.
