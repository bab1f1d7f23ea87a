# A node with a fast clock signed although no slot had failed

**Found by** the check of the clients' record (a model). One of four members was 1.9 s ahead. It proposed that much too early, and with slots of 2 s up to a third of the acknowledged payments that were due in the next slot expired.

**Cause.** R9 lets such a node sign after a slot has failed without it. The node judged that by its own clock, on which a slot had ended that the others had just begun.

**Fix.** It judges by the earlier of its own clock and the median. The rule is unchanged.

**Cost.** A fast node that the quorum needs beside a withholding peer begins to sign up to 2 s later. While it is needed, its proposals are still early, so a payment in its expiry slot can miss them; that skew exceeds the tolerated 1 s. A tester (a model) measured up to 140 of 573 payments with slots of 2 s, and 22 of 1,729 with 4 s, some in slots that failed.

**Test.** `clocks::a_node_with_a_fast_clock_abstains_while_no_slot_fails` in `slotfin-simulator`.
