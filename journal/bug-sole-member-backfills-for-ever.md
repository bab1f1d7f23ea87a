# An upgraded node without peers stayed in `backfill`

**Found by** an operator tester (a model). On a sole member that an earlier release had pruned, `slotfin status` exited with 1 and `change accept` refused.

**Cause.** [Missing headers](bug-headers-lost-with-replaced-disks.md) were shown until a pass over the peers had failed, and without peers no pass started.

**Fix.** They are shown only while a peer is reachable.

**Cost.** None. A node that needs peers and reaches none has another diagnosis.

**Test.** `backfill::a_node_without_peers_reports_no_backfill_of_headers` in `slotfin-chain`.
