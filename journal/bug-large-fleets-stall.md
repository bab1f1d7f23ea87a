# 1,000 nodes stall after a cut, and planning can delay the replica

**Found by.** Simulations of [large networks](large-networks.md) and [fault searches](scenario-series.md).

**The stall is open, and has no test.** At 7d386be, 32 s of `scenarios/fleet/nodes-1000-validators-4096.toml` with `--cores 2` and the cut at 5.1 s reach lag 8. Votes come up to 5.3 s after the slot's start. That run takes 27 core-minutes. No quick equivalent was found: with one core, 160 nodes pass, and 300 reach lag 4 on single nodes in 137 core-seconds. At 56adabe, with one core and the same cut, 70 to 128 nodes with slots of 2 s, and 100 at 9,000 tx/s, reach at most lag 3 in eight slots, which take 20 to 60 s.

**Planning.** `LiveVotes::sum_stake`, which had about half of the samples, was linear in a host's distinct stakes. It now uses prefix sums: `summing_a_range_does_not_read_all_runs_of_its_host`.

Planning still runs on the replica's thread. Over 80 fleets with uneven stakes, hosts, provers and links, a plan takes over 40 ms of CPU only on limited links with 64 or more nodes, and up to 232 ms at 1,000. There, `predict_tree_ms` lists the arrival times of all peers for each candidate. Following only the last paths gave the same 80 plans in at most 72 ms (one run each, on a busy machine); that is not merged. `known_issue_a_new_roster_is_planned_outside_of_the_replica_thread` shows where the search runs, not how long it takes.
