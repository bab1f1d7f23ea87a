# Payment index

## Problem

`GET /v1/payments/{id}` needs id -> (height, index, outcome) for all history, at up to 65,000 inserts
and 50,000 look-ups a second, with flat memory. A miss turns into `expired`, a terminal status, so
an index that lags, or has a hole it does not know about, gives a wrong answer.

An id starts with its expiry slot, and only the 151 slots up to that one can hold the payment.

## Options

1. **fjall**, an LSM tree: one sorted batch for each block, a 128 MiB cache, no `fsync`.
2. **Buckets**: a hash map for each open expiry slot, sealed into a sorted file when the slot is final.
3. **Per-block runs**: a sorted run with a Bloom filter inside each block's own file.

`dc97ca0` has all three; `4e7fae5` removes the first two. Those two are prototypes without recovery
or gap tracking, and the buckets verify no checksum on reads, which flatters both.

Workload: 60 blocks of 260,000 new payments, back to back. Nine in ten expire 14 or 15 slots ahead,
the rest anywhere. After each block come 200,000 look-ups, skewed to recent blocks, half of them for
absent ids, each answer checked. Every option also computes the ids and writes and syncs the body.
Three alternating rounds, on a 32-core AMD EPYC with a load average of 20 to 80 from other work:
**indicative only**, so the table has CPU time. One block stands for 4 s.

| | fjall | Buckets | Per-block runs |
|---|--:|--:|--:|
| Store and index, CPU ms per block | 432, 448, 646 | 317, 344, 415 | 276, 230, 268 |
| Background threads, CPU ms per block | 283, 259, 405 | 0 | 0 |
| Look-up, CPU µs | 4.8, 6.1, 6.9 | 1.4, 1.6, 1.7 | 6.4, 5.7, 6.4 |
| Peak RSS, MiB (about 85 is the block and its encoding) | 605, 607, 600 | 546, 548, 547 | 153, 153, 153 |
| Peak RSS with expiry 150 slots ahead, one run | not run | 1,422 | 153 |
| Bytes written per payment (157 is the body) | 317 | 185 | 170 |

## Decision

Per-block runs. They lose on look-ups: 0.3 cores at 50,000 a second against 0.08 for buckets, and
so also on total CPU when both rates peak together. They win on the rest:

- With buckets, *clients* set the node's memory, by their choice of expiry. The 1,422 MiB is after
  60 of the 150 blocks for which a bucket stays open.
- Open buckets must be rebuilt at each start from up to 150 blocks, 6 GB at this rate. Runs need nothing.
- The index is durable with its block, before finalization. There is no "indexed up to" height that
  could race the tip, no thread, and no second account of gaps, backfill and pruning.

## Wrong guesses and things left out

- The plan was to choose between fjall and buckets. The third option came from working out what
  buckets do after snapshot sync, when blocks arrive newest first and reopen sealed buckets.
- fjall's first run, with default options and 20 blocks, averaged 19 µs a look-up, and one batch
  took 20 s. Pinning its filter and index blocks removed that; the table has the pinned figures.
- Look-ups were expected to be bound by cache misses in the filters. They cost nearly as much with
  12,000 payments a block (5.2 µs). A profile puts 13% in the scan of summaries and filters; most of
  the other top entries are kernel functions of `open`, `pread` and `close`.
- Keeping 256 block files open would save the `open`. It was not built: handles would have to be
  invalidated when a block is repaired, for a fraction of 0.3 cores at the highest query rate.
- An entry holds 8 bytes of the id, not 32. That costs a second read and a hash for each hit, and
  saves 24 bytes a payment, 6 GB a day at 3,000 payments/s.
