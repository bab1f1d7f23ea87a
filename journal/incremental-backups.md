# Incremental backups

## Problem

Every backup copied and verified all history, at up to 2.9 µs a payment on one thread: about 6 hours for 30 days at 3,000
payments a second. Finalized blocks never change, so nearly all of that repeated the previous backup.

## Options

| Option | Verdict |
|---|---|
| A new directory with hard links to the previous one | Trivially atomic, but one link for each of 7.9 million blocks a year. A node that starts on one backup also rewrites proofs and indexes in the files of all. |
| A base and increments | A restore needs every member of the series, and the documented last resort, moving a backup to `data_dir`, stops working. |
| Writing in place, in a careful order | No order works. Blocks above the commit record count as a lost record, and the manifest, the lock and its staged block must change together. |
| **An update in a subdirectory, committed by one file** | Chosen. The result has the same files as a full backup, and a test compares them byte by byte. |

## Design

The existing copy and verification run on a view of the backup whose writes go to `backup-update/`, and whose reads fall
through to the old blocks and headers. Of each range of old blocks, verification reads the first and the last, which link it to the new ones.
After the commit file, the renames are idempotent, and any command that opens the backup completes them. A test crashes the update
at every disk operation, and then restores it, starts a node on it and updates it again.

- **Key tables** grow in place, since a copy would cost 72 bytes an account each time. The manifest says how many keys belong to the backup,
  so a torn tail does no harm. An intact key is never replaced by another: a node with a foreign table would otherwise have destroyed
  the backup before the verification failed.
- **Pruning.** Mirroring the node would delete what may be the only copy of old blocks, so the backup keeps them. If the node has pruned past
  the backup's tip, the result has a missing range, as after a state sync. The proof of the old tip was only in the commit record, so it moves
  into that block's file. The first version lost that block when the node pruned it during the update, which the test with a changing node found.
- **Another history.** The chain id and the owner are not enough, because operators can restart a chain from older backups, and a node can be
  restored to an earlier height. The node's headers must link the backup's tip to its own.
- **The state.** The first version replaced the snapshots whatever the node had. A tester (a model) deleted the snapshots of a node
  with a gap and ran the nightly update: it succeeded, and the backup could no longer rebuild the state. An update is now refused if the
  earlier backup has a snapshot above its highest absent block and the result would not.

## Result

On a running node with 2 million wallets and 3,000 payments a second, a first backup of 2.5 million payments wrote 439 MB. An update half a minute
later wrote 42 MB, and read 11 blocks instead of 219. With 353a9c9, a second backup of 5.5 million payments wrote 1,129 MB after 1,107. These are single runs.

## Limits

An update [reads the checksums of all old blocks](bug-update-ignores-damaged-blocks.md), all headers (1 GB a year), the key tables and both
snapshots. An interrupted update starts over. Keys of reversed accounts are [replaced](bug-update-refuses-reversed-keys.md).
