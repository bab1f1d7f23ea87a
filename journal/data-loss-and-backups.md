# Detecting restores, and copying a running node

## Problem

Copy six data directories, pay, stop everything, restore five and start those: they were `ready` in 5 s, and the finalized payment became `expired`. That is outside the fault model, but it is what operators do after a disaster. The intact node then exited in a loop, and the last line of its log did not name the conflict.

## Detection

No protocol can tell five old disks from five intact ones, so the disk has to say it. With a flag on each lost disk, R7 requires more than a third of stake without it. Such a set meets every quorum that held a lock, so any number of detected losses is [safe without liars](recovery-rule.md).

| Option | Why not, or why |
|---|---|
| A flag only in memory | The model forks: a restart clears it. |
| A configuration key that overrides the flag | It stays in the file and covers the next disaster too. |
| A flag after every unclean stop | A power loss of all nodes would need operators. |
| Only `slotfin restore` sets it | Misses `cp` and `mv`, the case above. |
| Also compare inodes and birth times | Chosen. Birth times are needed because ext4 reuses a freed inode number. Device numbers are left out, because they can change at a reboot. |

A copy over the existing files and a volume snapshot stay invisible, hence `mark-restored`. Both fault harnesses renamed their copy into place, which is now always detected, so their default became an overwrite in place. That keeps the harder case tested.

The record is one file that is replaced by a rename. With a double buffer, a torn first write could not be told from corruption, and a power loss during the upgrade would set the flag. A test with 200 seeds of kills and power losses finds no false flag. Signs of corruption are removed once the flag is durable; otherwise the next start would undo `accept-checkpoint`.

We departed from the design in one point. It cleared the flag only at `ready`, but a new network that loses power between its first lock and its first finality would then have only flagged nodes, some with a lock, and need operators. So the new-network rule clears the flag too, through the signer's queue and thus before the first signature.

## Backups

| Option | Why not, or why |
|---|---|
| An API route | The API has no authentication, and a stopped node could not be copied. |
| Copy the files in a careful order | A block is renamed and snapshots are removed during a long copy. Watermarks newer than the copied lock would leave a fully restored network unable to sign. |
| Read optimistically | Chosen. It needs no lock and no change to the node's write path. |

The copier reads the lock and the commit record, reads or opens everything that changes, and repeats if either record has changed. Open files survive renames and removals. It then copies the finalized blocks from the tip down, verifies the copy, and writes the marker last. A test runs a node step (finalize, lock, sign, snapshot, prune) at random between any two of the copier's operations. A backup is a data directory with the flag, so `restore` is the same function, and moving a backup into place is safe too.

Backups are full copies. Incremental ones were not built.

## A damaged source

`restore` of a backup with one flipped bit in `tip.0` printed "wrote and verified: 0 blocks". The copier read its source as a starting node does, skipping what looks torn, and then verified only the copy, which was consistent. The same held for the watermarks, the lock, the node record, staged blocks, proofs and intake records.

| Option | Why not, or why |
|---|---|
| Verify the source too | It doubles the time, fails on a running node's writes, and misses a removed or emptied file. |
| Fail on every skipped record | No backup could be taken after a power loss. |
| Omit only what an interrupted write explains, and report it | Chosen. Nothing is torn in a copy that no node has opened. Elsewhere, a corrupt node record, two bad copies of a pair, a block above the commit record and a lock without its blocks are not torn writes. |

Checksums cannot show that a file is gone, so a copy now has a manifest of paths and lengths. Older backups have none: a snapshot or an intake segment that is removed from one, or an emptied `lock.0` or `watermarks.0`, still goes unnoticed. The `data_loss` flag makes that safe.

## The format version

The version stayed 1 when the intake log got its batches, so commit eacad40 opened such a directory and skipped them. A node now renames the marker before its first write. Raising it only with the first new file would keep a downgrade possible for a few seconds, at the price of a check in every writer.

## The directory's node

The record names the node's index, which survives a change of keys. A directory of the first release has no record until its node starts. `watermarks export` then checks who proposed the block at the proposal watermark. If that is not this node, it raises the export to the current slot, as R7 would. Raising it always would have changed the export of every intact old directory.

## Duration

Single runs of a release build of 1bd7f14, on a busy AMD EPYC with the files in memory-backed storage. Wall time in seconds:

| Validators | Wallets | Blocks | Payments | `backup` | `restore` | `verify-data` |
|--:|--:|--:|--:|--:|--:|--:|
| 16 | 20,000 | 17 | 759,900 | 1.6 | 1.7 | 1.3 |
| 4,096 | 2,000,000 | 13 | 408,060 | 1.4 | 1.4 | |

The [black-box runs](black-box-audit.md) saw 13 s for 424,000 payments. These runs did not reproduce that, and its cause is unknown. No long history and no real disk were timed.
