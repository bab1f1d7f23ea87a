# Acknowledged payments were lost after a replaced change

**Found by** the review of set changes (a model): 488 of 1,487 expired with no fault, and every leaving node said `may_stop`.

**Cause.** Two changes gave one index to different joining nodes. The pool kept the first one's holder bits, and counted them for the second. The new members also took the first one's batches for forged.

**Fix.** `Pool::set_spec` lists the indexes whose identity changes, and removes their holder bits, grants, queries, quotas and penalties. Clearing the bits alone was not enough in two ways. A queued report of the old node sets them again, so such an index counts as no holder for a slot. And if the holders stay in the set with little stake, nobody had the duty to seal the payments anew, so now every holder of such a batch has it.

**Cost.** After a replaced change, acknowledgements that need the new joining nodes wait up to a slot. A remaining member that restarts after the replacement may forget its duty; a leaving one does not.

**Test.** `the_payments_of_a_replaced_joining_node_reach_the_node_that_gets_its_index` and `a_node_inherits_no_penalty_with_its_index`.
