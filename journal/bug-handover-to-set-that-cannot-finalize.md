# A change to a set that cannot finalize halts the chain for good (partly open)

**Found by** the [design of viable sets](viable-sets.md) (a model), which documented it.

**Cause.** Viability was checked only for a pending change, so a faulty proposer could put an approved, unviable one straight into a block. A proposer also trusted acceptances of up to 30 days ago.

**Fix.** A node imports an unfinalized block only if its change is viable, so such a block gets no honest vote. Finalized blocks are not checked, which keeps old handovers valid when the planner changes. A proposer holds a change back while it reaches a quorum of the current set but none of the new one. Without the first condition, a proposer that is itself cut off would judge the new set by its own isolation; the simulated split between two changes showed that. That exception [was a bug](bug-change-proposed-without-quorum.md).

**Why the rest has no fix.** A third of the new stake can pass every check and then stop, lose its keys or lose its bandwidth, right after the terminal block is finalized. No earlier check sees the future. A rule that let the old set, or less than two thirds of the new one, continue after a timeout would also fire in a partition, beside a quorum that finalizes, and fork the chain. Operators who agree can restore backups from before the change and use `slotfin reject-handover`. The planner still assumes one site with 1,000 Mbit/s, because a change does not describe links.

**Cost.** A change waits while a third of its set is unreachable. If two releases disagree on a set, the stricter one does not vote for its block.

**Tests.** `next_set::*` in `slotfin-chain`, with the expected failure `known_issue_a_false_acceptance_hands_the_chain_to_a_set_without_a_quorum`.
