# Account index

## Problem

One account's statement meant downloading every block: 85 GB for a day. The target is 20 ms a page.
At 3,000 payments/s an index gains 520 million entries a day.

## Options

Only the last was built; the others were rejected by argument.

| Option | Failure |
|---|---|
| A sorted run in each block file, as for [payment ids](payment-index.md) | An id names 151 blocks; an account names none. A quiet account costs 21,600 probes for each day. |
| Each entry links to the account's previous one | Newest first only, and backfill arrives in the wrong order. |
| An LSM tree (`fjall`) keyed by account, height and index | Chosen. |

The objections to an LSM tree for payment ids do not apply. This index is derived, runs in the
background, and is off on validators. Entries hold no payment, only its position, outcome and CRC, so a
page rereads each payment from its block.

`cargo bench -p slotfin-account-index -- 600`: 7.2 million payments among 2 million accounts with a Zipf
distribution, in memory-backed files, one run at a load average above 100.

| | |
|---|--:|
| Indexing | 350,000 payments a second |
| Size, journal included | 76 bytes a payment |
| Page of 100 | p50 1.2 ms, p99 5.6 ms |
| Page of 1,000 | p50 1.9 ms, p99 15 ms |
| Page of 100 over HTTP, on a devnet | p50 2.0 ms, p99 8.7 ms |

Not measured: a day of history, and a cold disk, where a page costs up to two reads for each payment.

## What changed on the way

- The first plan was one "indexed up to" height. After a snapshot sync it would wait for backfill,
  forever if the peers have pruned. The index stores a set of height ranges instead.
- A page was to wait for the newest block's entries, about 35 ms in every slot. It now scans up to
  four unindexed blocks itself.
- A test that damages each file of the index made `fjall` fail a debug assertion while opening. A
  panic ends a node, so any such assertion would be a crash loop. A marker file turned an
  interrupted opening into a rebuild. That was wrong: a stop or a kill in that second also deleted the
  index, which takes about 14 minutes to rebuild for each day. Counting interruptions would fail in a restart
  loop with another cause. A panic hook now writes the marker. An abort without a panic, such as a
  failed allocation, no longer does.
- A cursor holds its block's root, for the reason that a follower's does.

## One worker

With two workers, `fjall` 3.1 reserves the first for flushes. That worker puts each compaction request
back into the queue and takes it out again, for as long as the other one compacts. The benchmark with
400 blocks, in the test profile at a load average of 70, alternately:

| Workers | CPU time | Payments a second | Bytes a payment at the end |
|--:|--:|--:|--:|
| 2 | 51.0, 50.5 s | 401,000, 381,000 | 91, 95 |
| 1 | 34.5, 34.1 s | 306,000, 308,000 | 59, 56 |

A single worker also seals the memtables, so during a compaction the active one would grow without a
limit, and 1,000 queued requests would block the worker on its own queue. The writer therefore seals
them itself, and `fjall` delays it at four sealed ones. Peak memory of a rebuild rose from 167 and
205 MiB to 237 and 238.
