# A block file of another chain was served

**Found by** the field review (a model). It replaced one block file by another network's of the same height. The node served it with 200, and called a finalized payment `expired`.

**Cause.** Opening a finalized file checked its checksum and its height, and nothing tied it to the node's chain. A payment look-up did not check even the height.

**Fix.** Finalization and backfill record each header in `headers/`, and every read compares the file's header with that record. A record is absent after an upgrade or a power loss. The read then follows the parent links of up to 64 descendants to the next record or the tip. At each start, a background pass links all headers down from the tip, restores absent records, and marks a block that does not link as missing. Backfill continues that check below each block that it stores.

**Attempts that failed.**
- Comparing with the child's `parent_root` alone: two consecutive foreign files vouch for each other.
- Ending the walk at a missing block: with a foreign tip, which is missing from the start, its foreign parent was served. The walk now continues through such files.
- Refusing every block that the pass has not reached: a year has 7.9 million files, and blocks below a gap that nobody can fill would be lost.

**Second fix.** The first one trusted the records, so foreign files that came with their chain's `headers/`, or over 64 without records, were served until the background pass reached them. Now a read derives the block's root from the commit record by following parent links down (`chain/linkage.rs`). Records and files only supply preimages. A state sync saves the root of the tip that it leaves below its gap. The read waits for the walk instead of failing after a budget, because the replay and the sync take an unreadable header for a lost one.

**Third fix.** Below a block that was lost with its record, the first fix's comparison still applied, so a copy of another chain's `blocks/` and `headers/` was served there. Such blocks now answer 503 until a peer supplies the header. That would also have hidden all blocks below the gaps of earlier releases, so the first start saves the roots below those gaps. Foreign files that were there before that start are trusted: the directory equals one whose lower blocks are its own. The review of this fix (a model) lost two adjacent files of a released archive, which hid all lower blocks; a start now descends to the highest readable file, and the background pass also records the headers below gaps.

**Cost.** 128 bytes and one write without fsync for each block. The background pass, and the first read of the oldest block after a start or a repair, each read 1 GB for each year of history. Derived roots take 2 MB of memory for each year. A state sync has three more fsyncs. If a header is lost on all nodes, the blocks below it need [an operator](../docs/runbook.md#history-is-unavailable).

**Tests.** `repair::*` in `slotfin-storage`.
