# A fast clock and a disk loss made a validator vote twice

**Found by.** The consensus review (a model), on real processes.

**How it showed.** A cut-off node's clock gained 7 s in steps of 250 ms. The node was wiped and restarted, and its audit log had two roots for one round.

**Cause.** R9 extrapolated the peers' clocks with the local one for 3 slots, and R7 skipped only 2 s.

**Fix.** A signature needs a quorum's *reported* clocks within 2 s of its slot's start. Answers and pre-votes are reports, and a proposer asks ahead. R7 counts from an upper bound on a quorum's clocks.

The first version left no margin between the two rules. A tester (a model) broke it in 5 of 6 runs: the earlier process heard a peer at +950 ms, and the next a peer at -950 ms. With the `data_loss` flag, R7 now skips 2 s more.

Rejected: a monotonic clock, which is slewed too, and a wait of 3 slots after each restart.

**Open.** A rollback that sets no flag lacks that margin. Giving it to every start would close this, and add 2 s to each restart, which already [exceeds the lag limit](bug-restart-wait.md) in some schedules. That was not measured.

**Cost.** A minority stops signing sooner. A recovery waits about one hop longer, and 2 s more after a disk loss.

**Test.** `a_node_signs_only_for_a_slot_that_the_reported_clocks_of_a_quorum_have_reached`, `a_node_that_lost_its_disk_also_skips_the_tolerated_skew_of_its_peers`, and the model `quorum_clocks` with four ablations. The model has answers as reports, but neither pre-votes nor the guard against steps. Open: `known_issue_an_undetected_rollback_skips_the_signed_slots`.
