# A block file of another chain was served

**Found by** the field review (a model). It replaced one block file by another network's of the same height. The node served it with 200, and called a finalized payment `expired`.

**Cause.** Opening a finalized file checked its checksum and its height, and nothing tied it to the node's chain. A payment look-up did not check even the height.

**Fix.** Finalization and backfill record each header in `headers/`, and every read compares the file's header with that record. A record is absent after an upgrade or a power loss. The read then follows the parent links of up to 64 descendants to the next record or the tip. At each start, a background pass links all headers down from the tip, restores absent records, and marks a block that does not link as missing. Backfill continues that check below each block that it stores.

**Attempts that failed.**
- Comparing with the child's `parent_root` alone: two consecutive foreign files vouch for each other.
- Ending the walk at a missing block: with a foreign tip, which is missing from the start, its foreign parent was served. The walk now continues through such files.
- Refusing every block that the pass has not reached: a year has 7.9 million files, and blocks below a gap that nobody can fill would be lost.

**What remains.** A run of over 64 foreign files without records, or foreign files that come with their chain's `headers/`, is served until the pass and the backfill reach each block. `verify-data` and `restore` report both.

**Cost.** 128 bytes and one write without fsync for each block, and one more open for each read of a block file. The pass reads 1 GB for each year of history, at background priority.

**Tests.** `repair::*` in `slotfin-storage`.
