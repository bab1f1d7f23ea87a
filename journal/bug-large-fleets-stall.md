# 1,000 nodes stall after a cut, and planning can delay the replica

**Found by.** Simulations of [large networks](large-networks.md) and [fault searches](scenario-series.md).

**The stall is open, and has no test.** At 7d386be, 32 s of `scenarios/fleet/nodes-1000-validators-4096.toml` with `--cores 2` and the cut at 5.1 s reach lag 8. Votes come up to 5.3 s after the slot's start. That run takes 27 core-minutes. No quick equivalent was found: with one core, 160 nodes pass, and 300 reach lag 4 on single nodes in 137 core-seconds.

**Planning.** `LiveVotes::sum_stake`, which had about half of the samples, was linear in a host's distinct stakes. It now uses prefix sums. `runs_agree_with_a_sorted_list_of_single_votes` checks the results. The gain was not measured, no test fails without it, and planning still runs on the replica's thread.
