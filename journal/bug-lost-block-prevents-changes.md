# A block that no node has prevented every change

**Found by** the operator review (a model). With one old block lost on all members, a leaked key could not be replaced.

**Cause.** `change accept` refuses while its node lacks blocks, so that leaving nodes are not their last holders. That condition never ends for a lost block.

**Fix.** The refusal names `--allow-missing-history`, with which the operator states that no node has the blocks. The node cannot tell, because a holder may be down. A leaving node that has them still does not show `may_stop`.

**Cost.** None.

**Test.** `runbook::a_block_that_no_node_has_does_not_prevent_a_change`.
