# Executing and storing large blocks

## Problem

Of 150,000 offered payments a second, 82,000 were finalized while half of the cores were idle. A backup proposes after 300 ms, and a block took about 1 µs for each payment to build, on one thread. Every node then rebuilt it in the same time, and stored it in 1.5 µs more. Roots and files had to stay byte-identical.

## Options for execution

| Option | Why not, or why |
|---|---|
| Optimistic execution, or shards by account | Not built. Two balance updates cost less than detecting a conflict, and with Zipf 1.1 one recipient is in a tenth of the payments. |
| Sum credits and debits, and order only the accounts that could overdraw | Not built. A payer could force the slow path, and it would save at most the serial loop below. |
| Keep the two order-dependent steps serial and make them small | Chosen. The check for repeats and the balance updates read flat arrays of 4 and 16 bytes a payment. Everything else is a parallel loop. Hot accounts only improve its cache hits. |

There is one code path. Below 32,768 payments its loops stay on the calling thread. The threads are a pool of their own, because in the global one a block would wait behind signature checks. A thread of another pool never hands work over, since it would run unrelated jobs while it waits. That keeps the simulator's sweeps serial, and gives the property test its serial side.

## What each change gains

`cargo bench -p slotfin-chain --bench block_path`: 2 million wallets, Zipf 0.8 senders and Zipf 1.1 recipients. Figures are nanoseconds for a payment, each the median of a run's blocks. The old code is 5a04872. The digest of all roots and files was equal in every pair of runs.

Blocks of 200,000 on four cores of a quiet machine with AVX-512, three alternating runs. The one-core column is one run. It has the gain of the changes named beside it, and the next column that of the threads.

| Stage | Change | Old | New, one core | New, four cores | One-core roofline |
|---|---|--:|--:|--:|--:|
| Arrival | 16 hashes at once; a flat account index with prefetching | 674 to 825 | 345 | 425 to 474 | 145 |
| Build | Bitmap ranks in place of a hash map; a flat id index; 16 hashes at once | 556 to 668 | 391 | 159 to 168 | 130 |
| Rebuild | the same | 517 to 685 | 393 | 159 to 171 | 130 |
| Store | Known ids, a plain-copy encoding, a buffer of 320 KB | 925 to 979 | 183 | 139 to 159 | 50, and the disk |
| State root | No sort; the changed nodes of a page hashed together | 233 to 285 | 137 | 45 to 48 | 20 |
| Finalize | Ids indexed by compare-and-swap | 50 to 69 | 58 | 30 to 33 | 10 |

Arrival uses one thread in both columns; why it was faster on one core was not traced. The rooflines count hashes, random reads and copies, and are from the prototype's profile.

Without AVX-512, on another quiet machine (28cd368, three alternating runs, four cores):

| Payments | | Arrival | Build | Store | State root | Finalize |
|--:|---|--:|--:|--:|--:|--:|
| 200,000 | old | 629 to 822 | 497 to 658 | 721 to 977 | 181 to 258 | 38 to 64 |
| | new | 513 to 660 | 166 to 239 | 103 to 138 | 49 to 65 | 26 to 32 |
| | new, CPU time | 513 to 660 | 453 to 579 | 140 to 171 | 162 to 210 | 50 to 72 |
| 12,000 | old | 654 to 704 | 335 to 365 | 613 to 633 | 1,002 to 1,069 | 131 to 134 |
| | new | 499 to 576 | 306 to 338 | 254 to 302 | 837 to 939 | 134 to 166 |
| 2,000 | old | 669 to 784 | 343 to 401 | 764 to 886 | 1,989 to 2,324 | 275 to 399 |
| | new | 513 to 613 | 296 to 361 | 606 to 708 | 1,672 to 1,790 | 285 to 320 |

So the index alone gains about a fifth on arrival, and the wide hash another fifth. Finalization now also records [which accounts changed](state-difference.md).

With 600,000 payments on 8 cores (single runs), building went from 633 to 138, storing from 1,630 to 154 and the state root from 177 to 29. Without the early writeback, storing took 228.

The prototype had reported 1,112 to 708 for arrival, 1,000 to 200 for a build, 1,547 to 166 for storing and 184 to 102 for the state root, with the pool's work included.

## Costs

- At 36,000 payments, just above the threshold, a build takes half the time and 28% more CPU time (638 to 651 against 493 to 519). All stages together still use a quarter less.
- With 20 million wallets and 12,000 payments, the state root takes 27 ms instead of 19, at 42 ms of CPU time instead of 59 (one run). The old code copied that state's leaves in parallel. No vote waits for this stage.

## What failed

- **The bitmap for every block.** Scanning it costs 0.3 ms at 2 million accounts, which made a block of 2,000 payments a quarter slower than before (571 to 656 against 460 to 485). Small blocks sort their accounts.
- **A thread that fsyncs during the write**, as in the prototype, makes the order of disk operations depend on timing, so the simulator and the power-loss tests could not run it. `posix_fadvise(DONTNEED)` starts the writeback from the writing thread.
- **Allocator settings.** A block's memory is fresh, and a page fault is slow in a virtual machine. With jemalloc's `oversize_threshold:0`, a build and a rebuild took 108 and 121 against 138 and 112. With `thp:always` they took 122 and 97, but the worst block took 328 against 169. Neither is set.

## What is left

On one core a build is still three times its roofline. The rest is page faults, the copy of the body and the second pass over the candidates. The two serial steps are about two fifths of the wall time on four cores. At 600,000 payments the whole build is 83 ms of a p99 near 6 s, so we stopped.

## On real processes

All runs used separate 8-core virtual machines with AVX-512 IFMA. Their speeds differ, their hosts took up to a fifth of their time, and tunnels on their own cores carried the traffic.

### The highest rate

`fleet/capacity-150000.toml` with 16 nodes and two load generators. The first five runs used 0352c8c with the grouping of 3d7869b.

| Offered | Refused | p99, s | p99.9, s | Cores and MiB of a node | Checks |
|--:|--:|--:|--:|---|---|
| 150,000, three runs | 0 | 5.73, 5.65, 5.64 | 5.97, 5.80, 5.78 | 3.2 to 3.3, 1,305 | passed |
| 175,000 | 0 | 5.72 | 5.91 | 3.5, 1,468 | passed |
| 200,000 | 39% | infinite | | 4.0, 3,550 | **failed**: clock lag 4, and an unfinished drain |
| 200,000, at 32bc59c | 0 | 6.61 | 11.87 | 3.9, 2,352 | passed |

At 200,000 tx/s the slowest nodes fall behind their peers' batches. They then request batches and bodies, which adds to their work. In the failed run, ranking the holders of those requests took half of one node's pool thread. 32bc59c removes that, but other changes and a quieter host lie between the two runs, so its own gain is unknown.

| Limit for one node | Cost of a payment | Roofline, tx/s |
|---|---|--:|
| CPU, with the tunnel | about 25 µs, a third of it in peers' batches | 300,000, and 270,000 on the busiest machine |
| Peers' batches, which use at most four threads | 9 µs, against 3.4 for a signature alone | 440,000 |
| `max_block_payments` at its maximum | | 262,144 |
| The proposal, before the first backup's at 300 ms | 0.21 to 0.25 µs at the median | 300,000 |
| The disk, at 170 to 260 MB/s | 570 bytes: block, intake log and snapshots | 300,000 |

So the bottleneck is the CPU time of the busiest machines, at three quarters of its roofline, and signatures are its largest part. The executing threads use 0.2 of a node's 3.3 cores.

With four nodes, 150,000 tx/s passed twice, at 6.07 and 5.93 s. An earlier run failed because the checker fell behind in reading 200 MB of JSON a slot; from 5548ae4 on it kept up. At 250,000 tx/s, builds on the saturated machines took up to 600 ms and lost slots to backups. Then 187,000 tx/s were finalized, the rest was refused, and the lag stayed at 1.

### 50,000 tx/s

`capacity.toml`, two nodes on each machine, alternately. The new code is e4c163b with the grouping of 3d7869b.

| | p99, s | Cores of a node | Proposal, vote and finality in the median slot, ms |
|---|---|---|---|
| 6266c6c | 6.45, 6.45, 6.43 | 2.02, 2.01, 2.01 | 163, 356, 2,360 |
| New | 6.19, 6.14, 6.05 | 1.92, 1.90, 1.92 | 86, 242, 2,017 |

**The target of 400 ms less is missed**: the pairs differ by 261, 314 and 384 ms. Only about 110 ms of that precede the vote, and the rest is from aggregation. We had expected 320 ms from execution, because the prototype's machine took 1 µs a payment, where these take 0.7 under load. A block that took no time at all would gain another 220 ms.

Two other comparisons of 60 s gave more: 6.27 against 6.78 s at 860d765, and 6.22 against 38.5 s where one machine was slow and 6266c6c failed. In the latter the new pool used 2.16 cores, because it verified each batch of 64 payments by itself. With a shortest period of 10 ms between signature checks it uses the 1.9 above, on other machines, and the median acknowledgement takes 28 ms instead of 21.

## The present design

From 32,768 payments on, a block is executed on up to 8 threads. The balance updates, transactions and the check for repeated
ids still run in order, so no result depends on the threads.

The [national load](national-load.md#the-serial-phases-of-a-large-block) has the latest times of the stages.
