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

## A sync without proofs

Blocks are stored only up to a finality proof. Peers that omitted the attached proofs and refused states made a sync hold all its blocks: 909 MiB after 1.7 million payments.

| Option | Result |
|---|---|
| Stop at a full window, and ask other peers for a proof or a state | Rejected by reasoning: an honest chain can have a long run without proofs, and a follower has perhaps one upstream. The sync would never end. |
| Store blocks without a proof | It changes the stored format. |
| Keep only the state, as after a state difference | Built. Headers link the blocks to a verified proof, so they are final. Backfill fetches them again, and needs no proof. |

The window is 32 bodies, 524,288 payments or 1,024 empty blocks, imported by a sync since the base last moved. Blocks that the node held before do not count, so the end of a stall discards none.
The cost is a second download of such blocks. The test counts held blocks; the resident memory was not measured again.

## The rules in full

The node loads its newest valid snapshot and replays the blocks after it, so the work is at most one
snapshot interval, whatever the chain's length. It sums their stored outcomes, checks the result
against the next header's state root, and executes them only if that fails. Each node offsets its first interval by its index,
so that nodes write their snapshots in different slots.

| Damage | Effect |
|---|---|
| Newest snapshot | The older one is used. |
| Both snapshots, or both [key tables](../docs/storage.md#account-keys) | Replay from genesis. Above three intervals it runs after the start, and a state difference may overtake it. |
| A handover | It is rebuilt from its terminal block, or else fetched before any block is replayed. |
| A block after the snapshot | Replay stops there, and sync rebuilds the rest of the state. |
| An older block | The first read finds it and answers 503; backfill replaces it. |

1. **Headers** are fetched from that block down. Each is authenticated by its child's `parent_root`.
2. **A state difference** is fetched if it skips 65,536 payments, those that the node's uplink carries in 250 ms, or 512 blocks, or if no peer serves
   the next block. It leads from the node's own state to one of the last three finalized ones, which
   all peers serve from memory, or else to a peer's stored snapshot. Its summary is verified against
   a finalized header's `parent_state_root`, and [each other part](state-difference.md)
   against the summary. If no peer serves one, sync continues with blocks, and asks again after 1 s of a stall.
   The state is applied only once headers link the target to the node's own finalized tip, unless that is genesis.
   If a quorum answers for 2 slots that it lacks those headers, the node continues like an empty one. It prunes its old
   blocks as `retained_blocks` says, and keeps the others as files that answer 503. If a peer serves the headers later, it
   serves those blocks again, or exits on a conflict.
3. **Bodies** are striped over several peers, and each part is verified against `payments_root`.
   Their signatures are not checked again, and the state root is checked at the target.
4. **Backfill** then fetches the skipped blocks, newest first, while the node already votes. Queries
   that need those blocks answer 503 `syncing` meanwhile, never `expired` or `unknown`. Its files are written
   outside the queue of locks and finalizations. A range that no peer serves yields to the next lower one after 1 s,
   and later continues below the unavailable blocks if a peer has their headers and there are fewer than 256 ranges.
   The first pass over such blocks takes a round trip for each 16, and later ones a second.
   An [archive](../docs/archives.md) takes over a range from the peers for as long as it delivers.
   A pruning node fetches only the headers below its retained blocks, which returning peers need.

A holder whose uplink is full redirects a request to a peer that asked for the same part earlier.
Syncing nodes thus serve each other the parts that they have verified. A redirect delays a part by
at most two slots, and ends after 1 s once the holder has spare capacity. A member passes an observer's request for a block that it has pruned to its other observers.

Every fourth non-empty block, every block of 65,536 payments or more, and every 256th block comes
with its own finality proof, which is verified. Sync finalizes at those blocks, so it holds few in
memory and a restart loses little progress. A receipt for a block between them carries the headers
up to the next proof. A proof whose round cannot be that of its block is ignored, because retired keys can forge one.

A sync keeps its target until it completes or no peer serves it, and downloads the next target's
blocks behind it. It moves to a later state if that and one body are smaller than the missing bodies, and waits
up to two slots for that if a new body would take longer. During the download of a state, the target follows the chain, and later bodies wait if they
have 16,384 payments or more. `GET /v1/status` shows its progress.

A node that restarts before it has written its new snapshot syncs its state again.

| Quantity | Limit | Beyond it |
|---|---|---|
| Pending proposals | 32, for 2 slots | The oldest is dropped. |
| Fetches by root | 16, and 8 justified ones, for 2 slots | The oldest of that kind is dropped. |
| Requested from one peer | 1 MiB at first; up to 8 MiB while it answers within 1 s | The rest goes to other peers, or waits. |
| States kept for syncing peers | 2, until 20 s after their last request or this node's download, and for at most an hour | A state is served only while it is one of the last three. |
| Timeout | 0.25 to 1.25 s by size, plus twice the peer's last latency, plus the backlog that it reports, up to a slot | Another peer is asked; an idle one is asked earlier. A silent or lying peer is asked last for 30 s. |
| Requests passed between observers | 128 per peer, 1,024 in all, for a slot | Refused at once. |

## The present import and its limits

A proposal carries a manifest of payment batches, which the node normally holds and has verified.
If the [missing batches](../docs/mempool.md#blocks) stop arriving, or the batches do not yield the header's
`payments_root`, the node fetches the full body and verifies only the new signatures.

Besides an [invalid](../docs/ledger.md#block-validity) block, the node refuses one without a quorum whose
slot starts more than 2 s ahead of the clock.

Missing ancestors are fetched as headers, then as bodies from several peers in parallel.

After 32 bodies or 524,288 payments without a finality proof, a syncing node keeps only their state, and leaves them to backfill. Only finalized blocks are skipped, so a quorum has stored each of them.

| Quantity | Limit | Beyond it |
|---|---|---|
| Forks | 32 leaves; 4 full blocks of payments, of at least the default size | The oldest leaf of the proposer with the most leaves is dropped. The head, the lock, justified blocks and their ancestors are exempt. |
| Missing ancestors without a quorum | 65,536 | The block is refused. |
| Response | 2,048 headers, 2,048 payments or about 1 MiB of a state | Further requests. |
| Bodies in download | 32 blocks or 524,288 payments; backfill 16 or 131,072 | The rest waits. |
| Queued requests of peers, per topic | 128 per peer, 1,024 in all, and one for headers from each peer | Refused at once. |
| Read for one peer, per topic | 250 MB/s, which bounds its CPU time | The request waits; the least served peer goes first. |
