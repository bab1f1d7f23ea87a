# The status of an old id

## Problem

An id that no block holds is `expired` only after a search of the 151 slots up to its expiry. For blocks older than the 256 in
memory, a profile gave 5.4 ms of CPU, against 5 µs for a recent id. Anybody can ask for such ids.

The index was not the cost. Each of the 151 files was opened for its summary, and each open derived that block's root from the next
anchor above it, with one read for each of up to 250 headers. The search for the first height did the same about 20 times.

## Options

| Option | Verdict |
|---|---|
| A larger cache in memory | Random old ids miss it. A year of summaries is 1.2 GB. |
| One index for each expiry slot | One probe in every case, but every id is written a second time, and backfill, repair and pruning would have to maintain files that span 151 blocks. |
| **Sequential reads of headers and expiry bits** | Chosen. |

## Design

`expiry-cache/` has each block's 256 expiry bits at a fixed offset. A look-up reads the window's headers and bits with one call each, links
the headers in memory, and opens only the blocks that have the expiry slot. The search for the window uses unverified header
records, and two verified blocks confirm its result.

A wrong bit would turn a paid payment into `expired`, so a record's checksum covers the root of its block. The file is then only a
cache: it needs no fsync, backup or migration, and a look-up fills in the records of earlier releases.

## Results

Medians of one run each, on a heavily loaded machine. The target was 0.5 ms.

| Measure | 353a9c9 | New |
|---|--:|--:|
| HTTP latency with a Python client, after 1,700 s at 3,000 payments a second (`scripts/bench-history`) | 14.4 ms | 0.63 ms |
| The look-up alone, in a test build, with expiries 14 or 15 slots after each block | not run | 0.21 ms |
| The same, if every block of the window has a payment with that expiry slot | not run | 2.3 ms |

The last case misses the target, since all 151 files are still opened and probed. About 450 payments in each block, with expiries spread over all
slots, nearly cause it. Only the index for each expiry slot, or a filter of the ids with rare expiries, would remove it.
