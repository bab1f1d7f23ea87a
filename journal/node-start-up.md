# Start-up time

## 65,536 validators

Without verified proofs of possession, one crafted genesis key can sign for all validators. Verifying
them takes a pairing for each validator, and a restarted node should be ready within 12 s.

### Options

Time from process start to serving, for one node of 256 with 65,536 validators and 1,000 wallets. The
32-core machine had a load average near 200, so CPU time is the reliable column.

| Option | CPU | Wall time, 8 threads |
|---|--:|--:|
| Verify on every start (one run) | 56.3 s | 9.8 s |
| Remember that genesis was verified, but decompress and subgroup-check each key | not measured | |
| Cache the uncompressed keys (three runs) | 0.48, 0.50, 0.52 s | 0.33, 0.40, 0.37 s |

### Choice

The cache. It starts with the chain id, and each cached point must be on the curve and compress to
the key in genesis, so a damaged cache cannot substitute a key; a test flips every bit. It is written
only after verification has passed.

Loading keys and loading accounts are not overlapped. With the cache, the keys take a fraction of a
second, and without it their verification already uses the whole compute pool.

A wiped node pays the full cost again. By the CPU time above, that is about 28 s on two cores at
65,536 validators, and under 2 s at 4,096.

## A large state

A start with 20 million wallets took 28 s on four cores: 10 s for the snapshot and its index, and 18 s
to execute the blocks after it. In a prototype, parallel loading alone gave 19.9 s, replay by stored
outcomes alone 15.1 s, and both 3.5 s.

A block records each outcome, so a run of blocks changes each balance by a sum. The replay reads parts
of blocks on all threads, hashes only the ids that outlive the run, and hashes each changed leaf once.
The next header's state root verifies the result. If it differs, the state is unchanged and the
blocks are executed. Signatures are not under that root, so a corrupt one is now found by the first
read of the whole block, and not by the start.

Four cores of a quiet machine, 2 million wallets, three alternating runs of 5a04872 and 28cd368, in ms:

| Step | Old | New | Roofline: SHA-256 on four cores |
|---|--:|--:|--:|
| The accounts file | 329 to 681 | 124 to 143 | 48, on one: its hash is serial |
| A start from a snapshot at the tip | 386 to 622 | 63 to 104 | 15 |
| A start from a snapshot and 972,000 payments | 2,231 to 2,971 | 261 to 330 | 40 |
| 1.8 million payments, executed with the new code | | 1,473 to 1,850 | 160 |
| The same, by their outcomes | | 358 to 431 | 60 |

The accounts file of 20 million wallets took 4.6 and 9.8 s, and takes 1.2 s (two runs each).

Two planned changes were not built:

- **Connecting while loading.** The handshakes take 0.05 to 0.13 s on one site, and 0.37 s at 150 ms
  RTT, in a wipe whose signing was enabled after 6.7 s. R7 cannot complete earlier, because it needs
  the peers' locks and thus the state. The price would be the rule that a start which fails, for
  example on its accounts file, never supersedes a running process.
- **Skipping the genesis accounts after a wipe.** They now take 1.9 s of that wipe. With them, a state
  difference needs none of their keys: it had 80 MB, where a snapshot has over 800.

Nodes also staggered their first snapshots before the state's size was known. With 20 million wallets,
all of them then fell into the last fifth of the interval.

### On real processes

`rolling-restart.toml` passed three runs at e4c163b, with four nodes on each 8-core machine. A start took
0.55 s at the median, and 47 of the 48 first votes came within 2.8 to 7.3 s. **One took 8.5 s, against a
target of 8.** The five slowest starts were on its machine, and this one took 2.0 s. R7
and the wait for the next slot take up to 6 s, whatever the start costs.

In `fleet/catch-up-many.toml` a killed node loaded 20 million wallets and 30 blocks in 2.6 s, and
enabled signing 3.9 s after its start. [State differences](state-difference.md) has the first votes.

## What a start checks

With an empty `data_dir` the node verifies every validator's proof of possession, and caches the result in `validator-keys.{0,1}`. A start hashes an unchanged accounts file in the background; a mismatch then logs an error and fails the next start.
