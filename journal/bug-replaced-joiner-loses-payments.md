# Acknowledged payments were lost after a replaced change

**Found by** the review of set changes (a model): 488 of 1,487 expired with no fault, and every leaving node said `may_stop`.

**Cause.** Two changes gave one index to different joining nodes. The pool kept the first one's holder bits, and counted them for the second. The new members also took the first one's batches for forged.

**Fix.** `Pool::set_spec` lists the indexes whose identity changes, and removes their holder bits, grants, queries, quotas and penalties. Clearing the bits alone was not enough in two ways. A queued report of the old node sets them again, so such an index counts as no holder for a slot. And if the holders stay in the set with little stake, nobody had the duty to seal the payments anew, so now every holder of such a batch has it.

That left two holes, which a developer (a model) reproduced.

| Hole | Fix |
|---|---|
| The duty was only in memory. With the holders restarted at the handover, again 488 of 1,487 expired on real processes. | A restart verifies each pending batch's seal, and has the duty for those that no known set signed. |
| Holders with over a third of stake had no duty, although repair can add no holder to such a batch. | The duty ends only with a quorum of holders, and begins at once instead of after two blocks. |

Sealing anew every batch that fails to spread was rejected: a faulty origin could spend honest nodes' shares at will.

**Cost.** After a replaced change, acknowledgements that need the new joining nodes wait up to a slot. A start verifies one signature for each pending batch. A node that restarts while a change is pending may copy the joining nodes' payments needlessly.

**Test.** `the_payments_of_a_replaced_joining_node_reach_the_node_that_gets_its_index`, `restarted_members_hand_over_the_payments_of_a_replaced_joining_node`, `over_a_third_of_stake_still_hands_over_the_payments_of_a_replaced_joining_node` and `a_node_inherits_no_penalty_with_its_index`.
