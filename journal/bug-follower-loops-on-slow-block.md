# A follower moved between nodes for ever if each was slow to start a block

**Found by.** A review of the clients (a model), as a lead; confirmed with mock nodes.

**Symptom.** With two nodes that each took over an eighth of a slot to send the first byte of an old block,
no block arrived.

**Cause.** An old block is overdue at once, and the other node always has it.

**Fix.** After a move, both libraries await the blocks that the new node has already finalized.

**Cost.** If that node fails silently during those blocks, the follower leaves it after 3 slots.

**Test.** `a_follower_awaits_a_block_that_every_node_is_slow_to_start` in both libraries.
