# Open: losing proposals suppress the reports of acknowledged batches

**Found by** runs of 140 nodes beside members that forward nothing, and traced by a tester (a model) in the simulator. Acknowledged payments took 24 to 46 s.

**Cause.** Reports omit the batches of every proposal that a node has resolved in the slot (`create_ranges`), also of one that loses. A node that never saw that proposal counts those reporters as lacking the batches. It takes their origins for stalled, and excludes their batches from its own block. Voters pass that block over, more backups propose, and the state sustains itself. The simulator's default sampling of payments hides it.

**Fix to try.** Above 32 members, keep reporting proposed batches, never exclude an old granted batch of an unrestricted origin, and allow 8 ranges for each node instead of 3. In one unsampled simulation of 140 nodes, that lowered the p99 from 15.3 to 8.1 s. Its CPU time at 1,000 nodes and its effect on processes are unmeasured.

**Test.** `known_issue_a_losing_proposal_suppresses_the_reports_of_an_acknowledged_batch` in `slotfin-mempool` shows one turn of the loop on 40 pools.
