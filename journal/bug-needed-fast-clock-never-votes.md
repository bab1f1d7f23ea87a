# Open: a needed node with a fast clock never votes beside a withholder

**Found by** the check of the clients' record (a model), in 5 of 5 runs with slots of 2 s and 20 ms of delay. The clock was 1.7 or 1.9 s ahead. The chain halted, and resumed within 1.5 s of a correction. Slots of 4 s, a skew of 0.9 s, and a dead peer in place of the withholder all pass.

**Cause.** By reading: the node ends each round by its own clock (`find_round_deadline`), before the others have begun it. It is older than the [fix of its abstention](bug-fast-clock-does-not-abstain.md).

**Fix.** None was attempted. The skew exceeds the tolerated 1 s, but R9 lets a needed node sign up to 2 s.

**Test.** `clocks::known_issue_a_needed_node_with_a_fast_clock_votes_beside_a_withholder` in `slotfin-simulator`.
