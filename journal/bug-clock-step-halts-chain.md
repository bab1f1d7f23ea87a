# A forward clock step halted the chain until that time

**Found by.** The consensus review (a model), on real processes. The case of a whole quorum came from the simulator.

**How it showed.** Three of five clocks were 10 minutes ahead for 6 s. Those nodes signed that slot, and R5 then forbade all earlier ones.

**Cause.** R9 compared a clock with the median of the connected stake, which just over a third can be.

**Fix.** A node signs only within 2 s of a quorum of all stake. It also leaves a large forward step against the monotonic clock out of its reports, for 2 slots or until over a third reports that time.

- Withholding a step for as long as its size let a *correct* step by an hour halt the chain for an hour.
- Letting a step back offset a later forward step disabled the guard after one correction. A tester (a model) showed that.

**Beyond any rule.** A quorum that stays ahead for longer, or restarts so, still halts the chain. While rounds follow the clock, no rule can tell it from a quorum that returns after an outage, which must sign.

The test review (a model) objected that this makes the signatures unavoidable, but does not exclude a recovery. The rest of the argument: that quorum also finalizes a block of the future slot `F`, and then reports as `expired` every absent payment that expires by `F`. A block of slot `s` holds only payments that expire by `s + 150`. So after the correction, each option breaks a promise:

| Option | Breaks |
|---|---|
| Drop that block, as a restore of all nodes does | Finality |
| Continue above it with true slots, for example in a new epoch | Until slot `F - 150`, every payment that a block could hold is already `expired`, which never changes. |
| Continue from `F` by an internal offset | R9: a node signs nothing for a slot that its clock has not reached. |

So payments cannot resume in true slots before `F - 150`. That proves nothing for a step below 150 slots, and the third option breaks only this project's own rule, as a tester (a model) pointed out. But all nodes, restarted ones too, have to agree on the offset within 1 s, and R7 relies on that time never stepping back.

**Failed attempt: an agreed clock advance** (b310596, removed by c62f8a7). If a quorum's clocks were over 2 slots before the slot that over a third of stake had signed or locked, nodes added an offset in memory, and followed the highest clock of over a third. The chain resumed in 1.3 slots after a step of an hour. A tester (a model) then showed on real processes:

- **A double vote** (3 of 3 runs). During an advance, one node of four is down for 5 slots. The others crash after a vote, and one is wiped. The restart discards the advance, the nodes resume from the stale node's slot, and R7 skips too little.
- During an advance, two clocks of five that were a year ahead for 14 s moved the chain by a year.
- Correcting clocks that had only been behind left block times 9 to 20 s ahead for good, so a statement up to the true time omitted a finalized payment.
- `watermarks export` ignored the advance, and covered slot 5 after a signature in slot 755.
- Nodes that started before genesis finalized at once (repaired by 74bc793).

The attempt's model had no R7, signatures or unequal nodes, and could find none of these. A repair of the first two was written, but no tester saw it, and it still let a wiped node repeat slots that it had signed alone. A double vote is worse than a halt, so the rule was removed.

**The procedure.** Operators take the third option by hand, with `clock_advance_ms` in every node's configuration. A start logs the value that its directory needs. It differs from the failed attempt in each point that broke it: it is in a file, so a restart keeps it; no peer's clock can raise it; nothing sets it without an operator; and `watermarks export` reads it. It also came only after [leases with floors](leases-with-floors.md), with which no clock affects safety, so a wrong or unequal value can only halt. Before, operators had to set the machines' clocks ahead, and with them those of TLS, logs and every other program.

Block times stay ahead by the advance. It can be lowered only by stopping the chain for as long, because slots never repeat.

Leases made the halt itself more likely: a quorum that *starts* with fast clocks opened the future slot before it signed anything. [A start far ahead now counts as a step](bug-start-with-fast-clocks-halts-chain.md).

**Cost.** A correct forward step of a quorum pauses signing for 2 slots.

**Tests.** `testing/simulator/tests/liveness/clocks.rs`, and `halts::a_chain_that_reached_a_future_slot_resumes_with_the_logged_clock_advance` on real processes, with a day's jump.

## The guards of R9

- The clock is *plausible* while a quorum answered the node's probes in the last 3 slots, and it is at most 2 s from a quorum's. After a pause or a clock step of more than 500 ms, only fresh answers count.
- A node opens slots, completes a recovery and signs only while its clock is plausible. With the `data_loss` flag, it opens none before its recovery unless intact peers with over a third of stake confirm that time. It signs for a slot only once its clock has reached it.
- More than 1 s from the stake-weighted median, it signs only if the others are no quorum or a slot has failed without it, and then for 8 slots.
- It leaves a forward step of over 2 slots out of the clock that it reports, for 2 slots or until over a third of stake reports that time. A start over 150 slots after its saved open slot counts as such a step, for one slot.
