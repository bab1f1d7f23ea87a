# Ledger state: a persistent balance tree with lazy hashes

## Problem

Every unfinalized block needs its own balances and its own state root. A snapshot of 20 million
wallets must not stall the chain thread, and must be verifiable while it downloads. Building and
validating a block are both on the vote path.

## Options

The figures in this table are arithmetic, or come from the library comparison. Only the last option
was built.

| Option | Cost |
|---|---|
| Flat binary tree, one leaf for each account | 128 MiB of hashes at 2 million wallets; 34 ms for 24,000 updates and 266 ms for 400,000. Forks need a patch of inner nodes for each block. |
| Rehash all balances for each block | 16 MB at 2 million wallets, which is cheap, but 160 MB at 20 million, even for a block of one payment. |
| Copy-on-write pages of 1,024 balances | A block of 12,000 payments touches most pages: about 100 MB copied at 20 million wallets. |
| **Persistent 16-ary tree over leaves of 64 balances** | Copies and rehashes 512 bytes for each changed leaf. |

Keys never change, so they are hashed once for each page and stay out of the tree. That removes
four fifths of the bytes. With a persistent tree, a fork, the finalized state and a snapshot are one
type. Execution only lists the changed balances; the copy and the hashes follow the vote.

The state root is the hash of a flat summary (39 KB at 20 million wallets), not the top of a tree.
The summary doubles as snapshot chunk 0, so each chunk is verified alone, without Merkle branches.
A hash chain for each expiry slot was the first idea for the included ids. It was dropped because a
chain can be verified only when all its chunks have arrived, which does not identify a lying peer.

Key and id lookups share one index type of 8 bytes for each entry (a keyed 32-bit hash and a
position). A map keyed by the 32-byte value would store every key twice.

## Measurements

`cargo bench -p slotfin-ledger` at `fca3882`, on one thread of a 32-core AMD EPYC. **The machine was
busy (load average 20), so the times are indicative.** Senders are Zipf 0.8 and recipients Zipf 1.1
over 2 million wallets. Each cell is median / worst of 7 blocks (roofline), in ms, without signatures.
The roofline counts SHA-256 compressions (38 ns), random reads (9 ns) and copied bytes (0.08 ns).

| Stage | 12,000 payments | 36,000 | 200,000 |
|---|--:|--:|--:|
| Admit and seal | 15.0 / 18.0 (3.9) | 45.9 / 54.0 (11.7) | 323 / 447 (65) |
| Receive batches | 10.5 / 11.1 (3.8) | 29.4 / 33.6 (11.4) | 179 / 254 (63) |
| Build block | 3.8 / 4.9 (1.5) | 13.0 / 15.2 (4.4) | 74 / 90 (24) |
| Validate block | 3.6 / 4.6 (1.5) | 14.1 / 16.3 (4.4) | 84 / 105 (24) |
| State root | 14.4 / 15.0 (3.8) | 27.6 / 28.0 (8.0) | 47 / 60 (16) |
| Finalize state | 1.7 / 1.9 (0.1) | 3.9 / 5.4 (0.4) | 9.1 / 12.4 (2.0) |
| Remove from pool | 1.4 / 1.6 (0.1) | 3.8 / 4.1 (0.4) | 24 / 33 (2.4) |

Genesis loaded in 302 ms and took 105 MiB. A snapshot of 126 MiB encoded in 15 ms and loaded in
310 ms. A signature took 15.7 µs alone, 8.9 µs in a batch of 8, and 3.4 µs in one of 1,024.

With 20 million wallets, at load average 60: 1,065 MiB, genesis in 8.2 s, validation in 8, 23 and
149 ms, the state root in 57, 129 and 379 ms, and finalization in 10, 22 and 75 ms.

## What did not help

Timers inside the execution of 200,000 payments gave 10 ms for the id checks, 35 ms for balances,
27 ms for the Merkle root and 6 ms for the copy of the body. The guess was that the hash map of a
block's accounts caused most of the 35 ms. `4071d9a` replaced it with a sort, which also walks the
tree in order. Median validation times in three alternating runs, at load average 40:

| Payments | Hash map | Sort |
|---|---|---|
| 12,000 | 3.5, 4.4, 5.2 | 4.0, 6.3, 6.3 |
| 36,000 | 11.4, 15.6, 16.8 | 11.6, 16.9, 23.1 |
| 200,000 | 69, 117, 135 | 85, 127, 108 |

It gained nothing, and `6bc4497` removed it.

## Remaining headroom

Building and validating are about three times their roofline. At the customer's burst the gap is
18 ms of a 5,600 ms p99. Not tried: multi-buffer SHA-256 or threads for `payments_root`, and freeing
the previous state version on another thread (it is part of "finalize state"). The first two were [built later](parallel-execution.md).
