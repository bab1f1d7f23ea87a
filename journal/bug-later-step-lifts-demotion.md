# A split pre-vote could end a liar's demotion

**Found by** a tester (a model), by reading, in the [review of aggregation](review-aggregation.md). It was not shown on real processes.

**Cause.** A demotion ended when a quorum named the proposer's block in any step before 1,600 ms, on the ground that over a third of stake had not demoted it.
But after step 0, nodes follow the leading root to end a split, also if it is a block of last resort. Liars that split the honest nodes into small groups make their own block the leader. Every node then lifted the demotion.

**Fix.** Only a quorum of step 0 counts. There, a node names a block of last resort early only once a quorum has.

**Cost.** A mistaken demotion outlasts a slot that needs a second step.

**Test.** The last case of `a_demotion_ends_if_a_quorum_names_the_block_first_and_before_the_time_of_last_resort`.
