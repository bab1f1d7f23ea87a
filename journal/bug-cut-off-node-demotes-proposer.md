# Cut-off nodes demoted an honest proposer for a day

**Found by** a tester (a model), on 25 processes. The outgoing packets of a third of stake were dropped just before a slot. In 6 of 6 cuts, the cut-off nodes demoted the proposer among them. 36 nodes that were short of CPU time logged 34 demotions.

**Cause.** `detect_split_if_due` took this node's lack of a certificate for a slot that ended late. A cut-off node still receives the majority's pre-votes, so the slot looks contested, and it cannot pull the certificate. It blamed the best proposal that it had, which the majority never received. In a bare quorum, a few such nodes then delay each slot of that proposer until 1,600 ms.

**Fix.** At a split, a node probes its peers. It demotes only once a quorum has answered, and not if over a third of stake reports that slot's lock, or if its own prover runs at 150% of the modelled time or more. Liars gain nothing from silence, because the honest nodes are a quorum. A demotion also ends when a quorum pre-votes for a block of that proposer [in step 0](bug-later-step-lifts-demotion.md), before the time of last resort: over a third of stake is then honest and has not demoted it.

Routine probes would not do, because a large network sends them only every 6 to 10 s. A shorter first demotion would give each liar a second split.

**Cost.** One exchange of probes in a split slot, and a round trip before the demotion. Nodes whose provers are always slow demote no proposer. A node without proving jobs does not notice a shortage of CPU time, so a large network that splits as a whole under overload still demotes.

**Tests.** `a_cut_off_node_demotes_no_proposer` and the three after it, in `slotfin-replica`.
