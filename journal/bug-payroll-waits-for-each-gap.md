# A payroll waited 3 slots for each gap of a node

**Found by** a tester (a model), as a regression of [reading the heights below a gap](bug-payroll-waives-blocks-between-gaps.md). An observer that had joined a pruned network had 16 gaps, and a payroll took 98 s instead of 22.

**Cause.** Before each gap, the command waited to see whether the node's backfill had stalled.

**Fix.** That result holds for all gaps of the node, while its number of missing blocks is unchanged.

**Cost.** None. A payroll is still refused while a listed node is fetching blocks, since those may hold a row's payment.

**Test.** `a_payroll_checks_a_node_s_backfill_once_for_all_of_its_gaps`.
