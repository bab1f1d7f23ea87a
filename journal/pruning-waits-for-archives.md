# Pruning waits for the archives

## Problem

With `archive_urls`, only alerts protected history, and testers (models) showed on real processes that they could stay silent: an
[archive without blocks](bug-archive-without-blocks-counts.md) counted, and the alert [followed the first pruning](bug-archive-alert-after-pruning.md).
An alert that nobody reads also deleted blocks for good.

## What counts as archived

| Evidence | Verdict |
|---|---|
| The index lists the block | A failed copy of `blocks/` passes. |
| The file's table is readable, and has the node's headers | It shows a complete file of this chain in one request. Used for `slotfin_archive_height`, so the alert is early. |
| All records of the block have right checksums | Required for pruning. Each file is read once, when its first block is due, so a restart repeats at most one file. |
| The body matches its header, and the proof is valid | The export has verified that. A server that lies could as well delete the file afterwards. |

## Design

`DataDirectory` has a pruning limit, which `prune_below` obeys, so no caller can bypass it. With archives it is 0 at each start, and
`ArchiveCoverage` raises it over the union of the archives. A height without a file needs no archive, or a wiped node would fetch all
history only to delete it. That check has its own thread, because a backfill from an archive can take hours.

Waiting fills the disk, and a node on a full disk starts only by pruning, before any thread runs. A stored limit would not help, since the
archive catches up while the node is down. So a start reads the archives first if a volume has under 1% or 256 MiB free. Other starts never wait for them.

## Cost

A pruning node downloads each block once, 39 GB a day at 3,000 payments a second, and the tables of its retained blocks at each start. While
no archive has the next block, its disk grows, and `SlotfinArchiveDelaysPruning` fires.

## The stop check

`/health/stop` still ignores missing history. A stop keeps `data_dir`, so it removes no block, and a refusal would protect nothing on a node that
lacks blocks: it would only block the restart that sets `archive_urls`, and every upgrade of a chain with a lost block. Replacing a disk does
remove blocks, and needs `/health` on the other nodes, which fails for missing history.

A narrower rule was designed and not built: refuse while a peer is fetching blocks that this node holds. `HistoryQuery` cannot tell a pruned block from a
missing one, so an unpruned node among pruning ones could never stop. A new message would do it, but needs a new wire revision, because
0.2.0 counts an unknown one as a fault of its sender.

## Tests

`archive_coverage.rs` in `slotfin-storage`, and `pruning_waits_until_an_archive_serves_the_blocks` on a real process. The start on a full disk
was tried only by hand, on a tmpfs.

## Review of the stop check

A tester (a model) tried to refute that section by reading. **It holds for the [documented set-ups](../docs/operations.md#pruning)**, an archive or two
unpruned nodes, so the check's answer is no fault.

| Attempt | Result |
|---|---|
| The only holder of a block stops while a peer fetches it | The peer answers 503 for that block until the holder returns. Nothing is deleted. |
| A node stops between a state sync and its first snapshot | It loses that state, but a 200 means that a quorum with the state keeps running. |
| A removed node stops, and its disk is destroyed | Its check waits for the handover of its blocks. |
| A node stops during its backfill, and its peers prune those blocks meanwhile | "A refusal would protect nothing" is too strong: a stop far shorter than `retained_blocks` can lose them. But an archive or the second unpruned node still has them. |
| The disk of the only unpruned node is replaced | `/health` is 200 on pruning nodes, so no signal objects. No history is missing before that, so a rule on missing history would not object either. |

The last two lose history only on a network with one unpruned node and no archive.
