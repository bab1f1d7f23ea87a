# A forward clock step halted the chain until that time

**Found by.** The consensus review (a model), on real processes. The case of a whole quorum came from the simulator.

**How it showed.** Three of five clocks were 10 minutes ahead for 6 s. Those nodes signed that slot, and R5 then forbade all earlier ones.

**Cause.** R9 compared a clock with the median of the connected stake, which just over a third can be.

**Fix.** A node signs only within 2 s of a quorum of all stake. It also leaves a large forward step against the monotonic clock out of its reports, for 2 slots or until over a third reports that time.

- Withholding a step for as long as its size let a *correct* step by an hour halt the chain for an hour.
- Letting a step back offset a later forward step disabled the guard after one correction. A tester (a model) showed that.

**Open.** A quorum that stays ahead for longer, or restarts so, still halts the chain. While rounds follow the clock, no rule can tell it from a quorum that returns after an outage, which must sign.

The test review (a model) objected that this makes the signatures unavoidable, but does not exclude a recovery. The rest of the argument: that quorum also finalizes a block of the future slot `F`, and then reports as `expired` every absent payment that expires by `F`. A block of slot `s` holds only payments that expire by `s + 150`. So after the correction, each option breaks a promise:

| Option | Breaks |
|---|---|
| Drop that block, as a restore of all nodes does | Finality |
| Continue above it with true slots, for example in a new epoch | Until slot `F - 150`, every payment that a block could hold is already `expired`, which never changes. |
| Continue from `F` by an internal offset | R9: a node signs nothing for a slot that its clock has not reached. |

So payments cannot resume in true slots before `F - 150`. That proves nothing for a step below 150 slots, and the third option breaks only this project's own rule, as a tester (a model) pointed out. It is left to try, and was not built: all nodes, restarted ones too, would have to agree on the offset within 1 s, and R7 relies on that time never stepping back. Operators can take that option themselves, by setting the clocks ahead again. `finality_resumes_when_the_clocks_of_a_quorum_return_to_the_signed_time` shows that this works, and the runbook describes it.

**Cost.** A correct forward step of a quorum pauses signing for 2 slots.

**Test.** `testing/simulator/tests/liveness/clocks.rs`, with `known_issue_finality_resumes_after_a_long_forward_step_of_a_quorum`.
