# A fast clock and a disk loss made a validator vote twice

**Found by.** The consensus review (a model), on real processes.

**How it showed.** A cut-off node's clock gained 7 s in steps of 250 ms. The node was wiped and restarted, and its audit log had two roots for one round.

**Cause.** R9 extrapolated the peers' clocks with the local one for 3 slots, and R7 skipped only 2 s.

**Fix.** A signature needs a quorum's *reported* clocks within 2 s of its slot's start. Answers and pre-votes are reports, and a proposer asks ahead. R7 counts from an upper bound on a quorum's clocks.

The first version left no margin between the two rules. A tester (a model) broke it in 5 of 6 runs: the earlier process heard a peer at +950 ms, and the next a peer at -950 ms. With the `data_loss` flag, R7 now skips 2 s more.

Rejected: a monotonic clock, which is slewed too, and a wait of 3 slots after each restart.

A rollback that sets no flag still lacked that margin. It now comes from the other rule: a vote needs reports of the slot's start itself. That is free, because pre-votes are such reports, and a vote waits for a quorum of them anyway. A proposal cannot wait for them without adding a round trip to every slot. It keeps its lead of 2 s, but only in the 2 slots after a witnessed lock. Every later process regains that lock, and so knows which proposals to skip for 2 s more.

**Failed attempts.** Both let every start skip proposals for 2 s more. Each passed most random seeds (the first, 600 of 600), and failed the tests of outages.

- After a restart of all nodes, the first slot had votes but no block. It finalized a block from before the outage, and the next one had a lag of 7.
- Leaving that slot out, which is what a margin for every start costs, made recoveries take 4.03 and 4.15 slots.

**Open, a regression.** A tester (a model) healed a bare quorum with clocks at +900 and -900 ms, 200 ms of delay and a restart. It took 4.01 to 4.98 slots in 4 of 16 runs, and at most 3.09 before. A simulation of it briefly reached a lag of 7 in 23 of 60 seeds: the fast proposer's turn ends before the slow clock has reported the slot, and the slow node's block comes too late. The test is `known_issue_a_bare_quorum_with_opposite_skews_heals_in_time`.

**Attempt, undone.** In 58aa5d3, the turns and the first pre-vote of a slot after a stall counted from the node's lead over a quorum's clocks, at most an interval plus a round trip. None of the 60 seeds failed; it was not run on processes. Without a proposal, a fast node pre-voted its head that much later. It changed the proposers' rule without a model check or a tester, so c62f8a7 removed it.

**Cost.** A minority stops signing sooner. A recovery waits about one hop longer, and 2 s more after a disk loss. The first proposal after genesis or after two failed slots waits for a round trip. After half of the restarts in a running network, a node votes in one slot in which it does not propose, which costs at most its turn.

**Test.** `a_node_signs_only_for_a_slot_that_the_reported_clocks_of_a_quorum_have_reached`, `a_node_that_lost_its_disk_also_skips_the_tolerated_skew_of_its_peers`, `reports_from_before_a_slot_allow_no_vote_and_a_proposal_only_after_a_witnessed_lock`, `a_recovery_with_a_recent_lock_skips_the_proposals_of_4_s_and_the_votes_of_2_s`, `an_undetected_rollback_skips_the_signed_slots`, and the model `quorum_clocks` with six ablations. The model has answers as reports, but neither pre-votes nor the guard against steps.
