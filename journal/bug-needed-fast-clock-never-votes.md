# A needed node with a fast clock never voted beside a withholder

**Found by** the check of the clients' record (a model), in 5 of 5 runs with slots of 2 s and 20 ms of delay. The clock was 1.7 or 1.9 s ahead. The chain halted, and resumed within 1.5 s of a correction. Slots of 4 s, a skew of 0.9 s, and a dead peer in place of the withholder all passed.

**Cause.** The node ended each round by its own clock, before the others had begun it. R9 lets a needed node sign up to 2 s from a quorum, but its deadlines allowed only for 1 s.

**Fix.** A node that is over 1 s ahead of the median moves all deadlines of its `Pacer` by that lead, at most 2 s, and stays in the previous slot's round until the median reaches the next. It votes as in any late round, so no rule of signing changes. Nodes within 1 s keep their timing.

**A wrong test.** The expected failure counted slots with a block, but that count leaves out the time in which a skew exceeds 1 s. It was 2 of 20 although each slot was final after 340 ms, so no fix could have passed. The test now limits the latency of every payment. In a run of 40 s, the median fell from 21.8 s to 1.6 s.

**Cost.** Faulty peers that hold half of the connected stake can move the median, and so delay a node's steps by up to 2 s. They could already make it abstain.

**Test.** `clocks::a_needed_node_with_a_fast_clock_votes_beside_a_withholder` in `slotfin-simulator`.
