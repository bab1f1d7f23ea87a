# A pruning node fetched all history while finality was halted

**Found by** an operator tester (a model), during a disaster recovery: a wiped node with `retained_blocks = 200` stored 4,955 blocks.

**Cause.** Pruning needs a snapshot, and ran only after a finalization. The only finalization of such a node precedes its first snapshot.

**Fix.** It also runs after each snapshot, which cuts the gap that backfill follows.

**Cost.** None.

**Test.** `backfill::a_pruning_node_backfills_only_its_retained_blocks_while_finality_is_halted` in `slotfin-chain`.
