# Start-up time with 65,536 validators

## Problem

Without verified proofs of possession, one crafted genesis key can sign for all validators. Verifying
them takes a pairing for each validator, and a restarted node should be ready within 12 s.

## Options

Time from process start to serving, for one node of 256 with 65,536 validators and 1,000 wallets. The
32-core machine had a load average near 200, so CPU time is the reliable column.

| Option | CPU | Wall time, 8 threads |
|---|--:|--:|
| Verify on every start (one run) | 56.3 s | 9.8 s |
| Remember that genesis was verified, but decompress and subgroup-check each key | not measured | |
| Cache the uncompressed keys (three runs) | 0.48, 0.50, 0.52 s | 0.33, 0.40, 0.37 s |

## Choice

The cache. It starts with the chain id, and each cached point must be on the curve and compress to
the key in genesis, so a damaged cache cannot substitute a key; a test flips every bit. It is written
only after verification has passed.

Loading keys and loading accounts are not overlapped. With the cache, the keys take a fraction of a
second, and without it their verification already uses the whole compute pool.

A wiped node pays the full cost again. By the CPU time above, that is about 28 s on two cores at
65,536 validators, and under 2 s at 4,096.
