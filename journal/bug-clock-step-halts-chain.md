# A forward clock step halted the chain until that time

**Found by.** The consensus review (a model), on real processes. The case of a whole quorum came from the simulator.

**How it showed.** Three of five clocks were 10 minutes ahead for 6 s. Those nodes signed that slot, and R5 then forbade all earlier ones.

**Cause.** R9 compared a clock with the median of the connected stake, which just over a third can be.

**Fix.** A node signs only within 2 s of a quorum of all stake. It also leaves a large forward step against the monotonic clock out of its reports, for 2 slots or until over a third reports that time.

- Withholding a step for as long as its size let a *correct* step by an hour halt the chain for an hour.
- Letting a step back offset a later forward step disabled the guard after one correction. A tester (a model) showed that.

**A whole quorum.** One that stayed ahead for longer, or restarted so, still halted the chain. While rounds follow the clock, no rule can tell it from a quorum that returns after an outage, which must sign.

The test review (a model) objected that this makes the signatures unavoidable, but does not exclude a recovery. The rest of the argument: that quorum also finalizes a block of the future slot `F`, and then reports as `expired` every absent payment that expires by `F`. A block of slot `s` holds only payments that expire by `s + 150`. So after the correction, each option breaks a promise:

| Option | Breaks |
|---|---|
| Drop that block, as a restore of all nodes does | Finality |
| Continue above it with true slots, for example in a new epoch | Until slot `F - 150`, every payment that a block could hold is already `expired`, which never changes. |
| Continue from `F` by an internal offset | R9: a node signs nothing for a slot that its clock has not reached. |

So payments cannot resume in true slots before `F - 150`. The third option breaks only this project's own rule, as a tester (a model) pointed out, and it is now [the clock advance](../docs/protocol.md#the-clock-advance). Rejected by reasoning:

| Design | Defect |
|---|---|
| An offset in the configuration | The chain halts until every operator acts. |
| Agreeing on the offset, not on the time | Nodes that are corrected one by one need different offsets. |
| Storing the advance | If all clocks start at 1970 and are corrected while the nodes are stopped, the chain jumps by decades. |
| Advancing to a node's own lock or watermark | A certificate of retired keys, or an imported file, moves one node alone. |
| Following the peers whenever the clock is slow | It hides every wrong clock, and lets liars move healthy ones. |
| Slewing the advance away | It lengthens the slot. |

The first version counted genesis as a signed slot, and so started a network before its genesis time. `a_node_reports_that_genesis_is_in_the_future` showed that.

The checks could not see this halt: a checkpoint of a future slot has no clock lag. Lag and recovery now count from its first report. The load takes expiry slots from the chain, as clients do, and a payment whose expiry slot the finalized chain has passed is not overdue. Random seeds from 10,000,000 on step the clocks of any share of stake again, and wipe half of all lost disks.

**Cost.**

- A correct forward step of a quorum pauses signing for 2 slots. Payments that are pending then, and expire before the new slot, are reported as `expired`.
- 16 bytes in each answer to a probe during an advance.
- Block times stay ahead by the advance. Above an hour, `watermarks import` refuses current files.

**Limits.**

- If at most a third of stake has signed a future slot and no certificate exists, those nodes sign nothing until then. Their reports look like those of liars.
- A restart discards the advance. If over a third restart while a wiped node had signed 2 slots beyond the others, that node can sign such a slot again. The fault model already excludes a majority's step back beside a disk loss.

**Test.** The model `clock_advance` with three ablations, `testing/simulator/tests/liveness/clocks.rs`, and `nodes_finalize_with_an_advance_while_all_clocks_are_behind_the_chain` on a real process.
