# Block storage

## Problem

Two durable writes lie between a block's votes and the merchant's event: the lock with its block,
and the finalized block with its proof. Blocks have 2 to 40 MB. History also has to take gaps from
snapshot sync, backfill from the top down, repair in the middle, and pruning from the bottom.

## Options

Only the last was built; the others were rejected on paper.

| Option | Writes of a body | Objection |
|---|--:|---|
| Stage in one file, append to a segmented log on finalization | 2 | The second write is on the critical path. |
| The same, with the append in the background | 2 | Twice the disk traffic, and two places to look for a block. |
| Append every imported block to the log, and mark the finalized ones | 1 | Forks stay on disk. Backfill and repair need an offset index and compaction. |
| One file for each block, renamed into a segment directory on finalization | 1 | One inode for each block: 7.9 million a year. |

The body is written and synced right after import, while the votes are aggregated. A lock or a
finalization is then one `fsync` of a small record. The rename and the proof at the end of an older
block's file need no `fsync`: recovery repeats the rename, and any later proof covers the block.

## Figures

`benches/chain_store.rs`, three runs at 260,000 payments a block and one at 12,000, on a machine
busy with other work (indicative). Medians in ms, with the worst single call in brackets.

| | 12,000 payments | 260,000 payments |
|---|--:|--:|
| Staging, which would otherwise precede the lock | 6.9 (29) | 298, 243, 319 (997) |
| Lock | 0.36 (4.0) | 0.34, 0.29, 0.39 (9.3) |
| Finalization | 0.51 (2.4) | 0.48, 0.44, 0.54 (12.3) |
| Watermarks: 40 bytes and one `fsync`, the floor | 0.38 (5.2) | 0.49, 0.50, 0.66 (8.8) |

Both steps are at the floor, whatever the block's size. In two later runs, with a load average of
80 to 190, all three small writes took 3 to 4 ms.

There is one writer. A finalization that arrives a slot late can wait behind the staging of the
next block.

## Smaller decisions

- **Two alternating files** for each small record, in place of write, `fsync`, rename and a second
  `fsync` of the directory.
- **The chain id is a file name.** With the id inside a file, one flipped bit leaves a choice between
  refusing a repairable directory and overwriting another chain's.
- **Opening syncs what it read.** After SIGKILL an unsynced record is visible. A node could report
  it, overwrite the other copy, and lose both in a power loss. Tests with one crash do not find
  this; it takes a kill followed by a power loss.

## Do the tests notice a missing `fsync`?

The crash tests fail the in-memory disk at each operation in turn, then lose or tear what was not
synced. Each of the crate's 13 sync calls was removed in turn. Twelve removals fail a test,
including the one behind watermarks, locks and finalization. The thirteenth only paces the writing
of a large snapshot. The three syncs at start-up are caught only by the tests that mix kills with
power losses.

The exercise also found a bad test. It retried on any error, so it looped for ever on a directory
that could no longer be opened. It now accepts only the injected error.

## The benchmark

`cargo bench -p slotfin-storage --bench chain_store -- <payments per block> 60`, on a 32-core AMD
EPYC virtual machine with ext4 that was busy with other work, so the figures are indicative. Medians:

| Operation | 12,000 payments per block | 260,000 |
|---|--:|--:|
| Save watermarks | 0.4 ms | 0.5 ms |
| Save a lock (one pair of the two) | 0.4 ms | 0.3 ms |
| Finalize | 0.5 ms | 0.5 ms |
| Look up a payment, half of them absent | 4.8 µs | 6.3 µs |
| Open the chain (reads only the tip and the staged blocks) | 2 ms | 68 ms |

## Rules of reads and repairs

A directory of format 1 without `node-record` gets a record without the `data_loss` flag. After three panics of its
database, the account index stays closed until the next start.

A block is served only if parent links lead to it from a root in the commit record or in
`gap-parents`. The first read of an old block after a start therefore reads all headers above it.
Blocks below a header that is lost, or of another chain, answer 503 until a peer supplies it. Earlier
releases kept no `gap-parents`, so a start without that file takes the roots from the files below the gaps.

A look-up visits the blocks of the 151 slots up to the id's expiry, skips most by `expiry-cache/` or a
filter, and confirms a match against the payment itself. It answers `expired` only if it
searched all of those blocks. The filters of the last 256 blocks stay in memory once used: 5 MB at
3,000 payments/s, and at most 105 MB with 262,144 payments in every block.

A block's first receipt hashes the block. Its Merkle tree above chunks of 32 payments is then cached,
at 2 bytes a payment and 64 MiB in all, and each further receipt reads and hashes one chunk.

A running node cycles through its blocks that are more than 1,024 below the tip, at up to one block
and 2 MB a second, and repairs their corrupt records. After each start it also links all headers to the
tip in the background, and records those that `headers/` lacks. To have a reported block repaired at once,
request `GET /v1/blocks/<height>`.

A block names only accounts of its parent's state by index, and holds other keys in full. So genesis and the
blocks alone rebuild the tables. A node compares both tables with its state at each start, and again in slices
while it runs. It adds new accounts every 16 blocks.

| Event | Behavior |
|---|---|
| Failed write or `fsync`, full disk | The process stops. The message names the file and the cause. The next start writes the last records and the unfinalized blocks again before it trusts them. |
| Corrupt or deleted key table | The other table is used, and the node repairs this one. If both lack a key, the snapshots are unusable too: the node replays from genesis or syncs its state, and answers 503 for the affected blocks until then. |
| Lost block of the lock | The lock is discarded, and its round stays the source watermark. |
| Corrupt `watermarks` or `tip`, or both `lock` pairs | The node uses the older copy, or none, and recovers as from an old or empty disk before it signs or answers. Without any `tip`, it continues from the highest block that has its own proof. |

| File | Content | Durable before |
|---|---|---|
| `format-<n>-chain-<id>` | Empty. Its name gives the data format and the chain id. The format is 4 from the first start, and 5 from just before the activation of protocol version 6 is stored. Releases refuse a higher format than their own. | anything else is written |
| `node-record` | The node that owns the directory, the identities of its last process, the `data_loss` flag, and the inodes and birth times of `{watermarks,lock,tip}.{0,1}` | the node connects |
| `staged/<root>.block` | An unfinalized block | a lock or commit record refers to it |
| `account-keys/{0,1}.keys` | Two equal tables with the [key of each account](../docs/storage.md#account-keys) | another file names the account by its index |
| `headers/<segment>.headers` | The header of each finalized block, 128 bytes each; never pruned | the block is pruned |
| `gap-parents.{0,1}` | The root of the block below each gap that a state sync left | the gap is committed |
| `served-parents.{0,1}` | Those of these roots whose blocks were served, so their files are adopted if they return | |
| `unverified-blocks` | Empty. It exists until the node has read every block after a disk loss or a restore; unread blocks count as missing. | the `data_loss` flag is set |

## The present small files

| Path | Content |
|---|---|
| `epochs/<root>.rejected` | The terminal block of a handover that the node [ignores](../docs/runbook.md#most-disks-are-lost) |
| `rollback.{0,1}` | The last vote round by which `audit_log` revealed a restore |
| `expiry-cache/<segment>.bits` | A cache of each block's expiry slots, 36 bytes each |
| `accounts-stamp.{0,1}`, `validator-keys.{0,1}` | Caches: the inode, length and change time of the verified `accounts_file`; the decoded validator keys |
| `manifest`, `backup-update/` | In a [backup](../docs/runbook.md#back-up-a-node) only: its files and their lengths; an update in progress, which the next command completes if it has the file `committed` |

**`watermarks`, `lock`, `tip`.** Each file of a pair holds one record: a sequence number and the
value. Saves alternate between the files, with one write and one `fsync`. The intact record with
the higher number counts. Before the first save, the first file holds an empty record. A lock is
also saved to `lock.mirror`, with overlapping fsyncs, and the higher round counts.

An intake segment is closed at 16 MiB. Once its batches are decided, its file is reused for a later segment, so an fsync changes no file size. Up to four such `.spare` files wait.

`slotfin watermarks` exports and imports the watermarks of a [node that moves](../docs/operations.md#move-a-node).
The file has the EIP-3076 interchange format, version 5. `source_epoch` and `target_epoch` hold
rounds, `genesis_validators_root` holds the chain id, and a `pubkey` has 96 bytes. An import takes
the maximum over the node's own validators and never lowers a watermark. It refuses a file of
another chain, one without any of the node's validators, and one over 900 slots ahead of the clock.
If the directory has lost data, or its node cannot be established, an export raises the target round
and the proposal slot to the current slot.
