# Nodes on slow uplinks catch up late (partly open)

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** Three paused nodes return during a burst, on uplinks of 10 and 20 Mbit/s. In 12 seeds, the first late node exceeded its 4 slots by 3 to 31 s.

**Cause.** A sync knew only one later target, so each state advanced by a block. Meanwhile it requested up to 8 MiB of a large body that the next state skipped anyway, and its requests for headers waited behind that.

**Fix.** While a state is in download, the target follows the chain, and large bodies wait. The excess fell to 0.6 to 10 s, with a mean of 3 s instead of 15 s. Of the 14 random scenarios of this group, 11 still fail instead of 13, none by more than 5 s at its first violation.

**Failed attempt.** Also deferring a large target's body for a slot, if the last state had been slow, let 2 of the 12 seeds pass. It delays a node that the quorum needs, so it was not kept.

**Open then**, and [since addressed](catch-up-on-slow-links.md). The holder's uplink is idle for half of the time, because it redirects requests to a peer with half its rate. Left to try: redirect by the peers' rates.

A wiped voter behind three handovers is also late, with slots of 2 s and 30% loss on a third of its peers. It gets the handovers in 1.1 s and the state in 1.8 s more. R7's wait then takes 6 s of the 8 s allowed. Left to try: prefer peers without loss for the certificate and the state.

**Cost.** On fast links, a body of 16,384 payments or more follows the state instead of arriving beside it.

**Test.** `a_slow_sync_does_not_advance_by_one_block_for_each_state`. Open: `known_issue_a_node_catches_up_with_a_burst_on_slow_uplinks` and `known_issue_finality_resumes_with_a_wiped_voter_behind_several_handovers`.
