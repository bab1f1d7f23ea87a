# Open: a restart of needed nodes costs more slots than it must

**Found by** random simulations (seeds 6017543 and 6011892), which reach lag 4 or 5, and traced by an analysis (a model). The second case is a known cost of [leases](leases-with-floors.md).

**Cause.** `Position::get_proposal_slot` adds a slot to reports, and so to floors. The first slot with votes after a restart therefore has no block. If a further fault loses the next slot, the lag exceeds 3.

A node also saves its next open slot 800 ms ahead, so that no report waits for the disk. A restart in that time costs one slot more.

**Fix to try.** With `get_proposal_slot` returning the open slot, both seeds pass, and their shrunk files fail in 0 of 40 seeds instead of 17. That changes rule L2, so the model check comes first. The lead of 800 ms could follow the measured time of an fsync.

**Tests.** `known_issue_the_slot_after_a_restart_of_needed_nodes_has_no_block` and `known_issue_a_restart_late_in_a_slot_costs_a_further_slot` in `slotfin-simulator`.
