# Sync, snapshots and repair

## Problem

A node returns from a pause, a restart, a rollback, a wipe or with corrupt files. The targets at
2 million wallets: catch up from 60 s at 9,000 tx/s in 2 to 3 s, be ready 20 s after a wipe on a
chain of any length, and 12 s after a restart. Peers may lie, be silent or lack history, and the
finality proof to sync to changes every 4 s.

## Decisions

The alternatives in this section were rejected by argument and arithmetic, not built.

**Direction.** Fetching forward by height needs a finality proof for each range before its blocks
can be trusted. Fetching headers backward from one verified proof authenticates everything by hash,
and the headers (120 bytes each) give the exact size of the gap before any body is requested.

**A moving target.** One sync runs at a time and keeps its target. Newer proofs wait, and replace it
only when a whole pass over the peers has brought nothing.

**Blocks or snapshot.** The switch is at one snapshot interval (1,000,000 payments, 157 MB). The
snapshot at 9,000 tx/s had 152 chunks of at most 1 MiB, so below that distance it saves no bytes,
and it leaves statuses at 503 until backfill. A 60 s pause (540,000 payments) stays on blocks.

**Staggered snapshots.** Snapshots at common heights could be downloaded from many peers at once,
but every node would write over 100 MB in the same slot. We stagger them and download from one
peer, at the serving quota of 64 MB/s. The price: if that peer fails, the download starts again.

**Repair is sync.** The core keeps two positions, the durable tip and the ledger's state. Snapshot
sync puts the state above the tip; a corrupt block in the replay range leaves it below. The same
code closes both gaps. Truncating the chain to the last good block would be simpler, but would
lower the reported finalized height.

**Proofs for old blocks.** A proof is 230 KiB or more, 12% of a block at 3,000 tx/s and 1,900 times
an empty one. Sync fetches one for every fourth non-empty block. They also let it finalize as it
goes, which bounds its memory.

**Pruning** (`retained_blocks`) is off by default. It bounds disk use (bodies alone are 41 GB a day
at 3,000 tx/s), but a pruned node has no old receipts, and cannot backfill a wiped peer.

## Measurements

Indicative only: one run, on a 32-core machine with a load average of 130 to 160 from other work.
Four processes, 64 validators, 2 million wallets, 9,000 tx/s.

| Fault | Time |
|---|--:|
| 60 s pause, to caught up | 4.9 s |
| Restart of one node, to ready | 6.3 s |
| Wipe at height 32, to ready / to full history | 8.1 s / 9.6 s |
| Rollback by 18 blocks, to ready | 7.9 s |
| Snapshot and three blocks corrupt, to ready / to repaired | 5.7 s / 6.2 s |
| SIGKILL of all nodes, to all ready | 8.4 s |

The pause misses its 2 to 3 s under that load. The log shows a steady 1.1 to 1.2 s for each four
blocks, after 1.4 s for the first four. In a profile of the whole `recovery` benchmark, block
production included, SHA-256 has 20% of the samples and the ledger's index look-ups 19%. One known
waste is ours: the job that attributes a forged body hashes it, and execution hashes it again. The
job runs on another thread, so we left it.

The `recovery` benchmark's worst restart (a snapshot and 27 blocks of 36,000) took 4.0 and 5.1 s at
load averages of 160 to 220. A restart of all nodes adds up to 8 s of protocol, so on a machine that
slow, `snapshot_interval_payments` must be lower to stay within 12 s.

## What went wrong

- The first version retried a failed snapshot for ever. A peer that sent a valid chunk 0 and then
  nothing could hold a sync, if no other peer had a snapshot. It is now penalized, and three failed
  attempts fall back to blocks.
- A pass over the peers counted as failed even when each had delivered. With few peers, a long
  header download then looked stalled, and the next proof could restart it.
- The random fault test (seed 34) found `BlockRejected` for a valid proposal at or below the
  finalized state. Such a proposal is now dropped silently.
- Seed 77 reported a forged proof in storage. The test's fake signature did not cover the signer
  set, so the forgery was a valid proof with three signers of four. The fault was in the test.
