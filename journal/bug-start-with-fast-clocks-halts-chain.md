# One fsync after a start with fast clocks halted the chain (partly fixed)

**Found by** the design of [leases with floors](leases-with-floors.md) (a model), which recorded it as a regression.

**How it showed.** A quorum restarts with clocks an hour ahead, as after a power loss on machines with a wrong hardware clock. Time synchronization corrects them 2 s later. The chain halts for an hour.

**Cause.** A running process sees a step against its monotonic clock, and [withholds it for 2 slots](bug-clock-step-halts-chain.md#the-guards-of-r9). A new process had nothing to compare with, and fsynced the future slot as soon as a quorum agreed.

**Fix.** It compares with the open slot on its disk. A start over 150 slots later counts as a step of that size, and the existing guard applies: the node reports the old time, until over a third of stake reports the new one or one slot has passed. A single node that returns after a long absence is confirmed by its first probes. The guard only delays, so it cannot affect safety, and peers of earlier releases need not know it.

The limit of 150 slots keeps the wait out of short outages, whose recovery has little slack. It is also the lifetime of a payment, beyond which [nothing but a clock advance](bug-clock-step-halts-chain.md) resumes the chain.

**Cost.** After over two thirds of stake were down for over 150 slots, the chain resumes up to a slot later. A wait of 2 slots [broke the recovery limit](bug-start-wait-delays-recovery.md).

**What remains.** A quorum that stays ahead for over 2 slots after a step or one slot after a start, or that starts less than 150 slots ahead, still halts the chain until that time or `clock_advance_ms`.

| Option | Defect |
|---|---|
| A longer wait | Wrong clocks of all nodes give the same inputs as a correction of slow ones, or as a return after an outage. Those must resume within 4 slots, so the wait cannot exceed about 2, or 1 after a start. |
| Going on by the monotonic clock meanwhile | After a correct step, restarted nodes and clients have the new time, so the chain must follow it eventually. That only moves the boundary, and a new process has no such clock. |
| Lowering an open slot in which nothing was signed | No node knows that: its report may have completed another process's permit. A lower floor then allows a double vote. It would also help only for the fraction of a slot until the first vote. |
| An automatic clock advance | [Tried](bug-clock-step-halts-chain.md). Leases would now exclude its double vote, but not its other defects: a few wrong clocks moved the chain by a year, and block times stayed ahead without an operator's decision. |

**Tests.** In `liveness/clocks.rs`: `a_quorum_that_starts_with_fast_clocks_saves_no_future_slot_before_a_prompt_correction` and `finality_resumes_in_time_after_a_quorum_was_down_for_over_150_slots`. The expected failures are `known_issue_finality_resumes_after_a_long_forward_step_of_a_quorum` and `known_issue_a_random_scenario_resumes_after_all_clocks_step_forward_by_an_hour`. Both asserted the halt as right before, and a violation of safety still fails them.
