# Archives: self-contained files that end with a proof

## Problem

A node that prunes answers 410 for old receipts, and a wiped node can only fetch what some peer still has. So each
network needed two nodes that never prune, at 24 GB a day. Backups do not help a merchant: they are whole data
directories, hold node data, and need a running node to answer anything.

## The planned design, and what changed

| Planned | Built | Why |
|---|---|---|
| Files of exactly 1,000 heights, followed by the headers up to the next proof | A file ends with a proof: the first from its 1,000th block on, or the last of an export | `retained_blocks` may be 151, so a node could prune a block before its file was complete. Variable files need an index (`archive.json`, about 70 bytes a file), but then no reader follows a proof into another file, and a proofless last block cannot occur. |
| Snapshots | `genesis.json` and `accounts.bin` | Nothing would read a snapshot: a node takes its state from peers, and an archive lacks the watermarks that a restart without peers needs. Genesis and the blocks determine every state. |
| | `--from-height` | A network that has already pruned could otherwise never start an archive. |
| | `archive verify` | An operator deletes history on the word of this check. |

## Keys in full

Block files name accounts by index, at 93 bytes a payment in the measured chain. Copying them with the key table was the
smallest archive, and the least code. But a receipt hashes its whole block, so it would need up to 24,000 scattered keys, which means
the whole table (36 MB for a million accounts), and the table would be a growing file on which every other one depends. With keys in
full a payment takes 152 bytes, 63% more, and a receipt reads one 1.8 MB body. That alternative was estimated, not built.

The look-up uses 4 bytes of each id in block order, 48 KB for 12,000 payments, in place of the node's bucket index. That is one request for each
block instead of two, and one line of format. An absent id, which reads all 151 blocks, took 80 ms over loopback; a present one 29 to 41 ms.

## Export beside a running node

The node saves its commit record before it renames the blocks, so for one fsync, or for ever after a kill, the tip has no file under `blocks/`.
The first version lowered the tip to the last renamed block ("Export history to archives", 335e419). That was harmless for an archive, but
`export-balances` shares the reader and would have lost the last block's payments. The reader now looks under the staged name
(bd38459). A test stops a finalization after each disk operation, and exports.

A damaged last file first refused the export. That would have let pruning overtake the archive until somebody repaired it, so the export now appends first and fails afterwards.

## Backfill

Two writers of missing blocks would share `staged/<root>.block`: one could truncate the file that the other had just renamed. So the archive's thread only
reads and verifies, and the chain writes its blocks through the existing backfill, 16 at a time while the next 16 are read. Nothing in the
chain waits for that thread. While an archive delivers, peers are not asked for the same range.

Storage accepts a block whose child's header is recorded, and the first idea was to rely on that. But after a sync without headers those
records can belong to a reversed chain, whose archive would then match them. Each pass therefore follows the hashes down from the root of the
missing range, through the archive's headers or recorded ones. That also lets it continue below a truncated file.

## Measurements

Release build, 4 cores of a machine with a load average of 30 to 110, Caddy on loopback, a proof in every third block. There was no quiet machine and no earlier version to compare.

| | 14.4 million payments in 1,200 blocks | 21,600 empty blocks |
|---|---|---|
| Size: blocks, archive | 1,280 MiB, 2,089 MiB | 86 MiB, 9 MiB |
| Export | 20.2, 17.6, 17.1 s | 16.7, 16.6, 16.2 s |
| Export with nothing new | 0.04 s | 0.06 s |
| Verify over HTTP | 17.1, 16.6 s | 12.8, 13.5 s |
| Wiped node, from its start to the last archived block | 13.1, 14.6 s, under 90 MB of memory | 14.8, 50.0 s |

Export does 0.8 million payments a second on one thread, 270 times the customer's load, so it was left single-threaded. Empty blocks cost 1.6 ms of CPU for each proof,
so a year with a proof in every block takes 3.5 hours to verify. The 50 s run used 27 s of CPU against 21 s, and its cause was not traced.

## The present format

This is format 1. Later releases keep reading it. Records, headers, runs and proofs are encoded as in a
[data directory](../docs/storage.md#formats), except that a run holds every key in full.

| Path | Content |
|---|---|
| `archive.json` | The only file that changes: `format`, `chain_id`, `first_height`, `height` and `root` of the last block, `handover_count`, and `files`, each with `last_height`, `last_slot` and `table_offset`. Unlisted files are ignored, and the next export replaces them. |
| `genesis.json`, `accounts.bin` | Copies, with which the blocks determine every state |
| `handovers/<epoch>.handover` | One record with the handover that ends the epoch |
| `blocks/<first height>.blocks` | The records of each block, then the table. A file ends with the first proof from its 1,000th block on, or with the last proof of an export. |

Numbers in names have 12 digits. `archive.json` and a table have at most 16 MiB, which is over 200,000 files or 100,000 blocks.

| Record | Payload |
|---|---|
| Fingerprints | Bytes 4 to 7 of the id of each entry |
| Body | The number of entries (u32), one run of them, and the signed change of a terminal block |
| Proof (optional) | A checkpoint of the block, and the certificate that finalizes it |
| Table | For each block, its header and four offsets (u64): of its three records, and of their end |

An id names its expiry slot, so a receipt needs `archive.json`, one or two tables, the fingerprints of at most 151
blocks, one body and one proof.

On the chain of 14.4 million payments above, `receipt fetch --archive` took 41 ms over HTTP.
