# Open: a liar keeps a node out of the next epoch

**Found by** a random simulation (seed 6012700 with changes), in which a joining node entered its epoch 13 s late. An analysis (a model) traced it. By reading, nothing bounds the delay.

**Cause.** `EpochSync::start_verification` discards an answer that arrives during another's verification. `RequestScheduler::record_failure` resets the liar's request count, so it is asked in each attempt, and its answer can always come first.

**Fix to try.** Queue one answer for each peer. A prototype took the test's file from 4 failures in 20 seeds to 0.

**Test.** `known_issue_a_liar_keeps_a_node_out_of_the_next_epoch` in `slotfin-simulator`.
