# A small network that has replaced many nodes stops excluding withholders

**Found by** a model, in a review of the design. A merger announced its proofs and sent none. With 16 members and 8 removed nodes, no node excluded it.

**Cause.** Three decisions of aggregation compared `node_count()`, which includes removed nodes, with the sizes 20 and 32. Above them an announcement counts as a broadcast, because a relay may have lost the proof, or its origin may have used up its pulls. The third decision stopped sending proofs to members that are catching up.

**Fix.** They take the member count from [`NetworkScale`](network-scale.md). Removed nodes are no longer sent those proofs.

**Cost.** None. Each decision is local, so nodes of 0.2.0 may differ: they only exclude less often.

**Test.** `a_merger_that_ignores_pulls_is_blamed_however_many_nodes_were_removed` fails without the fix. The third decision has no test of its own.
