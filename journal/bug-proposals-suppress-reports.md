# Losing proposals suppressed the reports of acknowledged batches

**Found by** runs of 140 nodes beside members that forward nothing, and traced by a tester (a model) in the simulator. Acknowledged payments took 24 to 46 s.

**Cause.** Reports omitted the batches of every proposal that a node had resolved in the slot (`create_ranges`), also of one that lost. A node that never saw that proposal counted those reporters as lacking the batches. It took their origins for stalled, and excluded their batches from its own block. Voters passed that block over, up to 55 backups proposed, and the state sustained itself. The simulator's default sampling of payments hides it.

**Fix.** Above 32 members, reports name a batch until it is decided, and have 8 ranges for each node instead of 3. A granted batch of an unrestricted origin is never excluded once it is a slot old. In one unsampled simulation of 140 nodes, that lowered the p99 from 15.3 to 8.1 s; the first part alone, to 8.5 s.

**Cost.** A node that has finalized a block gets reports of its batches from slower peers. It skips each such range after one look-up.

**Test.** `a_losing_proposal_does_not_keep_an_acknowledged_payment_from_the_next_block` shows one turn of the loop on 40 pools.
