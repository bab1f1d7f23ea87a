# A removed node said `may_stop` while it had the only copy of old blocks

**Found by** the second safety review by reading, and the epochs review on processes (models): the receipt was 410 at all three staying nodes.

**Cause.** A member answered that it held every range that was not *missing*, and pruned blocks are not missing.

**Fix.** Only stored blocks count as held. The removed node leaves out the blocks that its own `retained_blocks` gives up.

**Rejected by reasoning, not built.** The first half alone: nodes with equal settings prune at different heights, because their snapshots are staggered, so a pruning node could wait for ever.

**Cost.** An unpruned node that leaves pruning members never shows `may_stop`; its operator keeps the directory or a backup.

**Tests.** `retirement::a_member_that_prunes_holds_the_history_only_of_a_removed_node_that_also_prunes` in `slotfin-chain`.
