# A gap that no peer can fill stopped the repair of every lower block (partly open)

**Found by** an operator tester (a model), after both unpruned nodes had been down beyond their peers' retention.

**Cause.** Backfill followed only the highest missing range.

**Fix.** A range whose top no peer has served for 1 s yields to the next lower one, and the lowest to the highest.

Adjacent missing blocks are one range, so that still left the blocks directly below an unavailable one. Peers now serve the recorded header of a block that they have lost. Backfill skips the unavailable blocks by those headers, continues below them in the range's next turn, and splits the range at the first block that it gets. A block whose header is lost everywhere cannot be passed, because nothing else names its parent.

**Cost.** With several ranges that no peer serves, each is tried less often. A pass skips about 16 blocks a second, and starts over after a restart. No range is split beyond 256 ranges, or at an empty block beyond 16, which bounds the commit record.

**Tests.** `backfill::a_block_that_no_peer_has_does_not_stop_the_repair_of_a_lower_one`, `backfill::a_block_that_no_peer_has_does_not_stop_the_repair_of_its_parent` and `backfill::a_new_node_fills_both_sides_of_unavailable_blocks_and_later_those_blocks`, in `slotfin-chain`.
