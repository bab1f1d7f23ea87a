# After a stall, a fast clock gave up on proposals before any could exist

**Found by.** A tester (a model), on real processes. It was a regression of [the rule on reported clocks](bug-fast-clock-signs-twice.md).

**How it showed.** A bare quorum with clocks at +900 and -900 ms, 200 ms of delay and a restart took 4.01 to 4.98 slots to heal in 4 of 16 runs. Its simulation reached a lag of 7 in 23 of 60 seeds.

**Cause.** After a stall, a proposal needs reports that a quorum has reached the slot. The fast node's last turn (1,600 ms) ended before the slow clock began the slot (1,800 ms). At 2,000 ms it pre-voted the old head, which beat the slow node's block.

**Fix.** In such a slot, turns and the first pre-vote count from the node's lead over a quorum's clocks. That lead is a lower bound, so nothing changes without skew. It is capped at an interval plus a round trip, which keeps the vote deadline. None of the 60 seeds fails.

**Cost.** If no proposal comes in such a slot, a fast node pre-votes its head that much later.

**Test.** `a_bare_quorum_with_opposite_skews_heals_in_time`.
