# Serving receipts

## Problem

Each receipt read and rehashed its whole block, in one queue for all clients: 91 a second at 3,000
payments/s, and 8 with large blocks. The target is 9,000 a second at any block size, with a p99 of 50 ms.

## Where the tree lives

| Option | Cost | Verdict |
|---|---|---|
| Cache whole trees with their blocks | 221 bytes a payment: 64 MiB hold one full block | not built |
| Write the tree into the block file | hashing before the lock is saved, and a new file format | not built |
| Cache the levels above chunks of 32 payments, and reread one chunk | 2 bytes a payment: 64 MiB hold three hours | chosen |

The block's `payments_root` is the checksum of the partial read. A large block is hashed on up to eight
threads of its own, because the shared pool has the priority of consensus.

All figures come from a 32-core machine with a load average of 50 to 130 from other work, so the wall
times are indicative. From `cargo bench -p slotfin-storage --bench chain_store`:

| Payments in a block | First receipt, wall time | Each further one, CPU time |
|---|--:|--:|
| 12,000 | 6 ms | 53 µs |
| 262,144 | 48 ms | 58 µs |

Random receipts over more history than the cache holds still cost one pass over a block each. They
have their own queue, so they do not delay new blocks.

A new block is no longer hashed for its first receipt: execution passes on the roots of its chunks. The gain
of that change alone was not measured; by the table, it removes a wait of 6 to 48 ms from each block.

## Threads and fairness

One node at 3,000 payments/s, with the `receipts` benchmark of `slotfin-client`. CPU time is the
node's, less its idle share, under an unlimited client. The first two rows alternated three times; the
last ran twice, later, under more load and with a 1 ms sleep removed from the unlimited client.

| Design | Receipts a second | CPU µs each | p99 of a second client |
|---|--:|--:|--:|
| Blocking threads, 8 reads for each client (`2938420`) | 7,571 to 9,867 | 165 to 195 | 10 to 15 ms |
| New blocks on the HTTP thread, 8 for each client | 6,944 to 7,981 | 110 to 120 | 15 to 21 ms |
| The same with 128 for each client (`7f972cb`) | 14,625 and 16,680 | 75 to 85 | 52 and 54 ms |

A profile of the first had task switches and wake-ups at the top, and SHA-256 at 3%. The second was
expected to raise the rate and did not: the workers idled while eight permits passed between them.
The third pays with the second client's latency.

With 260,000 payments a block the same node served 4,861 of 9,000 a second, in one run at a load
average above 90. HTTP threads yield to other work, so that run does not show the node's limit.

## The priority of the HTTP threads

Above a fifth of a core, a thread moved to niceness 6. The target rate takes about a quarter of a core on each
of four threads. An earlier experiment on shared cores had a p99 of 220 to 330 ms with that rule, and 105 ms
without it. One run each on 8-core virtual machines, at 9,000 receipts and 3,000 payments a second, with
execution's tree:

| Budget of a thread | Four nodes and the client on eight cores: p50, p99, ms | Added finalization time, ms | One node on its own four cores: p99, ms |
|---|---|--:|--:|
| 20% | 6.2, 76 | 207 | 3.9 |
| 50% (chosen) | 2.3, 89 | 222 | 4.8 |
| No limit | 3.5, 86 | 285 | not run |

The expected gain at p99 did not appear: the verifying client was starved too, and its delay counts. Half a
core lowers the median at about the same cost to finality, and still demotes a flood. A profile is flat, with
SHA-256 and file reads at about a tenth each, so serving new blocks from memory was not built.
