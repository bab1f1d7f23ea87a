# Every honest node voted for its own block

**Found by.** The consensus review (a model), on real processes.

**How it showed.** When all blocks were a last resort, five nodes signed five roots, with no fault.

**Cause.** A node exempts its own block, and the pre-vote never converged while no root had over a third.

**Fix.** After two such steps, a node names the most popular root that R1 allows. Removing the exemption would not do, because nodes still judge omissions differently.

**Cost.** Two more steps in such a slot.

**Test.** `nodes_that_each_prefer_their_own_block_agree_in_the_third_step`.
