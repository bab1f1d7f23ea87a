# An acknowledged payment can lose all its holders

**Found by** the review of the checkers (a model), by reading.

**Cause.** Just over a third of stake held it, so disk losses and absent nodes together could cover all holders.

**Partly fixed.** Up to 128 nodes every member confirms, and a quorum holds it. Every quorum thus keeps a holder while under a third of stake loses its disks. A host with two thirds of stake is still its own quorum; losing its disk exceeds the fault model.

Counting alone failed behind relays: if a third forwards nothing, a tree reaches four ninths of the nodes. The origin therefore repeats a batch directly to the members that lack it. Simulated acknowledgement p99, with surveys and without: `faulty-relays` 977 and 466 ms, `regions-64-third-down` 1,040 and 962, `nodes-64-50-mbit` 2,846 and 1,641. The simulator samples payments, so it understates the packets.

A tester of admission (a model) then ran 36 real nodes with a third faulty. The slowest of the quorum was three hops away, so 20% got 504 with 100 ms of delay and 1% loss, and 32% beside two faulty relays. Surveys had given 0.3% and 2.4%. Origins now bypass the relays while over a sixth of stake is unreachable, and for 8 slots after a repetition: 1% and 0%, one run each.

**Open above 128 nodes.** No sample can tell two thirds from slightly less, and exactly two thirds must pass. A stricter survey that falls back to asking everybody lets a silent third force that. By arithmetic, at 1,000 nodes and 3,000 tx/s each node would then handle over 5,000 packets a second, more than the [3,300 that relays were built to avoid](payment-relays.md), just when finality has no stake to spare.

**Cost.** From 33 to 128 nodes, one confirmation from each member for a batch, instead of about 21 queries and 21 answers. Under faults, one direct copy to each as well; by arithmetic, 128 nodes then handle as many packets as 32 always do.

**Test.** `an_acknowledgement_needs_a_quorum`, `a_quorum_holds_an_acknowledged_payment_behind_relays`, `a_bare_quorum_acknowledges_although_the_other_nodes_forward_nothing`, `a_quorum_with_little_spare_stake_waits_for_no_relay_tree`; `known_issue_a_survey_passes_with_less_than_a_quorum_of_holders`.
