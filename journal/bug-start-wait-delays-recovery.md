# The wait after a late start broke the recovery limit

**Found by** a tester (a model), on real processes and in the simulator, before a release.

**How it showed.** Three of four nodes return after an outage of over 150 slots. With slots of 2 s and a delay of 200 ms, finality resumed after 4.37 slots, and after 2.35 with 0.2.0 (one run each, on busy cores). The limit is 4.

**Cause.** Such a start [counts as a clock step](bug-start-with-fast-clocks-halts-chain.md), which no peer can confirm, so all nodes waited for 2 slots. Its test had only fast links.

**Fix.** A start waits for one slot. The table has 64 simulated runs of each wait, with slots of 4 s, a delay of 200 ms and 5% loss.

| Wait in slots | Longest recovery in slots | Runs above the limit |
|---|---|---|
| 0 | 3.5 | 0 |
| 1 | 3.9 | 0 |
| 2 | 4.88 | 17 |

A wait of 1.4 slots reached exactly 4.0 in 8 runs. On processes whose clocks all advanced by 200 slots during a short outage, five recoveries took 3.69 to 4.51 slots before the fix, and 2.75 to 3.44 after it.

**Cost.** Fast clocks must be corrected within one slot of the start, instead of 2. The recovery limit is a promise, and a quorum of wrong clocks is outside the fault model. So the latest correction in `a_quorum_that_starts_with_fast_clocks_saves_no_future_slot_before_a_prompt_correction` is now 3.8 s after the start. Its former case of 7 s is `known_issue_finality_resumes_if_fast_clocks_are_corrected_over_a_slot_after_the_start`.

**Test.** `a_bare_quorum_on_lossy_links_resumes_in_time_after_it_was_down_for_over_150_slots`. Three of its eight runs fail with a wait of 2 slots.
