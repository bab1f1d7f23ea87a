# Open: cut-off nodes demote an honest proposer for a day

**Found by** a tester (a model), on 25 processes. The outgoing packets of a third of stake were dropped just before a slot. In 6 of 6 cuts, the cut-off nodes demoted the proposer among them. A shortage of CPU time causes demotions too.

**Cause.** `detect_split_if_due` takes this node's lack of a certificate for a slot that ended late. A cut-off node still receives the majority's pre-votes, so the slot looks contested, and it cannot pull the certificate. It blames the best proposal that it has, which the majority never received.

**Fix to try.** Demote only if a quorum has answered this node's probes since the slot began, and end a demotion when its slot's certificate arrives later. Liars must not escape a demotion by falling silent.

**Test.** `known_issue_a_cut_off_node_demotes_an_honest_proposer` in `slotfin-replica`.
