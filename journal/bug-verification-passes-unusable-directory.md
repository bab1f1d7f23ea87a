# `verify-data` and `backup` passed a directory that cannot restore its chain

**Found by** reading (a model), from a lead of the operator review (a model).

**Cause.** The check read each file that exists. It did not ask whether a pruned directory still has a snapshot, without which only peers hold the balances. It also linked only the highest run of blocks to a known root, so another chain's blocks below a gap passed.

**Fix.** Both are defects. The roots in `gap-parents` are checked like that of the tip.

The review of this fix (a model) found a third case: a lost block above the newest snapshot, which the node has recorded as missing. The node still has the state, so it now writes a snapshot at once (`a_lost_block_above_the_newest_snapshot_makes_a_snapshot_due`). A copy from before that snapshot names the missing block, and needs a peer.

**Cost.** A pruned node that has lost all snapshots cannot be backed up until it has synced the state.

**Tests.** `repair::verification_finds_foreign_blocks_below_a_gap` and `repair::verification_finds_a_pruned_chain_without_a_snapshot` in `slotfin-storage`.
