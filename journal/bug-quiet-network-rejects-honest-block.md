# In a quiet network, voters reject a block for a batch that no quorum holds

**Found by** a tester (a model), on 40 pools of which 28 were reachable. Three origins were active, and 25 nodes held a batch that the proposer lacked.

**Cause.** The sampled poll takes the batch for one that a quorum holds, and one of three origins exceeds the tolerated eighth. With 27 holders, the same block must be rejected. The two cases differ only in the holders, so no rule on the block's contents separates them.

**Not fixed.**

| Attempt | Result |
|---|---|
| Take the mean over at least a third of stake | It accepts this block, but also an empty block in a quiet network. Two tests of censors fail. |
| Require a unanimous poll | The block is still rejected. |

A fix needs better evidence of a quorum, such as a query to the members before a verdict. That was not tried.

**Test.** `known_issue_a_quiet_network_rejects_a_block_for_a_batch_that_no_quorum_holds`.
