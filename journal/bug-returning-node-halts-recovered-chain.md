# A node that returned just after `accept-checkpoint` halted all nodes

**Found by** a tester (a model). Three of four nodes were restored and accepted a checkpoint. The fourth, which had finalized more, connected between their first lock and
their first finality. All four then ran and finalized nothing, and showed `history_unavailable`. Only a second recovery from empty directories helped.

**Cause.** The old chain's proof extended their tip, so they finalized it, which deleted their lock's block. Their watermarks forbid a vote from the older round (R5).
Only two finality proofs counted as a conflict.

**Fix.** A finality proof below the saved lock's round must be of an ancestor of the lock. Otherwise a third of stake has lost its disk or lied, and the node exits with code 4
before it writes anything. The runbook's steps then let the operators keep either chain. The chain keeps the roots of the lock's ancestors, because a state sync empties the block tree.

Continuing the old chain by itself would need votes that R5 forbids. Ignoring the proof would reverse finalized payments without anybody's decision.
Proofs of a past epoch are exempt: retired keys can sign any round, and the handover replaces the lock.

**Cost.** None.

**Test.** `stops_before_it_finalizes_a_block_that_conflicts_with_its_later_lock`.
