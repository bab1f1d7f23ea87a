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
